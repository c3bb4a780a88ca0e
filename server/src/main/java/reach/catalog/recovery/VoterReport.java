package reach.catalog.recovery;

import reach.catalog.Lineage;
import reach.catalog.LogPosition;

/// One voter's answer to a poll.
///
/// @param log every entry of its log, committed or not
/// @param checkpoint the entry that its checkpoint follows, which it cannot go back behind
/// @param witness what its node remembers
public record VoterReport(
    DiskState diskState, long term, Lineage log, LogPosition checkpoint, Witness witness) {
  /// How far a voter's memory can be believed.
  public enum DiskState {
    /// It has caught up since it started, so it remembers all that it promised.
    CURRENT,
    /// Its disk looks whole, but may be an old one. So may a log that was cut at a torn write.
    WHOLE,
    /// It may lack nothing, but its files are copies of those that it wrote.
    SUSPECT,
    /// It has never caught up on this disk.
    BLANK,
    /// It found damage, and has not caught up since.
    DAMAGED,
    /// Its log is of another [Line] than the rest. Only the rules say so, never the voter.
    ASTRAY
  }

  /// The end of its log.
  public LogPosition last() {
    return log.head();
  }

  String node() {
    return witness.node();
  }

  VoterReport astray() {
    return new VoterReport(DiskState.ASTRAY, term, Lineage.START, LogPosition.NONE, witness);
  }
}
