# S3 keys went over plain HTTP, and a profile could choose the server

**Found by** a reading of the project's own records.

**How it showed.** `backup` and `restore` sent S3 keys in the body of a request to any `http://` gateway. With no endpoint given, the S3 library took one from `~/.aws/config` or from a node's variables, so a prune could work on another server than the backups did.

**Cause.** Nothing checked the gateway's scheme, and the library's defaults were left on.

**Fix.** The commands send keys over plain HTTP only to this machine, unless `--send-keys-unencrypted` is given. `S3Place` always names its endpoint, and gives the library an empty profile. An `http://` S3 endpoint is still taken: requests to it are signed, and do not carry the secret key.

**What is left.** A program that uses the HTTP interface itself chooses its own scheme. By the time a gateway could refuse, the keys have travelled.

**Cost.** Scripts that back up to S3 through a cluster with `--plain-http` need the option.

**Tests.** `BackupOrderTest` and `S3EndpointTest`.
