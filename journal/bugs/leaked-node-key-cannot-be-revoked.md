# A node's key could not be revoked

**Found by** a reading of the manual's caveats.

**How it showed.** A node's folder gave full trust for 20 years. `--reissue-days` kept the authority, so the old key went on working. The only remedy was to restore a backup into a new cluster, which loses later changes and takes as long as a first load.

**Cause.** Nothing replaced the authority.

**Fix.** `configure --new-authority` replaces it, the founding token and every node's key. A list of revoked keys in the catalog was the other choice. But Raft's connections are made before any catalog exists, and a leaked folder holds the founding token too.

**Cost.** The whole cluster restarts, and users need the new `ca.pem`.

**Test.** `NewAuthorityIT`.
