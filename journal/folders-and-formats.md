# A folder has one reading, or is refused

**The problem.** The loader listed suspicious names and took all others, so each new export found a hole. Ordinary files were refused at the same time.

| in 0.6.0 | result |
|---|---|
| Snowflake's `_NULL_/`, or `segment=tech/.net/` | Skipped in silence, so `--replace` dropped their households. |
| `c_12-11-26.csv` and `c_01-10-27.csv`, or `c.csv` and `c-2.csv`, with `--op-column` | Applied backwards. |
| `pairs.csv.metadata.json`, `base_1/pairs.csv`, a `manifest.json` that lists nothing | Refused as a table or a bad manifest. |
| BigQuery's `.json` parts, a null list that is left out, Parquet's JSON type, Hadoop's LZ4 past 256 KiB | Refused. |
| An archive from GNU tar | Refused for its "columns". Its mark ends at byte 265, and 263 were read. |

## The order of files

| option | result |
|---|---|
| Sort any names, and refuse the known bad forms (0.6.0) | Each form of date needed a pattern, and a README row listed seven that had none. |
| Take one varying number as a counter | `12312026` and `01012027` are one number. So a counter with gaps is refused if every value can be a date with the day or month first. Without gaps it is in order under any reading. |
| Take a counter or a time, never both | Refuses `dt=2027-01-07/part-00001`, the commonest layout, which has one reading. |
| **Paths of one shape go by year-first times, and then by one counter** | Chosen. `YearLastDates` is gone. |

`FileOrderTest.noFormOfTimeIsReadOutOfOrder` tries 300 pairs of times in each of 23 forms. Each pair is ordered rightly or refused.

The cost is that hexadecimal counters, `01_first.csv` with `02_second.csv`, and stamps of which only some have a fraction must now be named, though 0.6.0 ordered them rightly.
We expected the code to halve, and it went from 193 lines to 161: the forms of a year-first time take as much room as the bad forms did. But a form that was not thought of is now refused.

## Hidden files

A leading `_` or `.` means "no data" to Spark, and nothing to a writer that names folders after values.

| option | result |
|---|---|
| Load `_NULL_`, and skip the rest | Mends one case. pyarrow writes `_x/` for the value `_x`. |
| Skip with a note | A nightly `--replace` still drops households, and exits with 0. |
| Load whatever holds pairs | Loads staging folders and old copies. |
| Judge a hidden file as any other, and refuse it if it may hold pairs | A name alone was enough, so `_README.txt`, `_log.txt`, `.pig_header` and `.RData` stopped a load. Of 82 folders with a hidden file that held no pairs, it refused 31 that 0.6.0 loads. |
| **Refuse it if both its name and its first bytes are like data** | Chosen. 9 of the 82 are refused, all beside bare lists, where any text may be IDs. Known marks, staging folders and plainly old copies are skipped whatever they hold. |

## Names that prove too little

- A table is known by the names that its writers really use. `base_1/` counts only if Hive or Impala named the file in it.
- A manifest is a file that lists parts, in any JSON or one a line. Skipping every manifest but Redshift's was simpler, and would have lost the check for a missing part.
- A `.json` file is data if it begins with rows that have the ID columns. One object alone may be `{"segment": "string", "household": "string"}`, so it needs a numbered name.
- A JSON row with no list could have its segments under a misspelled name. It adds nothing only if its file or the largest part beside it has lists, and its arrays also appear beside one.

Hadoop's LZ4 and Parquet's JSON type had one reading all along. The latter shares `JsonCell` with JSON Lines.
