# A restore that was run again opened with expired pairs

**Found by** an independent test of backups.

**How it showed.** A restore under a rule of expiry was stopped and run again at once. The cluster opened with 206,848 pairs that had expired 60 days before.

**Cause.** The stopped run goes on for 30 s. One run swept while the other still added the same pairs to segments that were swept already.

**Fix.** Once the pairs are counted, the catalog admits only a restore's erasures. The slower run takes that refusal as a sign that the pairs are in, and goes on from there, so either can finish alone. Sweeping again after each late block would have raced with the end of the restore.

**Cost.** A new rule of the catalog, at level 8.

**Test.** `RestoreTest.aSlowerRunAddsNoPairsOnceAllAreCounted`.
