# A partition lost in silence to a rival column

**Found by** an independent test of the clients and connectors.

**How it showed.** A table partitioned by `segment_id` also had the label `segment`. The label was loaded, so `--remove` removed nobody.

**Cause.** Partitions were looked at only if no stored column matched.

**Fix.** A partition with another name is a rival, as a second column is.

**Cost.** Such a table needs `--segment-column`.

**Tests.** `TwoReadingsTest.aPartitionIsARivalToAColumnOfAnotherName`.
