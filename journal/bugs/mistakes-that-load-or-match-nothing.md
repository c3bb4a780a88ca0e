# Mistakes that load, or match nothing

Fixed where the input shows the mistake, and open where it is also a valid request.

**Found by** the project's own records.

| mistake | outcome |
|---|---|
| A folder's `.json` or other data file was skipped with a note. | [Fixed](folder-skips-data-file.md). |
| Swapped columns with none of the guard's signs load. | Open. Such a batch is byte for byte a launch of many small segments. Its pairs harm no other segment, and `delete` removes them, though their names stay taken. |
| An exclusion that matches nothing bars nothing, and is only listed in `unmatched`. | Open. Lists of exclusions outlive their segments, so a refusal would fail good plans. |
| A deletion that matches nothing succeeds, with a note from the command. | Fixed for the command, which deletes the others and exits with 1. A deleted segment keeps its name, so `known_only=true` tells a misspelling from a repeat. Tests: `DeletionsTest` and `CommandsTest`. Open for a request without it: released programs delete before a first load, or name segments that are about to get pairs, and a restore forgets deleted names. A list of unmatched names in the answer was dropped, since a retry could not repeat it. |
| `--replace` leaves a segment whose file has no rows, with a note. | Fixed: the command replaces the others, and exits with 1. Emptying the segment would lose data after a failed export, and refusing the whole load would stop a nightly refresh for one file. Test: `CommandsTest`. |
| `--segment-from-name` merges files of one name. | Fixed: they are refused without `--merge-files`. Test: `LoaderTest.filesOfOneNameAreOneSegmentOnlyIfThatIsMeant`. |
| A stream or a large load keeps the rows before a bad one, and a large replacement or deletion is split. | Open. Each says exactly what it did, and a repeat finishes it. One snapshot for any size would need commits without a bound. |

The manual states each open one, and none loses acknowledged data. `MistakesTest` has swapped columns and the deletion, expected to fail.
An exclusion that matches nothing has its documented answer, which names it.

**Cost.** No time. Scripts that deleted a name never seen, replaced from an empty file or merged files by name now get exit status 1 or a refusal, which the changelog lists.
