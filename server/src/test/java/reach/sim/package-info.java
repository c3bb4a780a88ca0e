/// A seeded simulation of the real manifest, log, shard, stream and control code.
///
/// The clock, threads, network, disks, Raft group and store are stand-ins. One thread runs at a
/// time and all chance comes from one seed, so a run repeats exactly.
///
/// The promises are the classes in `Invariants`. These properties ask for longer runs:
///
/// - `-Dsim.skipping.seeds=300` runs `SimulationTest` with eras.
/// - `-Dsim.regrouping.seeds=300` runs `RegroupingTest`, with real pairs, while the groups change.
/// - `-Drecovery.sizes=5,3,1` (voters, terms, restarts) and `-Drecovery.old=5,4,2` (voters, terms,
///   old disks) let `RecoveryRulesTest` explore more. The second takes about 20 minutes and 4 GB of
///   heap. `-Drecovery.runs=50000` plays more random changes of voters.
@NullMarked
package reach.sim;

import org.jspecify.annotations.NullMarked;
