# On a slow link, a load sent each batch to every gateway

**Found by** an independent test of the clients.

**How it showed.** Over 12 Mbit/s, a file of 58 MiB loaded in 45 s through one gateway. Given five, the command sent 175 MiB and failed.

**Cause.** Until a batch had been answered, a gateway had one second before the next got a copy, whatever the body's size.

**Fix.** Usual waits are kept apart by the body's size. Until one is known, a body of 256 KiB or more is copied only if its gateways [stop answering `/healthz`](client-waits-on-silent-connections.md), or after the time that a slow link may need.
Allowing a single copy was dropped, since it still halves the link.

**Failed try.** Asking whether every gateway with a copy had stopped never got past two, since their probes were silent in turns. Only the last is judged.

**Cost.** If a client's first large call meets a gateway that lives and never answers, it waits up to three quarters of its timeout, unless another such call is answered meanwhile.

**Tests.** `ReachClientTest.aFirstLargeUploadIsNotCopiedWhileItsGatewayLives` and `aFirstLargeUploadGoesAroundTwoPausedGateways`.
