# A test of an oversized body failed by chance

**Found by** a full run of the tests on `54fc46d7`, where `RoutesTest.anOversizedBodyIsRefusedBeforeItArrives` timed out.

**Cause.** The 413 came at once. The test then read on to the end of the connection, with a limit of 60 s, while the gateway waited 60 s for the rest of the body. The first guess was that the new way of writing replies had hung. Four tries with a short limit each showed the whole reply, and an open connection.

**Fix.** The test ends its side once the reply has begun. Its assertions are unchanged, and it is a minute shorter.
