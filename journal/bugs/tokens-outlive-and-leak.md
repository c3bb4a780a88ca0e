# Three ways in which a token gave more than it should

**Found by** a review of the manual's admissions.

**A token outlived its maker.** An operator's token of 60 s could issue a permanent one. The request now gets 403 if the new token would end later than the caller's.
Shortening the new token in silence would keep more scripts running, but a feed's token would then die at a time that nobody chose.
The check runs where the issuer's own token is checked, so a retry of a request that succeeded is still replayed.

**A guessable key gave a derivable secret.** [The earlier fix](old-folder-gives-token-secrets.md) only ended such tokens with the authority, which helps only once a leak is known.
Such a request now gets 400, and the code that made tagged secrets is gone. A UUID without its dashes counts as random too.
The other option was a random secret that the gateways keep in memory for retries. It keeps old scripts working, but fails just when a retry is needed, after the gateway has died.

**Teams read other tokens' names** in `reach_solver_seconds_total`. A token with prefixes now gets no series that has a `token` label, so later series are covered too.

**Tests.** `TeamTokensTest.noTokenMakesOneThatOutlivesIt`, `TeamsIT.aTeamSeesAClusterOfItsOwnAndChangesNoOther` and `TokenSecretsTest.noTokenIsMadeThatAFolderCouldGive`.
