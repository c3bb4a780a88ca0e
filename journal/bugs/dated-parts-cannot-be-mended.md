# Under a rule of expiry, one flipped bit in each copy's change log lost the group

**Found by** an independent test of disks.

**How it showed.** Each copy had a flipped bit in one part of a large batch, each in another snapshot. All three logged `nothing else has what it held`. With no rule, all were mended.

**Cause.** A part's log was made again from its runs of pairs and another copy's outline. But each part has an entry of days of its own, and copies cut their parts in different places.
The copy's own runs had those days, but nothing asked them, and from six parts on they were merged into one.

**Fix.** The entry comes from the damaged frame itself or from the part's own run of days, and the log's digest decides. Those runs are no longer merged, or settled, while any part of their snapshot has a log.

**Options that lost.** A merged run cannot be cut up again, since a commit clears a pair's day in one part and raises it in another. Writing a log with other content would leave no digest to confirm its households.

**Still open.** A copy cannot be mended if a part's days are damaged both in its log and in its run, or if 0.7.0 has merged that run. Any one copy that can be mended saves the group.

**Cost.** One more file for each part with days, until its pins expire. No format changes.

**Test.** `PartLogsTest.everyPartWithDaysCanBeLostWhole` deletes every part's log of a history with all kinds of change, and gets them back byte for byte. It was refused without the fix.
