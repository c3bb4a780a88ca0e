# Idle connections took 1.1 GB of a gateway's heap

**Found by** an independent stress test. It opened 9,700 connections, used each twice with no token, and left them idle. The first
plans then killed the gateway.

**Cause.** Jetty gives a connection a cache of headers at its second request, of about 110 KB. No share of the heap counted it.

**Fix.** The cache is off.

**Elsewhere.** The test measures all that an idle plain connection holds. Connections with TLS were not measured.

**Cost.** Each request's headers are parsed afresh. That was not measured.

**Test.** `IdleConnectionsTest`.
