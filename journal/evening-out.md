# Evening out many groups

## The problem

In [two fault runs](fault-tests.md#runs-on-a-shared-machine) a node that returned took over four minutes to get its 54 small groups back. A wave of moves gave each target one group. However little that
copies, it waits for a round of heartbeats to begin, for the target's next step and its check, and for a round to end. The outgoing node then renews its boot number to delete its copy, which voids its
reports for another round. So each group took about 1.4 s, nearly all of it waiting.

## Options

| option | outcome |
|---|---|
| Shorter periods | Not built. Every cluster would pay for them all the time, and busy cores would still multiply them by 54. |
| Start every move at once | Rejected. The log is kept until the last copy is made, which is hours for large groups. |
| Copy several groups at once on a node | Not built. It would lift the limit on a node's copying, and copying was not what took the time. |
| **Up to 16 groups and 256 MiB for each target in a wave** | A wave copies for a few seconds at most, unless one group is larger, and then nothing changes. |

A node now also deletes all its spare replicas under one new boot number. With several moves in a wave, the fullest nodes must give first, or one would give too many and get some back.

## Figures

Four nodes with 72 groups and 2M pairs shared three cores of a busy AMD EPYC. One was drained, and the time runs from `undrain` until `status` was healthy with 54 groups on each. These are single runs,
and the two changes were measured only together. The fault runs that found this were not repeated.

| | seconds |
|---|---|
| before | 77 |
| after | 18 |
