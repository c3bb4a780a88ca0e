# A plan with a budget missed the one worth that spends it well

**Found by** the random priced questions of an independent test, rerun on new seeds: one plan of the first 1,695 got 94.2% of the yardstick (card 99409002, question 5).

**Cause.** The budget bought four picks. The best four win only for worths within about 2% of each other. On all pairs the yardstick's bisection ends there. On the sample that range lay just past the end of every search, and on other samples it does not exist.

**Fix.** A draft that is over 3% under its search's ceiling has its list read whole, if that is at most 3.6M pairs, and the yardstick's own runs are made on it. Every search that is not sure also tries six worths past the first that is barred.
Those worths alone mended the first case on 40 seeds, but left 5 of the test's 60 seeds at 94%, where 6 had failed.

**Cost.** Such plans read up to 3.6M more pairs, and make up to 17 more runs. That was not timed. Dearer lists have only the six worths.

**Test.** `NarrowWorthTest`.
