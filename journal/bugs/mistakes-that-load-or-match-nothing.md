# Mistakes that load, or match nothing

Open, except for folders.

**Found by** the project's own records.

| mistake | outcome |
|---|---|
| A folder's `.json` or other data file was skipped with a note. | [Fixed](folder-skips-data-file.md). |
| Swapped columns with none of the guard's signs load. | Open. Such a batch is byte for byte a launch of many small segments. Its pairs harm no other segment, and `delete` removes them, though their names stay taken. |
| An exclusion that matches nothing bars nothing, and is only listed in `unmatched`. | Open. Lists of exclusions outlive their segments, so a refusal would fail good plans. |
| A deletion that matches nothing succeeds, with a note from the command. | Open. Repeating a deletion that was cut short must succeed, and looks the same. |
| `--replace` leaves a segment whose file has no rows, with a note. | Open. An export that failed looks the same, and emptying the segment would lose data. |
| A stream or a large load keeps the rows before a bad one, and a large replacement or deletion is split. | Open. Each says exactly what it did, and a repeat finishes it. One snapshot for any size would need commits without a bound. |

The open ones were judged from the code and the manual, which states each. None loses acknowledged data.
