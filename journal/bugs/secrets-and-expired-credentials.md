# A secret in the access log, an open folder, and credentials that outlived their end

**Found by** an independent test of the operator's tools. The project's own records had the revoked token.

| how it showed | cause | fix | test |
|---|---|---|---|
| A secret that was given to `token revoke` in place of a name was logged. | The log has each path. | A token's name is logged only if the request succeeded. | `AccessLogTest` |
| `ca.key` lay in a folder of mode 755. | Only an empty folder was made private. | Any is, and a shared one such as `/tmp` is refused. | `ConfigureTest.aFolderThatHasOtherFilesIsMadePrivate` |
| A node with an expired certificate went on answering. | TLS checks it only in the handshake. | A link closes when its peer's certificate expires. A voter also stops, since Ratis keeps its own connections. | `NettyTransportTest.anOpenLinkEndsWhenItsPeersCertificateExpires`, `CertificateWatchTest` |
| A revoked token read the metrics of a node that had been paused during the revocation, once most voters had stopped. | With most voters stopped, a node goes by the tokens that it last heard of. | It does so only if it was in touch until they stopped, and no voter that runs knows of a later change. | `StoppedVotersTokenTest` |

**The revoked token.** Asking the voters that still run fails when those that saw the revocation are the ones that stopped. So each node also keeps a 5 s trust in its tokens. Only a read of the catalog
starts it. Heartbeats prolong it, and so does seeing that most voters have stopped, but neither revives it, since a heartbeat can wait out a pause.

A node that was away for less than those 5 s [still accepted it](revoked-token-outlives-a-short-absence.md).

**Cost.** If voters hang before they die, or a node is paused while they are down, only the founding token reads its metrics until they return. All certificates from one `configure` end together, so a cluster whose alert was ignored stops at that moment, and not at its next restart.

A later test of the operator's tools sent a secret to the mistyped `/v1/token/`, and found it in the access log. That path is masked too, as `AccessLogTest` shows.
