# `init` waited for a forgotten voter, and not for a missing one

**Found by** an independent test of changes of voters.

**How it showed.** After a first voter was replaced and forgotten, emptying every node and running `init` waited for it for ever. And with ten nodes, `init` founded a cluster while a voter was down.

**Causes.** The voters were stored only under `data/`, so empty nodes went by the founders. And the founding rule only counted silent members, trusting the first election to have needed every voter.

**Fix.** A voter also keeps the set in `members/`. Blank nodes go by the newest that any of them has kept, unless they hear from a node with a history, and no such node believes them. The new catalog begins with those voters, as [after an accepted loss](accepted-loss-elects-by-former-voters.md). It also places no group on a drained founder that is gone, since `init` does not wait for those. The founding rule now asks for every voter.

**Cost.** One more file in `members/`, from format level 8.

**Tests.** `FormerVotersIT`, and `RecoveryRulesTest.anOrderDoesWithoutNoVoter`.
