# Journal

Each entry records one decision: the problem, the options with their numbers, the choice and the wrong guesses. An entry describes the code as it was
then. [The manual](../README.md#documentation) describes it as it is. [Bugs](#bugs) have entries of their own.

| topic | entries |
|---|---|
| Picking segments | [screening](screening.md), [greedy](greedy.md), [shortlists](shortlists.md), [the challenge](challenge.md), [the floor and the proof](proof.md), [the review that screening replaced](accuracy.md), [budgets](budgets.md), [breakdowns](breakdowns.md) |
| A plan's cost | [plan cost](plan-cost.md), [dear plans](dear-plans.md), [narrow targets](narrow-targets.md), [plans at once](plans-at-once.md), [the path through the shards](shard-path.md), [reads under ingest](live-reads.md), [deep data](deep-data.md), [fan-out](fan-out.md), [standing sizes](standing-sizes.md), [the stream](stream.md), [standing sketch](standing-sketch.md), [admission](admission.md), [one order of arrival](one-order-of-arrival.md), [cold JVMs](cold-jvms.md), [runs on a cluster](cluster-runs.md), [one loop](one-loop.md), [old pins](old-pins.md), [what reads cost](read-cost.md), [cheaper sketches](cheaper-sketches.md), [tokens take turns](tokens-take-turns.md), [asking for less](asking-for-less.md), [many groups](many-groups.md), [uneven gateways](uneven-gateways.md), [a hundred machines](hundred-machines.md), [a thousand](thousand-machines.md) |
| The store | [any order of arrival](store.md), [what a change costs](change-cost.md), 0.3.0's [layout](storage-layout.md) and [merging](merging.md), [production's density](production-density.md), [memory limit](memory-limit.md), [replicas that outgrow memory](dense-replicas.md), [opening what 0.3.0 stored](migration.md), [dividing the look-ups](look-up-once.md), [names and prices](details.md), [cold replicas](cold-replicas.md), [direct look-ups](direct-look-ups.md), [the fixed costs of ingest](fixed-costs-of-ingest.md) |
| The log and repairs | [log fan-out](log-fan-out.md), [truncation](truncation.md), [the tail of acknowledgements](ack-tail.md), [the cost of ingest](ingest-cost.md), [repair without room](repair-without-room.md), [evening out](evening-out.md), [hedging](hedging.md), [one hedger](one-hedger.md), [replicas that cannot serve](replicas-that-cannot-serve.md), [nodes that lag](lag.md), [holding producers back](backpressure.md), [shared entries](shared-entries.md), [after an outage](outage.md) |
| Changing data | [retries and corrections](idempotency.md), [replacing a long list](corrections.md), [backup and restore](backup.md), [a backup place's owner](backup-place-owner.md), [guards](guards.md), [digests](digests.md), [expiry](expiry.md), [reverts](reverts.md) |
| The catalog | [starting a voter](catalog-gate.md), [load](catalog-load.md), [slow leaders](slow-leaders.md), [old disks](old-disks.md), [histories](histories.md), [restores and outages](restores-and-outages.md), [segment numbers](segment-numbers.md), [founding](founding.md), [the metrics token](metrics-token.md), [changing voters](changing-voters.md), [rolling upgrades](rolling-upgrades.md) |
| Interfaces | [loading](loading.md), [stray lines](stray-lines.md), [folders and formats](folders-and-formats.md), [the Kafka consumer](kafka-consumer.md), [reading batches](csv-parsing.md), [unmatched names](unmatched-and-cluster-names.md), [running nodes](running-nodes.md), [loading from S3](loading-from-s3.md), [tokens for teams](team-tokens.md), [Kubernetes](kubernetes.md) |
| Testing | [fault tests](fault-tests.md), [simulation](simulation.md), [the workload](workload.md), [the test of work](test-of-work.md), [bands](bands-in-the-benchmark.md) |
| The code | [the server's size](server-size.md) |
| 0.9.0 | [holding expiry when the date jumps](date-jumps.md), [one form for each length of digest](digest-forms.md), [counting failure domains](failure-domains.md), [inputs whose bytes have two readings](inputs-with-two-readings.md), [several selections, and words in any Unicode form](several-selections.md), [cheaper counts](cheaper-counts.md), [a dual bound before the challenge](dual-bound.md), [saving erasures in the backups' place](erasures-in-the-place.md), [two shapes that the benchmark lacked](like-and-crowd.md), [one follower, with sums at the groups](one-follower.md), [trimming the solver](solver-trims.md), [vector loops in the read path](vector-reads.md), [figures on the way to 0.9.0](figures-0.9.0.md), [one test for every size](a-test-for-every-size.md), [bitmaps and pieces in the cache](bitmaps-and-pieces.md), [what is neither solving nor reading](costs-of-a-call.md), [days from a column, and Delta's change feed](days-and-change-feeds.md), [the history of changes](history-of-changes.md), [reading from the near site](near-replicas.md), [overtaken batches keep their blocks](overtaken-blocks.md), [quick repairs, and not too many](quick-repair.md), [refusing at once](refusing-at-once.md), [restarting while a node is down](restarts-with-a-node-down.md), [segments like a seed](segments-like-a-seed.md), [slow links](slow-links.md), [the solver on live data](solver-on-live-data.md), [spools: a missing replica holds back only its own group](spools.md), [the tail of crowded and priced plans](tail-of-dear-plans.md), [ticks, and applying snapshots together](ticks.md), [what corrections cost](cost-of-corrections.md), [a gateway that starts](catching-up.md), [dear plans first](dear-plans-first.md), [the dearest plans of the benchmark](dearest-plans.md), [the fault runs of 0.9.0](fault-runs-0.9.0.md), [flat runs, from a real disk](flat-runs.md), [merging replies at the hubs](merging-at-hubs.md), [reads, merges and caches on two processors](reads-on-two-processors.md), [regrouping: a second set of groups on the same log](regrouping.md), [sign-on](sign-on.md), [upgrading a failure domain at a time](upgrading-by-domain.md), [choosing lists or rows from a disk](costs-on-a-disk.md), [the estimate for production](production-estimate.md), [late queues](late-queues.md), [following the yardstick](priced-follower.md), [old code that stays](old-code.md), [the independent check of 0.9.0](check-of-0.9.0.md) |
| 0.10.0 | [blocks in pieces](blocks-in-pieces.md), [finding IDs that a tool has changed](changed-ids.md), [what the fixes of 0.10.0 cost](costs-of-0.10.0.md), [every run of the yardstick](every-run-of-the-yardstick.md), [samples that earlier answers cannot bias](fair-samples.md), [accounting for the heap](memory-accounting.md), [one exit for every plan](one-exit.md), [the snapshot of a time](times-of-snapshots.md), [two of four nodes](two-of-four.md), [whose keys and loads are](whose-keys.md) |
| Past figures | [the baseline](00-baseline.md), [going up in size](scale.md), [0.3.0](figures-0.3.0.md), [0.5.0 and 0.6.0](figures-0.5.0-and-0.6.0.md), [on the way to 0.7.0](figures-0.7.0.md), [what the fixes of 0.8.0 cost](figures-0.8.0.md), [one dense replica](figures-of-one-dense-replica.md), [many machines, up to 0.5.0](figures-on-many-machines-0.5.0.md) |

Older entries use words that the code has since dropped:

| then | now |
|---|---|
| gate, floor | `RecoveryRules`, recovery bounds |
| doorman | `RaftMessageFilter` |
| witness, note | commit mark |
| hearing | `CommitMarkQuery` |
| reopening | beginning an era |
| roster | `Membership` |
| roll call, survey, rounds | `Broadcast`, `Observation`, `Reconciler` |
| ledger | `ManifestReader` |

## Bugs

Each entry records one bug: who found it, how it showed, its cause, its fix and its test. [The known issues](../docs/known-issues.md) list what is still open.

### Plans

- [A plan in a local target stopped far short of `k`](bugs/plan-stops-short-in-target.md)
- [A plan among 16,000 disjoint segments was never answered](bugs/plan-among-disjoint-segments-never-ends.md)
- [With a high `sketch_pairs`, "exact greedy" dropped a third of the pool](bugs/small-pool-cut-short.md)
- [A small pool of many tiny segments was too dear for 80 planners](bugs/small-pool-of-many-segments-is-dear.md)
- [Counting a plan exactly changed its picks](bugs/exact-count-changes-picks.md)
- [Estimates were shown as exact, or above a known size](bugs/estimates-shown-as-exact.md)
- [A near tie at a large step gave 81% of greedy](bugs/near-tie-leads-plan-astray.md)
- [Some small inputs did not get exact greedy, or an exact reach](bugs/small-inputs-not-exact.md)
- [The 99.9% bounds seemed to be missed at twice their rate](bugs/bounds-missed-too-often.md)
- [A gateway that was catching up gave a pinned plan another answer](bugs/pin-at-lagging-gateway.md)
- [After a restart, an older snapshot lacked the sizes of segments that were deleted since](bugs/old-sizes-missing-after-restart.md)
- [With a group missing, most planners were told of an overload](bugs/missing-group-not-named.md)
- [A long `all_of` ran on past its deadline, and stopped every query](bugs/long-all-of-outlives-deadline.md)
- [Names decided who in a crowded tie was tried, which gave 75% of greedy](bugs/crowded-tie-is-cut-by-name.md)
- [A look-alike hid a near tie, which gave 91% of greedy](bugs/look-alike-hides-near-tie.md)
- [One long column got a plan refused that could be answered](bugs/plan-refused-after-long-column.md)
- [Near ties that no sample can call gave 75% to 88% of greedy](bugs/small-ties-add-up.md)
- [The random catalogs did not hit every bound](bugs/random-catalogs-missed-some-bounds.md)
- [`DensityTest` failed once on a busy machine](bugs/density-test-fails-by-chance.md)
- [Plans on percentiles of scores got 80% to 93% of greedy](bugs/score-bands-lead-greedy-on.md)
- [One large segment brought plans on score bands back to 87% of greedy](bugs/large-pick-hides-rivals.md)
- [Plans among unrelated segments in a small target took a third more CPU](bugs/unrelated-segments-are-read-whole.md)
- [Score bands beside one large segment got 92% to 95% of greedy once `k` passed a model's bands](bugs/small-picks-lose-beside-a-large-one.md)
- [Score bands beside many segments of twice their size got 93.6% of greedy](bugs/picks-of-twice-the-size-hide-rivals.md)
- [Beside a large pick, a pool of over 16M pairs was not followed](bugs/large-pool-beside-a-large-pick.md)
- [In a huge pool, greedy was followed only up to 4.2M pairs](bugs/huge-pool-is-not-followed.md)
- [Score bands that are too many to hold can get under 95% of greedy](bugs/pool-too-large-to-hold.md)
- [Near ties whose racers are too large to count got 76% to 82% of greedy](bugs/racers-too-large-to-count.md)
- [Following greedy in a target with long rows scanned 837M pairs](bugs/long-rows-are-read-for-each-page.md)
- [Bounding greedy gave most of 80 plans among unrelated segments a 429](bugs/unrelated-segments-pay-for-the-bound.md)
- [Counting near ties cut plans from 90 a second to 17](bugs/counting-ties-was-too-dear.md)
- [Candidates outside the target kept a plan from following greedy](bugs/field-is-guessed-too-large.md)
- [Small unrelated segments hid whole families of score bands](bugs/test-of-overlaps-had-no-power.md)
- [Most of 80 plans among topics or regions got a 429](bugs/topics-pay-for-the-bound.md)
- [A small dense region hid families of score bands](bugs/dense-region-lends-power.md)
- [A plan ignored a field that was given in the query](bugs/question-ignores-its-query.md)
- [One family of bands among thousands of unrelated segments gave 83% of greedy](bugs/lone-family-hides.md)
- [A small cluster refuses a burst of plans sooner than 0.5.0 did](bugs/test-of-overlaps-slows-bursts.md)
- [A family that took few of a plan's slots gave 85% of greedy](bugs/small-family-hides.md)
- [Plans among regions of unequal size were read whole](bugs/unequal-regions-read-whole.md)
- [Slight overlaps with its neighbours hide a small family](bugs/neighbours-hide-a-small-family.md)
- [A challenger's reach was 1.8% too high, and its floor was false](bugs/challenger-counted-on-its-own-choosers.md)
- [Many regions with their own families got 81% to 90% of greedy](bugs/many-regions-outlast-the-guard.md)
- [Small, faint and resold families were missed](bugs/resold-families-are-missed.md)

### Segment names

- [A gateway's disk could put batches into the wrong segments](bugs/damaged-names-renumber-segments.md)
- [A gateway that was catching up refused good batches](bugs/lagging-gateway-refuses-batches.md)

### The catalog and the log

- [One voter's old disk overwrote the sound logs](bugs/old-voter-overwrites-sound-logs.md)
- [A cluster that had grown started afresh on empty voters](bugs/grown-cluster-starts-afresh.md)
- [A drain could lose a batch that was about to be committed](bugs/drain-loses-late-commit.md)
- [A node at a dead node's address answered for both](bugs/one-node-answers-for-two.md)
- [An old disk and an empty one were enough to go on without a batch](bugs/old-and-empty-disks-lose-a-batch.md)
- [A confirmed revocation was undone by voters on old disks](bugs/confirmed-revocation-undone.md)
- [A pin that named no cluster was answered from other data](bugs/pin-answered-from-other-data.md)
- [A failed sync of the Raft log was forgotten](bugs/failed-raft-sync-forgotten.md)
- [A power cut in one Raft write halted the catalog](bugs/torn-raft-write-halts-the-catalog.md)
- [The name of a new Raft segment was not synced](bugs/raft-folder-not-synced.md)
- [A damaged commit mark let a node of an abandoned line rejoin](bugs/damaged-mark-mixes-two-lines.md)
- [Batches that waited through the voters' restart were acknowledged unchecked](bugs/batch-acknowledged-on-an-old-bulletin.md)
- [A gateway that had just started could count copies by the founders](bugs/new-gateway-counts-copies-by-the-founders.md)
- [A snapshot that was answered from but never acknowledged could get other contents](bugs/answered-snapshot-is-not-marked.md)
- [A replica that was ahead of the catalog was used](bugs/replica-ahead-is-used.md)
- [Some copies of a voter's files passed for whole](bugs/old-copies-pass-for-whole.md)
- [A node that was drained while dead halts a rebuilt cluster](bugs/drained-node-halts-rebuilt-cluster.md)
- [A voter stayed out for good if the leader changed while it fetched a checkpoint](bugs/voter-stuck-after-leader-changes-mid-fetch.md)
- [An accepted loss could give up the log of a voter that was slow to start](bugs/accepted-loss-ignores-slow-voter.md)
- [One node's folder could run on two machines](bugs/one-folder-runs-twice.md)
- [The catalog can stay down with nothing lost](bugs/restarted-voter-waits-for-the-others.md)
- [Three copies that were damaged in different places were all lost](bugs/three-damaged-copies-are-all-lost.md)
- [A stray replica was deleted, and its loss was not recorded](bugs/old-stray-is-deleted-unseen.md)
- [A zeroed stretch of a log, or damage to both orders, lost a group](bugs/zeroed-log-or-both-orders-lose-a-group.md)
- [A rebuilt cluster answered an old `min_snapshot`](bugs/min-snapshot-of-a-rebuilt-cluster.md)
- [After a large commit, one flipped bit in each copy's log lost the group](bugs/parts-of-a-snapshot-differ-between-copies.md)
- [A batch was lost if its log nodes were emptied, one at a time, before its commit](bugs/late-commit-names-emptied-holders.md)
- [A group was lost when each copy lost some old pair in both its lists and its rows](bugs/old-pair-lost-in-both-orders.md)
- [An accepted loss began a new history every 3 s](bugs/accepted-loss-forks-again-and-again.md)
- [A sound replica stayed closed until its node was restarted](bugs/sound-replica-stays-closed.md)
- [A copy that gave pairs held all of a region's later changes](bugs/giver-of-pairs-holds-all-its-later-changes.md)
- [A leftover `accept-loss` accepted a second loss](bugs/leftover-acceptance-accepts-another-loss.md)
- [A copy that took pairs held all of a region's later changes](bugs/taker-of-pairs-holds-all-its-later-changes.md)
- [A replica that had been found sound was not mended for ten minutes](bugs/reopened-replica-waits-to-be-mended.md)
- [A group was lost when every copy had damage in one snapshot's log, at different bytes](bugs/one-frame-damaged-in-every-copy.md)
- [A copy that applied a snapshot whole could not be mended from copies that applied it in parts](bugs/whole-frame-cannot-come-from-parts.md)
- [One copy's missing part ended another's mend](bugs/bad-parts-end-a-mend.md)
- [A group whose move was lost was never served again](bugs/lost-move-strands-a-group.md)
- [An `accept-loss` that 0.5.0 left accepted a loss at the upgrade](bugs/older-releases-acceptance-accepts-a-loss.md)
- [After an accepted loss, empty replicas counted as copies, and the whole ones were deleted](bugs/empty-replicas-displace-whole-ones.md)
- [A move back sticks on a folder that cannot be read](bugs/move-back-sticks-on-an-unreadable-folder.md)
- [A leader that died just after a checkpoint never rejoined](bugs/voter-never-rejoins-after-checkpoint.md)
- [A voter in a read-only folder lost its guard against old disks](bugs/voter-runs-without-members-folder.md)

### Late and repeated requests

- [A refused deletion runs later](bugs/refused-deletion-runs-later.md)
- [A change whose sender has gone undoes a later one](bugs/late-change-undoes-later-one.md)
- [A deletion leaves a segment that it names](bugs/deletion-leaves-named-segment.md)
- [A change that was made is said not to be](bugs/nothing-was-saved-after-saving.md)
- [Rollouts, tokens and drains ignore their keys](bugs/settings-ignore-keys.md)
- [A change ignores a query parameter that it does not know](bugs/unknown-parameter-is-ignored.md)
- [The limit on specs refuses a roll-back](bugs/spec-limit-refuses-roll-back.md)
- [A stalled upload got a final 400](bugs/stalled-upload-gets-final-refusal.md)
- [A gateway's first requests could get a bare 500](bugs/first-requests-get-500.md)
- [Two copies of a keyed setting were both answered as the first](bugs/two-copies-of-a-setting-are-both-first.md)
- [A held request made a token after its revocation got 404](bugs/held-token-outlives-its-revocation.md)

### Files and connectors

- [A Parquet file with an empty row group was refused](bugs/parquet-empty-row-group-refused.md)
- [A nested Parquet field was read in place of the ID column](bugs/parquet-nested-field-read-for-id.md)
- [Parquet rows that say unsubscribed were added, depending on the writer](bugs/parquet-removals-in-long-column-added.md)
- [A valid Parquet file loaded every row as one ID](bugs/parquet-wide-dictionary-reads-one-id.md)
- [Of Parquet files joined in a pipe, only the first was read](bugs/joined-parquet-parts-read-in-part.md)
- [A removal in a nested field was loaded as an add](bugs/nested-removal-loaded-as-add.md)
- [A folder was misread by its names](bugs/folder-misread-by-its-names.md)
- [A folder's data file was skipped for its name](bugs/folder-skips-data-file.md)
- [A row was taken for the header, or for a title](bugs/row-taken-for-header.md)
- [Lists that run on lost segments under a padded header](bugs/padded-header-drops-listed-segments.md)
- [Text was refused as a tar archive](bugs/text-refused-as-another-format.md)
- [A damaged gzip file left wrong pairs](bugs/damaged-gzip-leaves-wrong-pairs.md)
- [A cut CSV or a flipped bit in Parquet made a replacement drop households](bugs/cut-or-flipped-file-drops-households.md)
- [An erasure of a changed ID succeeded and erased nobody](bugs/erasure-of-changed-id-erases-nobody.md)
- [Digests in two cases counted twice, and an erasure missed half](bugs/digests-in-two-cases-count-twice.md)
- [The Kafka consumer drops good messages](bugs/kafka-consumer-drops-good-messages.md)
- [Streams held back or dropped their first rows, and named pipes sent nothing](bugs/streams-hold-back-first-rows.md)
- [Mistakes that load, or match nothing](bugs/mistakes-that-load-or-match-nothing.md)
- [A fraction of a second was read as a counter](bugs/fraction-read-as-a-counter.md)
- [A partition's value was cut at an unescaped slash](bugs/partition-cut-at-a-slash.md)
- [Whole rows were taken for households](bugs/whole-rows-taken-for-households.md)
- [A list that was cut inside its last ID erased a bystander](bugs/cut-list-takes-out-a-bystander.md)
- [The Kafka consumer lost removals when it joined a digest's two cases](bugs/kafka-consumer-joins-unordered-spellings.md)
- [Printed lists and prefixed digests were loaded as IDs](bugs/printed-values-loaded-as-ids.md)
- [A second header was loaded as a pair](bugs/second-header-loaded-as-a-pair.md)
- [On a slow link, a load sent each batch to every gateway](bugs/slow-link-gets-every-batch-many-times.md)
- [A verbatim feed of digests stopped while a group was down](bugs/verbatim-feed-stops-with-a-group-down.md)
- [A few strays made a wrong case of digests final](bugs/strays-make-a-wrong-case-final.md)
- [A removal in a wrongly guessed case removed nothing](bugs/removal-in-a-guessed-case-misses.md)
- [A feed that was stored in the other case was told to change it](bugs/stored-feed-is-told-to-change-its-case.md)
- [A repeated header turned off the check for a cut ID](bugs/repeated-header-hides-a-cut-id.md)
- [A Hive ACID table's folder loaded its overwritten rows](bugs/hive-table-loads-overwritten-rows.md)
- [A Hudi partition and a Databricks export loaded their stale parts](bugs/export-folders-keep-stale-parts.md)
- [A sorted batch's case was judged by its first rows](bugs/sorted-batch-is-judged-by-its-start.md)
- [The Kafka consumer dropped a removal, and folded a stored feed in mixed case](bugs/kafka-consumer-drops-a-removal-of-another-spelling.md)
- [The Kafka consumer dropped an add, and folded households that had only moved](bugs/kafka-consumer-reorders-a-poll.md)
- [The Kafka consumer took a wave of batches for each message](bugs/kafka-consumer-takes-a-wave-for-each-message.md)
- [The all-zero device ID hid a feed in mixed case from the Kafka consumer](bugs/zero-id-hides-a-mixed-case.md)
- [The Kafka consumer folded a part of a poll, and then advised against folding](bugs/kafka-consumer-folds-and-then-stops.md)
- [A file that was cut inside a second header loaded that as a pair](bugs/cut-second-header-loads-as-a-pair.md)
- [Impala's transactions passed for dates from number 1,000 on](bugs/impala-transactions-pass-for-dates.md)
- [After a guessed case was corrected, one batch was told to change its case unseen](bugs/corrected-guess-gives-blind-advice.md)
- [Two clusters that copied one Kafka topic each got half of it](bugs/two-clusters-share-one-kafka-group.md)
- [A segment with a comma in its ID was split in two](bugs/comma-in-a-segment-splits-it.md)
- [An opt-out list made with sha256sum erased nobody](bugs/checksum-lines-erase-nobody.md)
- [The deleted rows of change exports were loaded as adds](bugs/change-exports-deleted-rows-added.md)
- [Change files with year-last dates were applied backwards](bugs/year-last-dates-order-changes-backwards.md)
- [A partition such as tech/.net was left out of a load](bugs/partition-that-looks-hidden-left-out.md)
- [Kafka partitions with no new message were not tied to a cluster](bugs/idle-partitions-have-no-cluster.md)
- [Batches in flight while a guessed case was corrected were still told to change their case](bugs/batch-in-flight-gets-blind-advice.md)
- [Ordering files by year-last dates reordered folders that had loaded rightly](bugs/dates-reorder-numbered-files.md)
- [The advice for parts with two list separators joined segments](bugs/separator-advice-joins-segments.md)
- [Taking over Kafka offsets can race the old cluster's consumer](bugs/go-on-from-races-the-old-consumer.md)

### Backups

- [An empty cluster was backed up over the real backups](bugs/empty-cluster-backed-up-over-real-backups.md)
- [A rolled-back cluster's backup was pruned at once](bugs/rolled-back-clusters-backup-is-pruned.md)
- [A backup succeeded with chunks on a node's own disk](bugs/backup-lands-on-a-nodes-own-disk.md)
- [Backups to S3 reused a damaged chunk](bugs/damaged-s3-chunk-is-reused.md)
- [A prune's late deletion took a chunk from a later backup](bugs/late-deletion-breaks-a-later-backup.md)
- [Restoring an older backup brought erased households back](bugs/older-restore-undoes-erasures.md)
- [A failed backup's list stopped restores and prunes](bugs/failed-backups-list-stops-restores.md)
- [A full place could not be pruned, and a stopped prune blocked backups](bugs/full-place-and-stopped-prune.md)
- [A cluster whose gateways were drained could not be backed up](bugs/drained-gateways-cannot-back-up.md)
- [A mount that hung on one node hung the backup](bugs/hung-mount-hangs-a-backup.md)
- [A lone restore said that another had taken over](bugs/restore-says-another-has-taken-over.md)
- [S3 keys went over plain HTTP, and a profile could choose the server](bugs/s3-keys-and-endpoints.md)
- [A restore left out later erasures when the mount went away](bugs/restore-forgets-erasures-when-mount-goes.md)
- [A roll-back hid a later backup's erasures from a restore](bugs/roll-back-hides-a-later-backups-erasures.md)
- [A restore that was given up began when a paused gateway woke](bugs/abandoned-restore-comes-back.md)
- [A repeated restore succeeded without the later backups' erasures](bugs/repeated-restore-skips-erasures.md)
- [Two backups of one cluster passed for one](bugs/two-backups-pass-for-one.md)
- [A restore that had no room hung](bugs/restore-with-no-room-hangs.md)
- [A place that was rarely used took the cluster for rolled back](bugs/rarely-used-place-sees-a-roll-back.md)
- [After about 80 restores in a line, a backup could not be restored](bugs/restores-use-up-the-numbers.md)

### Memory

- [Households filled a shard node's heap, with no refusal](bugs/households-fill-shard-heap.md)
- [A node with every role died at 45M households](bugs/node-with-every-role-dies.md)
- [Open loads used up a node's memory mappings](bugs/open-loads-exhaust-mappings.md)
- [Deletions filled the heap of a replica that was catching up, or had a reader open](bugs/deletions-fill-replicas-heap.md)
- [One household in every segment let a few counts kill all three replicas](bugs/giant-row-kills-replicas.md)
- [Plans and searches over millions of segments of one size killed a gateway](bugs/tied-sizes-kill-gateway.md)
- [Idle connections took 1.1 GB of a gateway's heap](bugs/idle-connections-fill-gateway-heap.md)
- [Could the table of sizes outgrow a message?](bugs/size-table-against-the-message-cap.md)
- [A small heap ran out with few households](bugs/small-heap-on-many-cores.md)
- [Batches in one block took a load past its limit](bugs/load-limits-not-summed-in-a-block.md)
- [A leader that had heard no shard node took batches without limit](bugs/new-leader-knows-no-household-limit.md)
- [Reading lists that had been deleted filled the heap](bugs/unmerged-deletions-fill-heap.md)
- [A new leader forgot the limit of a shard node that was down](bugs/new-leader-forgets-an-absent-nodes-limit.md)
- [A backup that fitted was refused just after one that did not](bugs/restore-refused-by-the-last-ones-count.md)
- [A node with a small heap died in a restore that should have been refused](bugs/small-heap-dies-in-a-restore.md)
- [Voters that restarted forgot the limit of a shard node that was down](bugs/restarted-voters-forget-household-limits.md)
- [Replicas that were behind could fill a log node's small heap](bugs/replies-of-slices-fill-a-small-heap.md)
- [A node with a small heap died in a restore, if the others had larger ones](bugs/small-heap-dies-beside-larger-ones.md)
- [A shard node that has been down since the upgrade has no household limit](bugs/node-down-since-the-upgrade-has-no-limit.md)

### Outages and waits

- [A leader that could not be called kept office](bugs/leader-that-cannot-be-called-keeps-office.md)
- [A gateway that could call nobody stayed ready](bugs/gateway-that-can-call-nobody-stays-ready.md)
- [Silent Raft connections outlasted an outage](bugs/silent-raft-connections-outlast-an-outage.md)
- [One hung or broken disk stopped all ingest](bugs/bad-disk-stops-ingest.md)
- [A replica behind a slow link never caught up](bugs/slow-link-never-catches-up.md)
- [Restarted nodes took boot numbers for ever](bugs/restarted-nodes-take-boot-numbers-for-ever.md)
- [Cut-off hubs and relays stopped plans](bugs/cut-off-hubs-and-relays-stop-plans.md)
- [Plans kept waiting once the deputies were gone](bugs/plans-wait-without-deputies.md)
- [Blocks were reported lost with all their holders up](bugs/blocks-reported-lost-with-all-holders-up.md)
- [One failure can cost more than 3 s](bugs/one-failure-costs-over-three-seconds.md)
- [A client waited on a paused gateway, or on dead connections](bugs/client-waits-on-silent-connections.md)
- [A dead shard node whose group has nowhere to go pins the log](bugs/dead-node-with-no-successor-pins-the-log.md)
- [Two damaged copies on full disks waited for each other](bugs/two-damaged-copies-wait-for-each-other.md)
- [A purge could wait for two pin periods](bugs/purge-waits-two-pin-periods.md)
- [Small batches fill the log long before its disks](bugs/log-full-of-small-blocks.md)
- [A gateway that was cut off from the leader alone refused every batch](bugs/gateway-cut-from-the-leader-refuses-batches.md)
- [A gateway that was cut off from the leader could not learn the history or the era](bugs/new-gateway-cut-from-the-leader.md)
- [Counts waited up to 30 s with the deputies cut off](bugs/replica-polls-only-deputies.md)
- [A gateway that was behind a mended change log answered no query again](bugs/gateway-behind-a-mended-log.md)
- [The loss of one rack in three stopped ingest](bugs/one-rack-stops-ingest.md)

### Access

- [A revoked token worked for as long as it held a request open](bugs/revoked-token-holds-request-open.md)
- [A secret in the access log, an open folder, and credentials that outlived their end](bugs/secrets-and-expired-credentials.md)
- [A node's key could not be revoked](bugs/leaked-node-key-cannot-be-revoked.md)
- [A revoked token read the metrics of a node that was briefly away](bugs/revoked-token-outlives-a-short-absence.md)
- [A silent node held up a revocation for over 3 s in a large cluster](bugs/revocation-waits-longer-in-a-large-cluster.md)
- [A copy of a revocation was confirmed without the wait for a silent node](bugs/replayed-revocation-does-not-wait.md)
- [A paused leader holds up a revocation for over 3 s](bugs/revocation-waits-for-election-and-old-leader.md)
- [Behind a firewall that rejects, a revoked token reads one node's metrics](bugs/rejecting-firewall-passes-for-stopped-voters.md)

### The page

- [The page hid a cancelled run, lost a form on reload, and blamed the wrong box](bugs/page-hides-cancelled-run.md)
- [The page lost exclusions, and showed old answers as the new question's](bugs/page-loses-exclusions.md)
- [The page took a link with a large snapshot for damaged](bugs/link-refuses-large-snapshot.md)

### Operators' tools

- [`configure` could put every shard node in one rack](bugs/roles-in-one-rack.md)
- [`lost+found` in `data/shards` stopped every purge](bugs/stray-folder-stops-purges.md)
- [`/readyz` was 200 on a shard node that was far behind](bugs/ready-while-behind.md)
- [`down` succeeded and left a node running](bugs/down-leaves-node-running.md)
- [`check` passed an overwritten name log, and a damaged half-converted replica](bugs/check-passes-damage.md)
- [No node started where `/tmp` was mounted `noexec`](bugs/noexec-temporary-folder-stops-nodes.md)
- [A halted catalog raised no critical alert](bugs/halted-catalog-raises-no-critical-alert.md)
- [`configure` accepted edits that did nothing](bugs/configure-ignores-edits.md)

### The manual

- [The manual contradicted itself in eleven places](bugs/manual-contradicts-itself.md)

### Fixed or tried for 0.8.0

- [One found ID hides an erasure in the wrong encoding](bugs/one-found-id-hides-a-wrong-encoding.md)
- [An erasure in unpadded Base64 passed and missed its households](bugs/erasure-in-unpadded-base64.md)
- [A slow erasure skipped the check of encodings](bugs/slow-erasure-skips-the-encodings.md)
- [Tiers A and D passed for adds and deletions](bugs/tiers-pass-for-changes.md)
- [Two versions of a price passed for one](bugs/two-prices-pass-for-one.md)
- [One hidden day let a harmed copy replace two better ones](bugs/one-hidden-day-outvotes-two-copies.md)
- [The turns of abandoned changes made each other longer](bugs/abandoned-turns-feed-each-other.md)
- [After an accepted loss, the voters waited for the gone nodes again](bugs/accepted-loss-awaits-gone-nodes-again.md)
- [An accepted loss did not revive a catalog from before a change of voters](bugs/accepted-loss-elects-by-former-voters.md)
- [Adding a pod undid `--reissue-days`](bugs/adding-a-pod-undoes-reissue-days.md)
- [An erasure missed households behind an apostrophe](bugs/apostrophe-hides-a-household.md)
- [A backup made after a roll-back brought erased households back](bugs/backup-after-a-roll-back-lacks-erasures.md)
- [A backup to another place hid a roll-back](bugs/backup-elsewhere-hides-a-roll-back.md)
- [A backup had the case of digests from its end](bugs/backup-has-a-later-case.md)
- [A digest in Base64 counted apart from its hexadecimal form](bugs/base64-digests-count-twice.md)
- [`AWS_CA_BUNDLE` was ignored](bugs/ca-bundle-is-ignored.md)
- [`check` could not read a pod's volumes](bugs/check-cannot-run-in-a-pod.md)
- [`check` failed on a disk that was mounted read-only](bugs/check-needs-a-writable-disk.md)
- [`check` did not read `members/`](bugs/check-skips-members.md)
- [A commit ignored the fields in its body](bugs/commit-ignores-its-body.md)
- [A deletion missed a segment that a load got during its commit's turn](bugs/commit-in-its-turn-hides-a-new-segment.md)
- [A file's counter was taken for a part of its time](bugs/counter-taken-for-minutes.md)
- [A request that was cut off in its headers sometimes got 400](bugs/cut-headers-get-a-final-refusal.md)
- [A broken connection to S3 passed for an answer](bugs/cut-reply-of-s3-passes-for-an-answer.md)
- [A damaged certificate barred a new authority](bugs/damaged-certificate-bars-a-new-authority.md)
- [Under a rule of expiry, one flipped bit in each copy's change log lost the group](bugs/dated-parts-cannot-be-mended.md)
- [A plan missed a dear segment that fits only after a cheaper one](bugs/dear-segment-that-fits-after-a-runner-up.md)
- [One large segment could not be deleted from disks that had room for that](bugs/dense-segment-cannot-be-deleted.md)
- [A replica that gave way to a sounder one copied a harmed one](bugs/differing-replica-copies-a-harmed-peer.md)
- [A load's digests were judged one batch and one gateway at a time](bugs/digests-of-one-load-at-two-gateways.md)
- [A log node's drain did not end while a replica was down](bugs/drain-of-a-log-node-never-ends.md)
- [A drain with no room elsewhere waited and did not say why](bugs/drain-with-no-room-says-nothing.md)
- [On top of a bought plan, `quality_floor` is false](bugs/earlier-picks-lower-the-ceiling.md)
- [A question that holds an earlier plan's picks gets a reach up to 3.9% out](bugs/earlier-picks-sway-the-reach.md)
- [Ended rows loaded as adds](bugs/ended-rows-under-usual-names.md)
- [Ending a rule of expiry listed every name under its prefix, in every replica](bugs/ending-a-rule-lists-every-name.md)
- [Rows that had ended loaded as adds, in other words and containers](bugs/endings-in-other-words-load.md)
- [A restore undoes erasures made after the last backup](bugs/erasure-after-the-last-backup.md)
- [An erasure took its household's days from earlier snapshots](bugs/erasure-takes-days-from-pinned-snapshots.md)
- [A list that held only an error message replaced its segment](bugs/error-text-replaces-a-segment.md)
- [The page's exact count of a saved plan left out a pick](bugs/exact-count-drops-a-deleted-pick.md)
- [Pods whose certificate had expired could not be rolled](bugs/expired-pods-cannot-be-rolled.md)
- [A commit that was held up landed after its token had expired](bugs/expired-tokens-commit-lands.md)
- [More failed exports replaced their segments](bugs/failed-parts-replace-segments.md)
- [A leader whose clock ran ahead refused valid tokens](bugs/fast-leader-refuses-valid-tokens.md)
- [`scripts/faults` did not compile](bugs/fault-script-does-not-compile.md)
- [Twenty UUID segments were taken for swapped columns](bugs/few-uuid-segments-look-swapped.md)
- [A finished partition was refused while another was written](bugs/finished-partition-is-refused.md)
- [A flag of `1.0` and `0.0` loaded as adds](bugs/float-flags-load-as-adds.md)
- [An S3 folder named `data` was refused to keys for just that folder](bugs/folder-named-data-is-refused.md)
- [`forget` in a pod forgot the node, and then failed](bugs/forget-fails-in-a-pod.md)
- [A former voter blocked a rebuild](bugs/former-voter-blocks-a-rebuild.md)
- [A full live feed blocked moves and `status`](bugs/full-feed-blocks-status-and-moves.md)
- [A wrong load that filled a shard node could not be reverted](bugs/full-node-cannot-be-reverted.md)
- [A shard disk that had filled stayed full](bugs/full-shard-disk-stays-full.md)
- [Three giant households make a plan for 600 customers get 413](bugs/giants-make-a-small-plan-loop.md)
- [The guard against shrinking counted rows of erased households](bugs/guard-counts-erased-rows.md)
- [The guard against shrinking counted rows that expiry drops](bugs/guard-counts-rows-that-expire.md)
- [A commit's guard missed pairs that were saved just before it](bugs/guard-misses-pairs-just-before-a-commit.md)
- [Half of the shard nodes were emptied for lag](bugs/half-the-nodes-emptied-for-lag.md)
- [With half of four voters dead, gateways did not refuse at once](bugs/half-the-voters-is-no-quorum.md)
- [The harness did not notice that a fault had upgraded a gateway](bugs/harness-misses-an-early-upgrade.md)
- [Healing let one harmed copy replace two sound ones, and `status` did not wait for it](bugs/healing-drops-sound-pairs.md)
- [Healing took another segment's revert for evidence, and hidden days for none](bugs/healing-misreads-its-evidence.md)
- [On slow shards, one token's batch timed out behind all of another's](bugs/held-batches-ignore-tokens.md)
- [A hidden family leaves default plans at 91.5% of greedy](bugs/hidden-family-gets-under-95.md)
- [One node's hung disk hung a restore](bugs/hung-disk-hangs-a-restore.md)
- [A paused shard node held up `reach upgrade`](bugs/hung-peer-holds-up-the-upgrade.md)
- [IDs above a header were skipped as its title](bugs/ids-above-a-header-skipped.md)
- [A valid plan got 400, since include was checked without exclude.words](bugs/include-checked-without-exclude-words.md)
- [Three exports that showed they were incomplete replaced a segment](bugs/incomplete-exports-replace-segments.md)
- [`init` waited for a forgotten voter, and not for a missing one](bugs/init-waits-for-the-wrong-voters.md)
- [A voter that was still joining counted in the vote on the date](bugs/joining-voter-counts-for-the-date.md)
- [The Kafka consumer never committed a backfill, and stopped at empty households](bugs/kafka-backfill-never-commits.md)
- [A Kafka broker on an old disk made the consumer undo removals](bugs/kafka-broker-on-an-old-disk.md)
- [The Kafka consumer stopped with advice that it could not follow, or with none](bugs/kafka-consumer-gives-no-remedy.md)
- [A Kafka consumer replayed a mirror, or a topic whose offsets and folder were lost](bugs/kafka-consumer-replays-a-mirror.md)
- [The Kafka consumer stopped for a second Kafka, and for an aborted change](bugs/kafka-consumer-stops-for-nothing.md)
- [The Kafka consumer skipped messages after its topic was made again](bugs/kafka-offsets-outlive-their-messages.md)
- [The kept orders of the names took disk that the names needed](bugs/kept-orders-fill-a-disk.md)
- [Keys with figures ran voters out of memory](bugs/keys-with-figures-fill-a-voter.md)
- [A commit, revert or deletion that needed more disk than was free stopped the replicas](bugs/large-change-fills-shard-disks.md)
- [`forget` took the last gateway](bugs/last-gateway-is-forgotten.md)
- [One late Raft packet made the leader forget added voters](bugs/late-raft-notice-takes-voters-back.md)
- [On millions of small like segments, 80 planners wait over 30 s](bugs/like-segments-outlast-the-30-seconds.md)
- [A shared link was refused to a team that covered its pool](bugs/link-names-ids-outside-its-pool.md)
- [Lists of segments were read as raw lines](bugs/lists-of-segments-read-raw.md)
- [A stream whose header came early lost its guards](bugs/lone-header-of-a-stream.md)
- [One legal plan ended a gateway with a heap of 384 MiB](bugs/long-answer-fills-the-heap.md)
- [The case of stored IDs changed with no `--force`](bugs/look-alike-ids-change-case-unforced.md)
- [A group was lost when every copy's tables had lost a checksum or erasures](bugs/lost-checksum-loses-a-group.md)
- [Under lowest billing, plans took a segment's cost as fixed](bugs/lowest-billing-takes-costs-as-fixed.md)
- [Pages of the manual left out each other's exceptions](bugs/manual-omits-its-exceptions.md)
- [A node with 70 replicas and a small heap died during a load](bugs/many-replicas-fill-a-small-heap.md)
- [2,000 rollouts ended a pin early](bugs/many-rollouts-end-a-pin.md)
- [A mended replica lost the days that it had borrowed](bugs/mended-days-are-lost-at-a-purge.md)
- [Some input is misread with no sign of it](bugs/misreadings-with-no-sign.md)
- [Four more incomplete exports replaced their segments](bugs/more-incomplete-exports-replace-segments.md)
- [A move whose target could not copy was never cancelled](bugs/move-that-cannot-copy-pins-the-log.md)
- [A move to a third lagging node stuck](bugs/move-to-a-third-lagging-node-sticks.md)
- [`describe` kept the quotes of a name that followed a space](bugs/name-keeps-its-quotes.md)
- [A plan with a budget missed the one worth that spends it well](bugs/narrow-range-of-worths.md)
- [A node that was cut off from the leader was given a vote](bugs/node-that-the-leader-misses-gets-a-vote.md)
- [Under lowest billing, plans left out segments that pay for themselves](bugs/self-paying-segments-are-left-out.md)
- [A family among 220,000 like segments left plans at 90% to 95%](bugs/family-in-a-vast-crowd.md)
- [A new case of digests let erased households back in](bugs/new-case-undoes-an-erasure.md)
- [A prefix's commit and a revert missed a segment that was first named just before them](bugs/new-segment-escapes-a-prefix.md)
- [A sound node was blamed because its sources were down](bugs/node-blamed-for-absent-sources.md)
- [Three nodes did not answer for 90 s after a voter's replacement](bugs/nodes-silent-after-a-voters-replacement.md)
- [Offsets from UTC in files' names were ignored](bugs/offsets-in-file-names-ignored.md)
- [An old backup under an absent mount turned the guard off](bugs/old-backup-passes-for-an-absent-mount.md)
- [A copy of a voter's folder gave the secrets of issued tokens](bugs/old-folder-gives-token-secrets.md)
- [One team could use all the feeds](bugs/one-team-uses-all-feeds.md)
- [One token's large requests got other tokens' small ones refused](bugs/one-token-takes-a-class-of-memory.md)
- [A test of an outage failed by chance](bugs/outage-test-matches-a-new-message.md)
- [Overlapping bands make a race take a round for each pick](bugs/overlapping-bands-take-a-round-a-pick.md)
- [A test of an oversized body failed by chance](bugs/oversized-body-test-races-a-timeout.md)
- [Parts that could not be unpacked were skipped, and notes loaded](bugs/packed-parts-skipped.md)
- [The page planned a budget of 400,50 as 40,050](bugs/page-drops-a-decimal-comma.md)
- [A shared link gave other picks under another token](bugs/page-link-depends-on-the-token.md)
- [The page failed on some saved plans, and gave wrong reasons](bugs/page-misreports-saved-plans.md)
- [Words and a prefix in "Never pick" undid each other](bugs/page-words-undo-an-excluded-prefix.md)
- [Parquet's removals loaded as adds](bugs/parquet-skips-guards-of-text.md)
- [A partition lost in silence to a rival column](bugs/partition-loses-to-a-column.md)
- [One paused node made bulk batches wait over 3 s longer](bugs/paused-node-holds-bulk-batches.md)
- [In a pool of over 200,000 segments, a plan stops at 29 picks of 600](bugs/plan-stops-short-on-sampled-rows.md)
- [After every node was killed, plans waited over 30 s for the names](bugs/plans-wait-for-names-after-an-outage.md)
- [A log node's poll stayed at a paused leader](bugs/poll-stays-at-a-paused-leader.md)
- [A priced plan bought dear copies that added nobody](bugs/priced-plan-buys-dear-copies.md)
- [A plan with a budget missed a family among more rivals than it could hold](bugs/priced-ties-among-too-many-rivals.md)
- [A plan whose money ended just before its slots was not guarded against ties](bugs/priced-ties-with-spare-slots.md)
- [A proved plan with a budget had a floor of 0.02](bugs/proved-budget-plan-has-a-low-floor.md)
- [Purged households' pairs came back into a place](bugs/purged-pairs-return-through-a-restore.md)
- [The Python example died on a reply that was cut short](bugs/python-example-dies-on-a-cut-reply.md)
- [Rate cards were misread or refused](bugs/rate-cards-misread.md)
- [Nodes that could not serve were called ready](bugs/ready-but-unable-to-serve.md)
- [Parquet and JSON still loaded rows that text refuses](bugs/records-skip-more-checks-of-text.md)
- [A refusal of one copy of a batch passed for the verdict on all](bugs/refusal-of-one-copy-speaks-for-all.md)
- [Adds stopped with no alert, and a failed restore was called healthy](bugs/refused-adds-raise-no-alert.md)
- [A name or price was lost when two files of details came from two copies](bugs/repeated-detail-lost-in-a-mend.md)
- [An erasure in the wrong form found everyone when it was repeated](bugs/repeated-erasure-finds-everyone.md)
- [Replicas that 0.7.0 had left different stayed so, and gateways kept wrong sizes](bugs/replicas-that-0.7.0-left-different.md)
- [A restarted Kafka consumer skipped messages after a broker lost its log's end](bugs/restarted-kafka-consumer-misses-a-lost-end.md)
- [A node that kept restarting silenced `ReachQuorumLost`](bugs/restarts-silence-the-quorum-alert.md)
- [A dead voter could not be replaced during a restore](bugs/restore-bars-a-change-of-voters.md)
- [A restore or a revert dropped the days that a revert on 0.7.0 had hidden](bugs/restore-drops-hidden-days.md)
- [After a revert under a rule of expiry, pairs lost their days and replicas came to differ](bugs/reverted-pairs-lose-their-days.md)
- [A gateway that died in a long revert's turn held all adds](bugs/reverts-turn-outlasts-its-gateway.md)
- [A revoked token's waiting requests were still carried out](bugs/revoked-tokens-requests-go-on.md)
- [Printed objects, types, subtotals and null marks were saved](bugs/rows-that-are-no-pairs.md)
- [A load from S3 gave up at one broken connection, and outwaited an outage many times](bugs/s3-load-gives-up-too-soon-or-too-late.md)
- [A pick that fitted was ruled out by its sampled cost](bugs/sampled-cost-rules-out-a-pick.md)
- [A screen under old bars settled a plan with a budget](bugs/screen-under-old-bars-settles-a-plan.md)
- [An erasure missed the two households where lists were joined](bugs/seam-of-joined-lists.md)
- [A setting barred a restore, and a restore forgot the pin period](bugs/settings-and-restores.md)
- [Files of segments and rate cards were still misread](bugs/sheets-of-segments-misread.md)
- [SIGTERM dropped a request whose headers were arriving](bugs/sigterm-drops-a-begun-request.md)
- [During an upgrade, a live pin got 410 while its gateway was paused](bugs/silent-gateway-makes-a-pin-gone.md)
- [Five voters on images of their machines lost batches while the sixth node was away](bugs/six-nodes-lose-a-batch-on-images.md)
- [On a slow link, nearly all batches of issued tokens were refused](bugs/slow-link-stops-issued-tokens-batches.md)
- [A restore that was run again opened with expired pairs](bugs/slower-restore-adds-swept-pairs.md)
- [A full disk held back an erasure of one household](bugs/small-erasure-is-held-back.md)
- [A heap that was too small for a node's replicas crashed it at every start](bugs/small-heap-crashes-at-every-start.md)
- [Sound exports were refused, with advice that did harm](bugs/sound-exports-refused.md)
- [One team's refused removals stalled every team's feed](bugs/stale-fence-stalls-every-team.md)
- [During an upgrade, a live pin got 410 while its gateway was starting](bugs/starting-gateway-makes-a-pin-gone.md)
- [`status` failed while the founding token was replaced](bugs/status-fails-while-the-founding-token-is-replaced.md)
- [An interrupted revert left its load open, and its repeat started over](bugs/stopped-revert-leaves-its-load-open.md)
- [A stray copy of the level's file stopped a node](bugs/stray-level-file-stops-a-node.md)
- [Suspected hangs that did not show](bugs/suspected-hangs-were-tried.md)
- [Suspected losses and crashes that did not show](bugs/suspected-losses-were-tried.md)
- [A team's commit replaced a segment outside its prefixes](bugs/team-commits-a-foreign-segment.md)
- [With a team's token, delete said "Deleted" when nothing matched](bugs/teams-delete-claims-success.md)
- [A team's unmatched listed a prefix that its picks came from](bugs/teams-unmatched-names-a-matching-prefix.md)
- [A batch that had timed out failed the others of its block](bugs/timed-out-batch-fails-its-block.md)
- [A change that timed out gave back its room on the disks](bugs/timed-out-change-gives-its-room-back.md)
- [A token could hold up its own revocation](bugs/token-delays-its-revocation.md)
- [Two Kafka consumers reordered a pair that came from two partitions](bugs/two-kafka-consumers-reorder-a-pair.md)
- [Two faults that can each be mended lose a group together](bugs/two-mendable-faults-lose-a-group.md)
- [Two nearly full disks stopped all adds, though other nodes had room](bugs/two-nearly-full-disks-stop-all-adds.md)
- [`load --op-column` reordered a pair whose UUID came in two cases](bugs/two-spellings-race-in-two-lanes.md)
- [Two values in one cell loaded as one ID](bugs/two-values-in-one-cell.md)
- [A group was lost when every copy had damage in its index, its tables or an open load](bugs/unshared-files-lose-a-group.md)
- [`up --nodes` did not replace the role of a forgotten node](bugs/up-counts-forgotten-nodes.md)
- [A verbatim feed in another case counted twice](bugs/verbatim-digests-count-twice.md)
- [A node that could not write `members/` took a vote, and never started again](bugs/vote-for-a-node-that-cannot-keep-it.md)
- [Rules that waited for room went on five minutes apart](bugs/waiting-rules-share-a-timer.md)
- [A wide Parquet file was fetched from S3 once for each column of text](bugs/wide-parquet-is-fetched-for-each-column.md)

### Fixed or found for 0.9.0

- [Two harmed copies replaced the sound one, and nothing said so](bugs/a-sound-copy-loses-in-silence.md)
- [A database's backslash escapes became part of the IDs](bugs/backslash-escapes-become-part-of-ids.md)
- [A budget's plan that reached 72% of its target had a floor of 39%](bugs/budget-floor-ignores-the-target.md)
- [The commands for loading said too little, or the wrong thing](bugs/commands-say-too-little.md)
- [The loss of one failure domain took an acknowledged batch](bugs/copies-in-one-domain.md)
- [On Kubernetes, all three copies could be in one zone](bugs/copies-in-one-zone.md)
- [Clocks that jumped ahead expired pairs for good](bugs/fast-clocks-expire-pairs.md)
- [A segment whose due pairs did not fit the disks never expired](bugs/giant-segment-never-expires.md)
- [The Kafka consumer skipped a whole topic that it could not read](bugs/kafka-consumer-skips-what-it-cannot-read.md)
- [Among small like segments, a plan with a target got 86% of greedy](bugs/lucky-picks-rule-out-larger-segments.md)
- [Ordinary columns stopped a load](bugs/ordinary-columns-stop-a-load.md)
- [The page misled about saved plans and estimates](bugs/page-misleads-about-saved-plans-and-estimates.md)
- [A load from S3 gave up on a wrong clock, and waited on a bad certificate](bugs/s3-repeats-the-wrong-failures.md)
- [Three ways in which a token gave more than it should](bugs/tokens-outlive-and-leak.md)
- [Words missed a name with decomposed accents](bugs/words-miss-decomposed-accents.md)
- [A place whose listing failed partway stopped gateways](bugs/failed-listing-stops-a-gateway.md)
- [A first backup went to the local disk under an absent mount](bugs/first-backup-under-an-absent-mount.md)
- [Nodes that were starting overstated their disks' room](bugs/starting-nodes-overstate-room.md)
- [Picks of three or four households get 90% to 93% of greedy](bugs/rivals-that-lead-by-one-household.md)
- [A plan of two to five picks on top of an earlier one could get 88% of greedy](bugs/small-follow-up-plans-miss-a-pick.md)
- [Copies of a backlog starve gateways](bugs/copies-of-a-backlog-starve-gateways.md)
- [One large batch jammed slow links for good](bugs/one-batch-jams-slow-links.md)
- [A node that began to trickle held a call for half a minute](bugs/a-trickling-node-holds-a-call.md)
- [A gateway of 0.8.0 gave the newest snapshot for any time](bugs/an-old-gateway-ignores-a-time.md)
- [A column of commit versions refused good loads, or held their rows](bugs/commit-versions-refuse-or-hold-rows.md)
- [The dual bound took copies for a crowd](bugs/dual-bound-takes-copies-for-a-crowd.md)
- [A full log could not be spooled](bugs/full-log-cannot-be-spooled.md)
- [Prefixes hid erasures from the history](bugs/prefixes-hid-erasures-from-the-history.md)
- [The cluster's own settings had no entry](bugs/the-clusters-own-settings-had-no-entry.md)
- [Copies of a crowd's plans are refused](bugs/copies-of-a-crowd-are-refused.md)
- [The history dropped a prefix of sixteen bytes](bugs/history-drops-a-prefix-of-sixteen-bytes.md)
- [Priced plans among many tied rivals solved for up to 49 s](bugs/priced-ties-took-49-seconds.md)
- [After a regrouping, a repeated opening of a load got another answer](bugs/regrouping-changes-a-replayed-opening.md)
- [Beaten plans among short rows waited 20 to 34 s](bugs/short-rows-are-raced-dearly.md)
- [Changes of tokens held up spools](bugs/tokens-hold-up-spools.md)
- [A change on its way during the upgrade was mislabelled in the history](bugs/upgrade-mislabels-a-change.md)
- [Hubs left most sketches unmerged](bugs/hubs-left-most-sketches-unmerged.md)
- [A budget that barred nothing skipped the guard against ties](bugs/loose-budgets-skipped-the-guard.md)
- [A regrouping filled a heap, and stopped ingest](bugs/regrouping-fills-a-heap.md)
- [Two of three voters could miss a node that was added](bugs/two-voters-miss-an-added-node.md)
- [The benchmark pinned a number that was never used](bugs/benchmark-pinned-a-number-never-used.md)
- [A drain removed the way out of a notice](bugs/a-drain-removed-the-way-out-of-a-notice.md)
- [The alerts for a dead cluster cleared after a day](bugs/alerts-clear-after-a-day.md)
- [A backup could name a snapshot that was not marked](bugs/backup-of-an-unmarked-snapshot.md)
- [`configure` reset the pods' JVM options](bugs/configure-resets-the-pods-options.md)
- [A pod whose line was corrected started under its old name](bugs/corrected-pod-starts-as-its-typo.md)
- [The demo told its user to run `init`, or to restore the voters' disks](bugs/demo-asks-for-init.md)
- [`drain` crashed if its node was forgotten meanwhile](bugs/drain-crashes-if-its-node-is-forgotten.md)
- [Tables were never mended if a segment had gained pairs and lost them since they were saved](bugs/emptied-segment-stops-the-mend-of-tables.md)
- [Tables whose erasures were overwritten alike in every copy were not mended](bugs/erasures-overwritten-alike-lose-a-group.md)
- [Evening out could leave a node nearly full](bugs/evening-out-fills-a-disk.md)
- [If every voter missed some node, the leader's counted as dead](bugs/every-voter-misses-a-node.md)
- [Some tables could never be mended once their checksum was lost](bugs/false-bucket-hides-real-ones.md)
- [A fast leader refused valid tokens just after `upgrade`](bugs/fast-leader-refuses-tokens-at-the-upgrade.md)
- [A flag that was split over parts was ignored](bugs/flag-split-over-parts-is-ignored.md)
- [`forget` took the last gateway that ran](bugs/forget-takes-the-last-running-gateway.md)
- [Four small faults in messages](bugs/four-misleading-messages.md)
- [Four files were misread without a word](bugs/four-quiet-misreadings.md)
- [A gateway that restarted beside a dead shard node stayed `catching up`](bugs/gateway-catching-up-beside-a-dead-node.md)
- [Two copies stayed different for as long as the third holder was down](bugs/healing-waits-for-a-dead-holder.md)
- [`status` was healthy while a pinned exact count still changed](bugs/healthy-before-healing-ends.md)
- [Two copies that hid many days, and had lost a few, replaced the sound one](bugs/hidden-days-and-a-few-lost-outvote-a-sound-copy.md)
- [Included households made rivals look too dear](bugs/included-households-made-rivals-look-dear.md)
- [One large segment stopped its rule's expiry for good](bugs/large-segment-stops-expiry.md)
- [A line whose node never joined could not be taken back](bugs/line-that-never-joined-cannot-be-taken-back.md)
- [A group was lost when every copy had lost its index](bugs/lost-index-loses-a-group.md)
- [Voters that were added after an accepted loss waited for the gone nodes](bugs/new-voters-await-gone-nodes.md)
- [Before `reach upgrade`, damage to every copy's index lost the group](bugs/no-spare-index-before-the-upgrade.md)
- [Priced lists lacked what the yardstick's lowest worth picks](bugs/priced-lists-lacked-the-lowest-worth.md)
- [A budget that buys a few large tied picks got 90% of its yardstick](bugs/priced-ties-among-a-few-large-picks.md)
- [A pursuit did not start, or gave up at once, far under its limit](bugs/pursuit-skips-or-quits-under-its-limit.md)
- [A rate card saved prices that had ended](bugs/rate-card-saves-ended-prices.md)
- [A gateway was ready while it counted its sizes afresh](bugs/ready-while-counting-sizes-afresh.md)
- [A test of reverts raced the pin period](bugs/refresh-test-races-the-pin-period.md)
- [Refused batches held erasures back](bugs/refused-batches-hold-erasures-back.md)
- [A revert that was refused for room kept its load](bugs/refused-revert-keeps-its-load.md)
- [Removals and erasures filled the shards' disks for good](bugs/removals-and-erasures-fill-shard-disks.md)
- [A restore filled the disks with changes that nobody could pin](bugs/restore-keeps-changes-for-pins.md)
- [A restore replaced `--pin-seconds 3600`](bugs/restore-replaces-a-chosen-hour.md)
- [A restore waited for ever on a sweep that had no room](bugs/restore-waits-for-a-sweep-without-room.md)
- [A list could not name a deleted child segment](bugs/retired-child-segment-is-refused.md)
- [Rows that all lacked consent loaded as adds](bugs/rows-that-all-lack-consent-load.md)
- [During an upgrade, a second backup of a snapshot looked like a roll-back](bugs/second-backup-of-a-snapshot-shows-a-roll-back.md)
- [Expiry was not judged against the shards' disks](bugs/sweeps-fill-shard-disks.md)
- [A group was lost when every copy had damage in both its tables and an old load](bugs/tables-and-loads-wait-for-each-other.md)
- [Too few log nodes stopped all batches, with no critical alert](bugs/too-few-log-nodes-raise-no-adds-alert.md)
- [A second copy of a folder ran on once three founders were gone](bugs/twin-runs-once-three-founders-are-gone.md)
- [`undrain` of a mistyped name ran for 30 s, and blamed the gateways](bugs/undrain-of-an-unknown-name-hangs.md)
- [An S3 session token with a line break was printed in an error](bugs/wrapped-session-token-is-printed.md)
- [Queries got wrong sizes while copies were healed](bugs/wrong-sizes-while-groups-heal.md)

### Fixed or found for 0.10.0

- [A new backup did not mend damaged files of erasures](bugs/a-backup-does-not-mend-damaged-erasures.md)
- [A changed grant applied a retry twice, ended streams and locked loads](bugs/a-changed-grant-repeats-a-retry.md)
- [A deletion with only its key removed nothing](bugs/a-deletion-with-only-its-key-removes-nothing.md)
- [A forced form let erased households back](bugs/a-forced-form-lets-erased-households-back.md)
- [A revocation that outlived its key was told that nothing had happened](bugs/a-forgotten-revocation-gets-404.md)
- [A replacement hid what it had emptied](bugs/a-replacement-hid-what-it-emptied.md)
- [A restore missed erasures that were confirmed as saved](bugs/a-restore-misses-saved-erasures.md)
- [A rolling restart lost the S3 keys](bugs/a-roll-loses-the-s3-keys.md)
- [A saved question changed when it was asked again](bugs/a-saved-question-changed.md)
- [A spool competed for a slow link](bugs/a-spool-competes-for-a-slow-link.md)
- [A subject in two groups barred other teams, and `sign-on --off` failed though it worked](bugs/a-subject-in-two-groups-bars-other-teams.md)
- [A time named the wrong snapshot, and the history lacked the one before a load](bugs/a-time-names-the-wrong-snapshot.md)
- [Accepting a loss after a regrouping deleted every replica](bugs/accepted-loss-deletes-regrouped-replicas.md)
- [An assumed form counted digests twice](bugs/an-assumed-form-counts-digests-twice.md)
- [A node replaced another cluster's files](bugs/another-clusters-folder-is-replaced.md)
- [Bounds trusted a list that lacked the rivals](bugs/bounds-trust-a-list-that-lacks-the-rivals.md)
- [IDs that a tool had changed counted twice, and were not erased](bugs/changed-ids-counted-twice-and-were-not-erased.md)
- [A stream with a day column died on its third day](bugs/dated-stream-dies-on-its-third-day.md)
- [A Delta commit that respelled its digests emptied their segments](bugs/delta-commit-loses-respelled-pairs.md)
- [A stream held a Delta update until the next commit](bugs/delta-stream-holds-an-update.md)
- [Delta's feed without versions kept a pair that the table lacked](bugs/delta-without-versions-keeps-a-pair.md)
- [`describe` saved a database's escapes beside a size](bugs/describe-saves-escapes-beside-a-size.md)
- [Feeds ended with their first JWT](bugs/feeds-end-with-their-jwt.md)
- [Founding a cluster of mixed releases blamed the voters](bugs/founding-mixed-releases-blames-the-voters.md)
- [A gateway waited six hours for groups that were dropped](bugs/gateway-waits-for-dropped-groups.md)
- [Goals asked for picks that could not help](bugs/goals-asked-for-picks-that-could-not-help.md)
- [Goals said what was not so](bugs/goals-said-what-was-not-so.md)
- [Voters on images lost batches while the nodes that knew were away](bugs/images-beside-nodes-that-are-away.md)
- [The Kafka example reordered a household's changes in two forms](bugs/kafka-consumer-reorders-two-forms.md)
- [Kafka consumers restarted each other under an incremental protocol](bugs/kafka-consumers-restart-each-other.md)
- [Bad Kafka messages were committed with no dead letter](bugs/kafka-dead-letters-lack-messages.md)
- [The Kafka example replayed messages when only its offsets went back](bugs/kafka-replays-when-offsets-go-back.md)
- [The Kafka example skipped messages after a lost tail that was aborted](bugs/kafka-skips-after-an-aborted-tail.md)
- [Half of all large Delta overwrites were refused](bugs/large-delta-commits-are-refused.md)
- [A few late rows made a load hundreds of times slower](bugs/late-rows-take-a-batch-for-every-few.md)
- [Narrowed rules let changed IDs through again](bugs/narrowed-rules-let-changed-ids-through.md)
- [Old groups kept the new ones out of the heap](bugs/old-groups-keep-new-ones-out-of-the-heap.md)
- [One-core shard nodes fell silent as they turned to vector loops](bugs/one-core-nodes-fall-silent.md)
- [One odd key kept an issuer's withdrawn key in force](bugs/one-odd-key-freezes-the-issuers-keys.md)
- [Ordinary times were refused as days](bugs/ordinary-times-are-refused-as-days.md)
- [Paging the history skipped batches](bugs/paging-skips-growing-batches.md)
- [The places of erasures had no owner](bugs/places-had-no-owner.md)
- [Plans fell between two thresholds](bugs/plans-fall-between-two-thresholds.md)
- [Plans with a budget skipped the yardstick's best run](bugs/priced-plans-skipped-runs.md)
- [Plans with a budget gave up runs that they could afford](bugs/priced-sprints-always-doubled.md)
- [Every reader of a regrouped cluster had each block cut again](bugs/regrouped-blocks-are-cut-for-every-reader.md)
- [A regrouping filled the shard disks, or went on with a full log](bugs/regrouping-fills-disks.md)
- [A repeated deletion took the decoded segment](bugs/repeated-deletion-takes-the-decoded-segment.md)
- [Three voters stopped if one restarted during a replacement, or just after a change of members](bugs/restart-during-a-voters-replacement.md)
- [The roll skipped drained gateways, which then answered 400](bugs/roll-skips-drained-gateways.md)
- [Rotated logs were applied newest first](bugs/rotated-logs-are-applied-newest-first.md)
- [A plan that was saved as a segment was miscounted, and misled later plans](bugs/saved-plans-are-miscounted.md)
- [Three settings changed what was converted, unasked](bugs/settings-change-forms-unasked.md)
- [Signing in again changed the page's question](bugs/signing-in-again-changed-the-question.md)
- [A regrouping to many groups ran shard nodes out of heap](bugs/sizes-of-many-replicas-fill-a-heap.md)
- [A split refresh spared a segment that was named after it began](bugs/split-refresh-spares-a-newer-segment.md)
- [`status` and the alerts were silent while changes were refused](bugs/status-is-silent-while-changes-are-refused.md)
- [`status` named another team's rule of expiry](bugs/status-names-another-teams-rule.md)
- [A load below the limit of households killed shard nodes](bugs/tables-waste-the-collectors-regions.md)
- [The cache clashed with other options of the JVM](bugs/the-cache-and-other-options.md)
- [The documents disagreed, and a cut dropped steps that still held](bugs/the-documents-disagree.md)
- [The rules for changed IDs missed some, and refused sound ones](bugs/the-rules-for-changed-ids-missed-and-overreached.md)
- [With two of four nodes gone, plans stopped and no command got the data out](bugs/two-of-four-leave-no-way-out.md)
- [A few valid requests at once killed nodes](bugs/valid-requests-fill-heaps.md)
- [Verbatim batches and erasures escaped a change of case](bugs/verbatim-ids-escape-the-case.md)
