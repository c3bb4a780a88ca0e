# Rows that had ended loaded as adds, in other words and containers

**Found by** an independent test of the fixes to loads, and a check of earlier testers' leads.

**How it showed.** `load` exited with 0 on each of these. The leads `consent=denied` and `consent` of -1 and 0 were refused already.

| input | cause | now |
|---|---|---|
| `do_not_sell=true` | The name was not known. | It ends rows, as do `do_not_share`, `do_not_track` and `limit_ad_tracking`. `do_not_call` is of another channel. |
| `status=cancelled` | The word was not known. | It ends its row under a flag's name. `order_status` has a subject, and loads. Removals are exempt. |
| `WAHR` and `FALSCH`, or -1 and 0 under `valid` | They hid the flag, as other values. | The common European spellings and Access's -1 are answers. |
| `subscribed` with one `maybe` | Likewise. | Where the name tells which answer ends a row, any other word is a gap. Numbers still make it a count. |
| `"consent": 0.0` in JSON Lines, or `{"consent": 0}` in a cell | Such numbers were not looked at. | They are. |
| a Parquet map with the key `consent` | Keys and values were read apart. | A row group that has such a key is read again, with both. |
| `I`, `U` and `D` under `record_class` | The name passed for that of a grade. | A vague name explains only other letters. `tier_code`, which was refused, now counts as a grade. |

**Failed try.** A suffix such as `_cd` was at first allowed after vague names too, so the log `op_group_cd` loaded. And one `9` hid every yes of `do_not_sell`, each of which is now refused by itself.

**Cost.** A segment of cancelled orders whose column is named just `status` needs `--ignore-column`.

**Tests.** `ExportsTest.soHaveOtherEndings` and the three after it, and `ParquetTest.consentMayBeAKeyOfAMap`.
