# A file's counter was taken for a part of its time

**Found by** an independent test of the clients and connectors.

**How it showed.** With `--op-column`, `changes-2027-01-07-09-60.csv` was read before `-10.csv`, and removed pairs stayed.

**Cause.** A counter passed for minutes while it was under 60, and an absent field counted as 0. Days had the same fault, as in `2027/01/32.csv`.

**Fix.** `FileOrder` uses only the fields that every name has, and orders the rest as a counter.

**Cost.** A folder that mixes `T11` and `T1030` on one day is refused.

**Tests.** `FileOrderTest`.
