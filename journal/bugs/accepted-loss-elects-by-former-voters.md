# An accepted loss did not revive a catalog from before a change of voters

**Found by** an independent test of changes of voters.

**How it showed.** Two of three voters were replaced, and the three present ones went back to copies from before that. With `accept-loss` on each, no leader was ever elected.

**Cause.** Nodes run a voter by the newest stored set, but Raft elects by the log's, most of which were idle. Only a leader could have put the set back.

**Fix.** A voter that accepts a loss and has the newest log makes Raft go by the present set. All of that set have shown their logs by then. The first leader gives the manifest the same voters, by `SeatVoters`, before it begins the new history.

**Option that lost.** Waking the former voters. They were most likely replaced because they are dead.

**Cost.** A new command, so it works from format level 8.

**Test.** `FormerVotersIT`.
