# Candidates outside the target kept a plan from following greedy

**Found by** an independent test of [bounding greedy or following it](small-picks-lose-beside-a-large-one.md), on one node with the defaults.

**How it showed.** Score bands and one large segment, in a target that leaves out 40,000 customers, got 93% to 94% of exact greedy. The candidates also had 1,600 segments of customers alone. Those hold 35M pairs, and none in the target. Without them the plan got 100%.

**Cause.** `ExactPath` guessed the field's pairs in the target as its fair share, and gave up if that was too large to hold. The sampled columns that correct the guess were read only after that. Candidates that lie inside an included pick had the same effect.

**Fix.** Before it gives up, `ExactPath` reads the degrees of a small sample's rows, cut to the field, and goes by those. Degrees serve for a huge pool too, whose field has no list of segments. A field that grows after a read is measured again.

The shards may still go through the pairs that they leave out. So a field whose fair share is over 128M pairs is not measured, and stays among [the pools that are too large to hold](pool-too-large-to-hold.md).

**Cost.** A plan with a target or `include`, whose field has a fair share between its bound and 128M pairs, takes one more round. That samples about 150,000 pairs by the guess. If the field then fits, the plan pays for prices or a whole read, as any other of that size does. Other plans ask the same questions as before.

**Test.** `ScoreCatalogTest.plansKeepUpIfMostOfThePoolLiesOutsideTheTarget` failed with 93.5% for a target, 93.9% for an included pick, and 93.5% in a huge pool.
