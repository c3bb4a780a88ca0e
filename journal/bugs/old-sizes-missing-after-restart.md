# After a restart, an older snapshot lacked the sizes of segments that were deleted since

**Found by** reading the store while fixing [long rows](giant-row-kills-replicas.md), and shown by a unit test. It was not tried on a cluster.

**Cause.** A count of every segment's size visits only the pages of 16,384 segments that were ever used. Saved tables list no empty segment, and a page with none
was loaded as never used. So if all of a group's segments in a page had been emptied before a restart, a count at an earlier snapshot left them out. A pinned plan
that counted all sizes afresh could then miss those segments.

**Fix.** Every saved page is loaded as used. The format is the same, since empty pages were saved already.

**Elsewhere.** The scrub and the saving of tables go by used pages too, but only for their own snapshot.

**Cost.** None.

**Test.** `EmptiedSegmentsTest`.
