# `undrain` of a mistyped name ran for 30 s, and blamed the gateways

**Found by** an independent test of the operator's tools. 0.7.0 does the same.

**How it showed.** The command got about 500 answers of 412, and then said that no gateway had answered.

**Cause.** For an unknown name the gateway bars held requests, as one might still drain that node. It then sent its own fenced change, which the bar had just overtaken.

**Fix.** After the bar it looks again, and answers 404 if the node is still unknown, as a revocation does.

**Test.** `LateCopiesTest.aFencedUndrainThatFindsNoNodeIsNotOvertakenByItsOwnBar`.
