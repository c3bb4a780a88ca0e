# One late Raft packet made the leader forget added voters

**Found by** an independent test of changes of voters.

**How it showed.** A leader was cut off while a follower fetched a checkpoint, and its last notice stayed in a TCP buffer. The catalog grew from three voters to five, and that follower took the lead. Then the notice arrived. Two of the five went on committing, one snapshot number named two batches, and an acknowledged batch was lost.

**Cause.** Ratis 3.3.1 takes the configuration in a notice, and drops every later one, whatever it answers. `ConfigurationGuard` could see that, but was asked only while no leader was known.

Each of Ratis's three handlers was then read for what it changes:

| message | what it changed | shown by |
|---|---|---|
| A notice of an earlier term | The voters, also a leader's. | the find |
| A late notice of the same term | A follower's voters. | `aLateNoticeOfTheSameTerm…` |
| The same | It began a fetch that only another notice ends, and the follower took no entry until then. | `aFetchThatALateNoticeBegan…` |
| A notice for another voter | All that one for this voter does. | `aNoticeForAnotherVoter…` |
| Repeated entries that are not yet committed | It dropped the voters of all later entries, which stayed in the log. | `aRepeatedEntry…` |
| Refused entries, or a refused request for a vote | Only the term and the leader, as in Raft. | |

**Fix.** No notice reaches Ratis with its sender's voters. Once a checkpoint is installed, Ratis is given that checkpoint's own, at its index. Entries that are held already are put to it as a heartbeat. Any request of the leader ends a finished fetch. As a last guard, a leader checks its voters before each commit and read.

**Option that lost.** Dropping notices whose term or configuration is older than the follower's. The check is outside Ratis's lock, and a follower's uncommitted configuration may rightly have a higher index than a new leader's. It would also have kept the older fault, in which a follower took the leader's newest voters and dropped them at its next entry.

**Cost.** One comparison of the voters for each entry and read. No format changes, so each voter is safe once it runs this build.

**Tests.** `LateMessageTest`, and `VoterChangeTest.aVoterThatMissedAChangeGoesByTheVotersOfTheCheckpointThatItFetches`.
