# One-core shard nodes fell silent as they turned to vector loops

**Found by** an independent test on 60 one-core machines. From 96 s after a restart, 25 of 34 shard nodes stopped answering heartbeats, for up to 44 s. Twelve queries got 503, and the leader began to move groups. With the vector loops off, none did.

**Cause.** A node with one or two cores let all its vector loops go at one instant, 90 to 180 s after its start. Until a loop is compiled it is far slower than its scalar twin. The replicas' threads then took 40% of the core and the compiler 7%, so the slow loops kept their own cure waiting.

**Fix.** Such a node keeps to the scalar loops for good. The timer and the switch are gone, so no node changes its loops while it runs.

| option | verdict |
|---|---|
| Spread the switch over a longer time | Each node would still fall silent, only alone. |
| Warm the loops on made-up data | [Tried before](../cold-jvms.md#vector-loops-on-one-core), and lost. |
| Send a growing share of calls to the vectors | Not built. The compiler wants thousands of calls of each of a dozen loops, and can discard its work when the mix changes, so this would need tuning on loaded one-core machines. |
| Stay scalar | Chosen. It has no cliff. |

**Cost.** Warm nodes with one or two cores lose [the vectors' gain](../vector-reads.md): by the earlier figures about a quarter of a read's time, and half of a merge's. That has not been measured again. Nodes with more cores are unchanged.

**Test.** `SimdTest.aJvmWithFewCoresNeverTakesTheVectorLoops`. The silence itself needs a loaded core for each node.
