package reach.catalog.recovery;

import java.util.List;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.CommitMarks.Summary;
import reach.catalog.recovery.VoterReport.DiskState;

/// Reports and marks of a cluster that has only ever had one history and one era.
public final class Reports {
  public static final Witness BLANK = new Witness("v", true, "", List.of(), LogPosition.NONE);

  /// Those of a cluster that has no nodes but its voters, and whose voters keep no marks.
  public static final CommitMarks NO_MARKS =
      new CommitMarks() {
        @Override
        public Summary read(long term) {
          return new Summary(List.of(), 0, List.of(), List.of());
        }

        @Override
        public Witness own() {
          return BLANK;
        }
      };

  private Reports() {}

  public static VoterReport of(DiskState disk, long term, LogPosition last) {
    return new VoterReport(disk, term, new Lineage(List.of(), last), LogPosition.NONE, BLANK);
  }

  static VoterReport vouching(VoterReport report) {
    return new VoterReport(
        report.diskState(),
        report.term(),
        report.log(),
        report.checkpoint(),
        report.witness().vouching());
  }

  static Witness outsider(LogPosition seen) {
    return new Witness("n5", false, "history", List.of(), seen);
  }

  static Summary marks(LogPosition seen, long promised, List<String> awaited) {
    return new Summary(List.of(outsider(seen)), promised, awaited, awaited);
  }
}
