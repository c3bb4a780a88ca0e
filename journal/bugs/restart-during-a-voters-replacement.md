# Three voters stopped if one restarted during a replacement, or just after a change of members

**Found by** an independent test of recovery. With one of three voters dead, another was restarted on its own disk: once while the dead one was being replaced, and once within 0.3 s of an undrain. Every request then got 503 until a machine ran at the dead voter's address.

**Cause.** Two of three voters go on only if all nodes but two vouch for their marks. Nodes stopped vouching in both cases, and could not begin again without a catalog.

1. During a step there are four voters, and both the writers of marks and the recovery asked for exactly three.
2. A notice of new members only withdrew a node's word, until it had read the view.

**The model came first.** `MemberChangeModel` had only looked for losses, among three fixed voters. It now polls each set of a replacement, gives nodes real notices, and also fails if the voters *stall* while only the dead one is silent. It showed both cases, and a third that no run had: the restarted voter has read a drain that no running node has, so nobody's word counted.

**Fix.** From format level 10 on:

- Answers stay marked on three nodes during a step that begins or ends with three voters. A replacement then needs no notice at all.
- A notice names the new members, and its receiver vouches among them at once.

At any level:

- The marks suffice for any bare majority, in a step or not. Raft takes a step only once its set is marked, so a log with every mark is at most one step behind.
- A blank voter whose node vouches puts no disk in doubt. That is the new voter, which can be seated before it has caught up.
- A node's word counts if each of its members has answered or is missed as silent, drained or not.
- An added node reads the catalog before it joins, so it vouches from the moment that it counts.

| model | size | result |
|---|---|---|
| Changes of members and voters, at level 9 | 3,086,563 cases | No loss. It stalls, as 0.9.0 does. |
| The same at level 10 | 3,081,795 cases | No loss and no stall. |
| Raft through three replacements, with any number of old disks, and marks that show no change of voters | 300 runs | No marked commit is lost. 92 joins relied on the marks during a step. |

**A wrong alarm.** The model first reported a loss in the second step of a cluster whose dead voter was drained. It had hidden a commit from both the running voter and the seated one, which no majority allows unless a second disk forgets. It still hides it so wherever marks are on three nodes.

**Cost.** One more read of the catalog when an added node starts. Until `reach upgrade`, the first two cases stay as in 0.9.0, since its nodes would mark answers on their own disks during a step.

**Tests.** `RecoveryRulesTest.twoOfThreeVotersMeetEveryMarkHoweverTheMembersHaveChanged` and `noRunThatReplacesTheVotersLosesACommit`, and `ThreeVotersIT.oneVoterRestartsJustAsANodeJoinsAndAsItReplacesTheDeadVoter`.
