/// One voter of the catalog. [reach.catalog.voter.Voter] answers clients and other voters, and
/// [reach.catalog.voter.Supervisor] takes it through its states.
///
/// - A command is logged only if this build can read it.
/// - A fault of the disk or of Ratis restarts the voter within its process. A broken invariant
///   stops the node.
///
/// The voter is safe to share between threads. One supervisor thread starts, recovers, checkpoints
/// and restarts Ratis.
///
/// ## A voter's states
///
/// | state | the voter | `/readyz` |
/// |---|---|---|
/// | checking | Reads and repairs its files, and needs 16 MiB free. It returns here after an I/O error. | 503 |
/// | recovering | Polls the other voters until enough answer. It neither votes nor acknowledges. | 503 |
/// | beginning an era | Checks for old disks. It skips this if most voters have kept running. | 503 |
/// | catching up | Takes part in Raft, until it has applied the newest entry that the poll showed. | 503 |
/// | serving | Follows or leads. | 200 while it knows a leader |
/// | halted | Has found that the catalog lacks commits. It refuses every request until a voter with those commits answers, or an operator accepts the loss. | 409 |
/// | astray | Has found that its own disk does not go with the others. It stays out until that disk is emptied or replaced. | 409 |
///
/// A voter that is halted or astray deletes nothing. One that cannot read a committed command,
/// because it runs an older build, exits with 70 rather than skip it.
///
/// The answers give the voter its *recovery bounds*. It refuses leaders of earlier terms, votes
/// only in later terms, and supports only candidates whose logs reach the newest entry that it
/// heard of. Keeping to these has the same effect as remembering. If a voter did not answer, the
/// rest first move to a new term, which costs one election.
///
/// ## Changing voters
///
/// The manifest holds a versioned set of voters. The leader carries out a change one voter at a
/// time, so a replacement adds and then removes. For each step:
///
/// 1. The set that names the step is committed and marked.
/// 2. The leader waits until that set is on the disks of a quorum of log nodes, most voters from
///    before the step, and most from after it.
/// 3. Ratis brings a new voter up to date, and commits the new configuration. A leader that is to
///    leave steps down first.
/// 4. The next set is committed. A node that has lost its vote deletes `data/catalog`.
///
/// An old disk has an old set too. So a restarted voter polls the newest set that any answer names,
/// and during a step it needs enough answers both from the voters before it and from those after.
/// The leader repeats the set to every node, so one with an empty disk finds the catalog even when
/// no founder is left.
///
/// Raft's voters come only from a voter's own log and checkpoint, so no late or repeated message
/// takes it back to earlier ones. A leader that goes by any others neither commits nor answers a
/// read, and starts over.
@NullMarked
package reach.catalog.voter;

import org.jspecify.annotations.NullMarked;
