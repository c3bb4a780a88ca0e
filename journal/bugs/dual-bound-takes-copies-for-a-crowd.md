# The dual bound took copies for a crowd

**Found by** an independent test, on random catalogs that hide a family of bands in a crowd whose segments are each resold 25 to 70 times. The catalogs and the budgets were an eighth of the usual size.

**How it showed.** Three plans on two catalogs were cleared by the bound with 92.3% to 93.9% of greedy's reach. Without the bound, each was followed and got 100%.
The bound [before it was made cheaper](../solver-on-live-data.md#the-dual-bound) cleared two of them too. None was proved, and every floor was true. At the default budgets, the bound cleared none of about 600 plans on such catalogs.

**Cause.** The bound is true of its list. That stands for a crowd only if it has 12 members for each pick that lost to ties, over which a fractional plan can spread. Copies counted as members, but give no such room.
One list had 137 members, which were 15 different segments. And a list that was too short was filled up with the largest of the crowd, which were never counted at all.

**Fix.** Near copies count once, and the longer list must also have enough members, or the whole crowd.

**Cost.** In `WorkTest`, standard plans on `gentle` scan 7% more pairs, which raised their budget. Those on `classic-wide` scan 2% more, those on `crowd` and `deep` 1%, and those on `wide` 0.1%.

**Test.** `ResoldCrowdTest` gets 92.3% without the fix.
