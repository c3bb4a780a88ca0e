/// Makes a closed, damaged store whole again from its own files and those of other damaged copies.
///
/// ## Limits
///
/// The guarantee covers two damaged copies. A repair is used only if a checksum or another copy
/// confirms it, so a copy cannot be mended if:
///
/// - its index has more than one damaged bit and no sound spare, since no two copies have the same
///   index;
/// - its tables have lost households that the others number differently;
/// - a household, an erasure, the erasures' order or a pair's day is sound in no copy, and no
///   checksum confirms a guess;
/// - a pair is lost in both orders or from an open load, and no copy with a sound index and sound
///   tables has it;
/// - a frame of recent changes is damaged in every copy, and the damage overlaps, takes its header
///   or checksum, or has over four stretches in any two copies;
/// - it applied a snapshot whole and the others in parts, and those have over 16 MiB, or the damage
///   spans a load's batch or an erasure.
@NullMarked
package reach.store.engine.mend;

import org.jspecify.annotations.NullMarked;
