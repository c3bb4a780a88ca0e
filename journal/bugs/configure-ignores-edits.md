# `configure` accepted edits that did nothing

**How it showed.** A voter's line was given another host. `configure` succeeded, made a new node with no vote, and kept the old voter.

**Cause.** It compared only the lines that were there with the cluster.

**Fix.** A list that lacks a voter is refused, with the remedy. So is `--plain-http` on a cluster that serves HTTPS, which was ignored too. Any other node that leaves the list gets a warning
to drain it. That is no refusal, since `configure` cannot see whether it has been drained.

**Tests.** In `ConfigureTest`: `aVoterCannotBeRenamedOrRemoved`, `aNodeThatLeavesTheListMustStillBeDrained` and `anHttpsClusterCannotBecomePlain`.
