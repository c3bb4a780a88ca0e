# One team's refused removals stalled every team's feed

**Found by** an independent test of teams' tokens.

**How it showed.** A team's program read the mark only once, and repeated its refused removal every second. Each batch of another team then waited 16 s.

**Causes.** Every overtaken attempt got a new turn, as long as its own `overtaken` asked for. And there was one turn for the cluster, which held back every opposite change.

**Fix.** From format level 8, the catalog remembers the marks whose turns went unused, and gives them no other. Each team's token also has its own barriers and turn, which meet only those of tokens that can change the same segments.

**Options that lost.**

- Letting other teams pass a turn, with one set of barriers. They would go on overtaking the removal, and starve it.
- No turn for any mark from before the last turn. A slow sender's mark always is, while quick senders keep taking turns.

**What remains.** The catalog does not read batches, so a token without prefixes still waits for a team's turn. Until `reach upgrade`, voters must judge as 0.7.0 does.

**Cost.** An optional part of the manifest's checkpoint, of about 200 bytes for each team that has made a change, and more while it has unused turns.

**Test.** `TeamTurnsTest`.
