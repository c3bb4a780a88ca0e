# Three settings changed what was converted, unasked

**Found by** an independent test of the operator's tools.

**How it showed.** In each, 1,000 people counted as about 2,000.

| steps | cause | fix, from format level 10 |
|---|---|---|
| IDs of 32 decimal digits, and then `--form base64` with no `--force` | They are converted as hexadecimal, but only IDs with a letter were noted. | They are noted. Since 0.9.0's were not, every change to or from Base64 in a cluster with data records the earlier one for removals. |
| `as_written` and then `hex` in an empty cluster, and then Base64 with no padding | `as_written` stayed among the earlier forms, which leaves such IDs alone. | An empty cluster keeps no earlier form. One with pairs still does, as ordinary IDs look alike, and the manual says so. |
| `--length 44 --case lower` | That was 0.8.0's way to allow both forms, and made every form `as_written`. | A case changes no form. |

**Cost.** Decimal IDs of a hash's length put its case in use too, so changing that takes `--force`.

**Tests.** `DigestFormTest.idsOfDecimalDigitsPutTheirFormInUse`, `aFormThatAnEmptyClusterOnceHadLeavesNoTrace` and `theCaseOfTheLengthOfBase64ChangesNoForm`.
