package reach.store.engine.apply;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import reach.store.engine.state.Delta;
import reach.store.log.LogEntry;

/// Joins the changes among a frame's entries. Where a [Draft] cut them depends on one copy's
/// memtables, and a frame must be [made again][reach.store.engine.mend.Mender] without those.
public final class JoinedChanges {
  private JoinedChanges() {}

  /// With neighbours joined, so that every copy logs a whole snapshot alike.
  static List<LogEntry> inPlace(List<LogEntry> entries) {
    List<LogEntry> joined = new ArrayList<>();
    for (int from = 0, to; from < entries.size(); from = to) {
      to = from + 1;
      while (to < entries.size() && isChanged(entries.get(from)) && isChanged(entries.get(to))) {
        to++;
      }
      if (to == from + 1) {
        joined.add(entries.get(from));
      } else {
        Delta sum = Delta.of(0, entries.subList(from, to));
        joined.add(new LogEntry.Changed(sum.lists(), sum.rows(), (int) sum.gained()));
      }
    }
    return joined;
  }

  /// With all joined, right after the households' numbers, so that [a part's
  /// runs][reach.store.engine.mend.PartLogs] have just that entry.
  public static List<LogEntry> first(List<LogEntry> entries) {
    return inPlace(entries.stream().sorted(Comparator.comparingInt(JoinedChanges::rank)).toList());
  }

  private static int rank(LogEntry entry) {
    return switch (entry) {
      case LogEntry.Numbered _ -> 0;
      case LogEntry.Changed _ -> 1;
      case LogEntry.Staged _, LogEntry.Closed _, LogEntry.Erased _ -> 2;
      case LogEntry.Dated _ -> 3;
    };
  }

  private static boolean isChanged(LogEntry entry) {
    return entry instanceof LogEntry.Changed;
  }
}
