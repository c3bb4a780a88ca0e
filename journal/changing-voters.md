# Changing voters

## The problem

The voters came from `founders.json`. One could be replaced only at its old address, and one that was gone kept `status` unhealthy for good.
Raft can change its members, but here a restarting voter distrusts its disk, and polls "the voters" to learn what it promised. An old disk names old voters, and an empty one the founders.

## Which set a restarting voter polls

| option | verdict |
|---|---|
| The set in the newest log that answers | Rejected on paper. A new leader of Ratis 3.3.1 appends the plain new configuration without first committing the joint one. From four voters to three, two can then commit while the other two have heard of no change. |
| The same, with even sets held to a smaller tolerance | Then three voters with a dead one could not take a fourth, which is the main use. |
| Commit the intent, and have most voters store it before Raft acts | Chosen. The rules see only committed sets in one order, and never Ratis's configurations. |

That shortcut of Ratis is also why a replacement is two steps: from `{a,b,c}` to `{a,b,d}` at once, `{a,d}` and `{b,c}` could both commit.

A joiner beside a dead voter needed one more rule: a poll is enough if every majority has a voter that has kept running. For 3 and 5 voters that changes no verdict.

## What Ratis needed

All but the last two came from reading its source.

| Ratis | here |
|---|---|
| A server outside its own configuration neither votes nor changes its term. | `ConfigurationGuard` starts it on a stand-in. |
| It refuses a candidate that its log does not name, so old disks could not elect the only whole one. | `RaftMessageFilter.vote` |
| After a fetched checkpoint it can fall back to a configuration from before it. | The checkpoint holds the voters, and such a voter does not stand. |
| A leader that is removed closes itself after a pause. | It steps down first. |
| The group that it is built with must include it. The first real run stuck on that. | `ConfigurationGuard.initial` |
| It times a silent joiner out only while idle. Taking a change back took two minutes. | The leader steps down. |

## The models

Exploring every run, as for fixed voters, was not tried, since one replacement takes at least four entries. Random runs proved a weak check:

| rule left out | first failing run | with three networks, and a new forgetful disk after each repair |
|---|---|---|
| Follow the newest set | 23,287 | 3,399 |
| Satisfy both sets of a step | 2,998 | 895 |
| Store the set first | none in 40,000 | none in 10,000 |

So `StepPolls` tries every poll of one step against every majority, and finds the third at once. With all rules, 2,000 random runs of each of four kinds found nothing, and nor did 15,000 of three of them.

## Real nodes

`scripts/faults run --nodes 7 --planners 4 --think-ms 200 --households 300000 --minutes 0 --replace-voters 14`, on a busy machine:

| during the replacement | longest wait, s | unanswered at running gateways |
|---|---|---|
| nothing | 0.86, 0.40 | 0 |
| the old voter is dead | 1.80, 1.38 | 0 |
| the leader is killed | 1.57, 1.15 | 0 |

Every promise held but the one on waits: after all nodes were killed, two calls outlasted their timeouts while the cores were so crowded that a JVM took a minute to start.
The logs also showed the old voter leaving before the new one had applied its log. A removal now waits for that, and a second run, of seven replacements with 2 planners and seed 2, kept every promise. 24 nodes at full load were not measured.
