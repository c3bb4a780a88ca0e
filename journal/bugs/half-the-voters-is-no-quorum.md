# With half of four voters dead, gateways did not refuse at once

**Found by** a review of the design, and then shown by an independent test of the core.

**How it showed.** Plans and batches waited 30 s, and their 503 named no voter.

**Cause.** A gateway took the quorum for lost only if over half the voters were silent. That was right while their number was always odd.

**Fix.** Half is enough. During a change of voters it must hold both before the step and after, since the gateway cannot know which set Raft goes by. There is no cost.

**Test.** `QuorumTest`.
