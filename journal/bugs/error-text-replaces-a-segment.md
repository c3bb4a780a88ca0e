# A list that held only an error message replaced its segment

**Found by** an independent test of exports.

**How it showed.** One of four lists of 12,000 IDs held `no rows selected`. `load --replace` exited with 0, and that segment had one household.

**Cause.** A line was odd only beside IDs, and the guard against shrinking saw only the total, which fell by a quarter.

**Fix.** Each segment that a load names is judged by the rule for the total, in the command and over HTTP. The shards [count its pairs](guard-counts-rows-that-expire.md), so a producer needs no right to search. A segment that a prefix's load leaves out is not judged alone, since that is how one is retired.
For smaller segments, a list is refused if it is markup, or has up to 20 lines of which half are phrases and none is a code. In a plain load, `Jo Lee` is still an ID.

**One missing part of four.** That limit was admitted, and is now narrower.

| the export | now |
|---|---|
| Its names say "of 4", or it has a manifest | Refused, as before. |
| Parts are cut by segment, and a large segment loses over a third | Refused by the new rule. |
| A number is missing between others | The command refuses it if pairs are missing too: over 5%, and over half of the gap's share. A gap alone is no proof, since Spark skips empty parts. |
| The last part is missing [with no trace](failed-parts-replace-segments.md), and rows are spread evenly | It loads. The same bytes are a whole export of three parts whose segments shrank by a quarter, so only a tighter bound could refuse it, and that would refuse those too. |

**Cost.** A refresh in which one large segment rightly loses over a third now needs the waiver.

**Tests.** `ShrinkingTest.aSegmentIsJudgedByItselfThoughTheTotalHolds`, `FailedExportTest`, and two in `ReplacerTest`.
