# Narrowed rules let changed IDs through again

**Found by** an independent test of the fixes that narrowed [the rules for changed IDs](../changed-ids.md). Release 0.9.0 has all three faults too.

| what showed | cause | now | test |
|---|---|---|---|
| `4155551XXX` replaced a segment. | A mask needed four fillers, to spare bank codes. | Three are a mask in an ID that is otherwise digits. | A case among the refused changes of IDs |
| `erase` exited with 0 for numbers of 22 digits, or that had lost five zeros. | It guessed only for 19 digits, and up to four zeros. | It guesses for 27 digits, and also at the width of the list's longest number. | `ErasuresTest.soIsALongNumberAndOneThatHasLostManyZeros` |
| UUIDs that were erased with dashes came back without, once length 32 had a Base64 form. | The twin is erased only in the forms that the cluster has had. | **Open.** | `ErasuresTest.aUuidStaysErasedWithoutDashesUnderALaterForm`, expected to fail |

Erasing the twin in every form was tried first. It took seven fingerprints for each UUID, for good, and filled a cluster. The untried fix is to look up each added digest among the erasures after such a change of form, as a change of case does.
