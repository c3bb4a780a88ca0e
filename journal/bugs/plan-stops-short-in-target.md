# A plan in a local target stopped far short of `k`

**Found by** an independent test of plans. A metro area of 4M households, named by three sellers' versions, was cut into 8,000
disjoint blocks. Asked for all of them, the planner returned 5,333, which is 67% of greedy, with a 200.

**Cause.** Three mistakes met.

- The first threshold is guessed as if segments were unrelated. For local segments in a local target the guess is far too low, so
  the sample was everyone, and nothing ever made a sample smaller.
- The shortlist was cut at 2.67M households. Only the picks' *pairs* could start a stage, and disjoint picks have few.
- The screen found the missing blocks, but the new list was cut at the same place. Greedy gained nothing, and that was read as
  "nothing was missed".

**Fix.**

- `Picker` also makes a stage when the picks' households leave no room for rivals. Large fixed picks are counted by the shards and
  take no memory.
- `Planner.fitted` lowers the threshold when a plan needs stages and covers 1.8 times its aim. It runs before every screen, since a
  screen can find segments that hold far more of the target than the largest do.
- If a shortlist had no room for a rival, the rivals' leads count as unchecked, so the plan cannot pass.
- A smaller sample is noisier, and would have refused some plans among equal blocks that the oversized one answered. So a sample that
  is too noisy at 1.8M covered households grows to four times that, in stages, before the plan is refused.

**Weighed and left.** Stages alone are right at any threshold, but a target of 50M households would use up the 40 turns.

**Elsewhere.** Every other reader of a shortlist was checked. `Screen`, `Unrivalled` and `Baseline` use only the columns that are held.
[The small pool's path](small-pool-cut-short.md) had the same mistake. A long `include` could fill the memory on an oversized
sample, and starts the plan again at a lower threshold. The columns that a screen keeps grew with `sketch_pairs`, and are bounded.

**Cost.** A plan whose guess was far out reads its shortlist once or twice more. Picks can differ, so the solver's version is 6.

**Tests.** `CutListTest`. `ScaledBoundsTest` holds random catalogs to exact greedy with every bound scaled down; 5 of its 80 cases
fail on the old planner.
