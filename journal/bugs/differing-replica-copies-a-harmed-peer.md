# A replica that gave way to a sounder one copied a harmed one

**Found by** an independent test of [the comparison of copies](replicas-that-0.7.0-left-different.md), which had caused it. No release had it.

**How it showed.** Two of three copies had lost days. After the roll, one node discarded its four replicas ten times.

**Cause.** The rebuild drew its source at random.

**Fix.** It first tries the peer that it gave way to. If that one is down, another will do, and the new copy is compared again.

**Cost.** None.

**Test.** `DifferingCopiesTest`. Its first form passed without the fix: both harmed copies gave way at once, so neither could be a source.
