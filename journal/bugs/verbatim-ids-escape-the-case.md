# Verbatim batches and erasures escaped a change of case

**Found by** an independent test of the operator's tools.

**How it showed.** After a change of case, a verbatim load brought 100 erased households back. A gateway went on taking verbatim adds in the old case, which counted twice. A verbatim erasure was confirmed as saved, and the restore of a backup in the former case undid it.

**Cause.** A verbatim batch noted no case, so it looked nothing up, and the catalog had nothing to judge. A verbatim erasure covered only the written and the present case.

**Fix.** A verbatim add is noted like any other that needs no folding. An erasure covers both cases wherever the cluster folds them. Under `as_written` the two are different households, so it still covers one, also in a backup from when they were folded.

**Cost.** A verbatim batch reads the settings while its length has an earlier release's case.

**Tests.** `DigestCaseTest.aVerbatimAddIsLookedUpAmongErasuresToo`, `aVerbatimErasureCoversBothCasesWhereTheyAreOneHousehold` and `aGatewayThatHasMissedAChangeSavesNoVerbatimAddInTheOldCase`.
