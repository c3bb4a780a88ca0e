# A gateway's first requests could get a bare 500

**Found by** an independent run of the fault harness, once.

**How it showed.** A plan got 500 with no body, 0.16 s after a restarted gateway began to listen.

**Cause.** Javalin fills its servlet's settings during the first request, with no lock. Two requests that met there could read a null.

**Fix.** The gateway makes one request to itself, in memory, before it accepts connections.

**Also checked.** Javalin's other lazy fields belong to one request, are filled while it starts or with those settings, or serve features that Reach does not use.

**Cost.** The first request's set-up moves into the start.

**Test.** The race cannot be staged, so `GatewayFaultsTest.theServerIsSetUpBeforeTheFirstClientComes` tests its cause: the field is filled before any client has come.
