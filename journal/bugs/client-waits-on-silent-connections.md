# A client waited on a paused gateway, or on dead connections

**Found by** the project's own records, and shown with stand-in gateways.

**How it showed.** A client whose answers usually took 1.05 s lost 4.2 s to a paused gateway, and more if they took longer. One whose connections had all gone silent, as behind a firewall that
has forgotten them, waited out its whole timeout, though a new connection would have been answered.

**Cause.** The client judged a gateway only by the call itself, which may be slow for good reason. It also had at most one attempt at each gateway.

**Fix.** After a second, `Pulses` asks the gateway for `/healthz`. If that is unanswered for a second while another gateway answers, the call goes to another as well. So a cluster that is slow for
everyone is not asked twice. When no gateway is left to ask, and for 10 s nothing has been answered, the call is sent again through a new HTTP client, since the JDK's cannot be told to pass over its idle
connections. The earlier attempts go on, as they may only be slow. If the new client is answered first, it replaces the old.

**Failed try.** An upload counted as silent once the JDK had read none of it for 10 s. An independent test of the fix found that on a slow link megabytes were still draining from buffers. Every batch was sent again, and a load saved
nothing. The wait now grows by a second for each 8 KiB. Another test found that this passed the timeout for ordinary batches, so it stops at three quarters of that. A link that needs longer than that gets its uploads twice.

**Cost.** A client with a slow call asks for `/healthz` twice a second. A call that takes far longer than usual is sent once more after 10 s, and again after twice as long each time.

**Tests.** `ReachClientTest.aPausedGatewayIsLeftHoweverLongAnswersUsuallyTake` and `aCallWhoseOnlyConnectionIsSilentIsSentAgainOnANewOne`.
