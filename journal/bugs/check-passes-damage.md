# `check` passed an overwritten name log, and a damaged half-converted replica

**Found by** an independent test of the operator's tools.

**How it showed.** `Found no damage.` for a name log whose every byte was overwritten. The same for a flipped bit in a conversion's new store, after which the node gave up the replica, though its old files were whole.

**Cause.** Both parts may be left unfinished by a crash, so neither was read: names past the checkpoint, and the new store before the first round has ended. The conversion took damage in its new store for damage of the replica.

**Fix.** `check` reads both. Past the checkpoint it accepts only what a crash can leave: a cut, or a sector of zeros. A conversion that meets damage in its first round verifies the old files, and if they are sound it starts over, once.

**What remains by design.** A flipped bit that makes a late name entry's length pass the end of the file looks like a cut. A start drops those entries anyway, and replays them.

**Cost.** None.

**Tests.** `VoterDiskTest.namesPastTheCheckpointMayBeTornButNotChanged`, and `ConversionTest.damageToTheNewStoreInTheFirstRoundIsFoundAndCostsOnlyThatRound`.
