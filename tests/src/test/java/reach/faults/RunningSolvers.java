package reach.faults;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reach.faults.Event.Call;
import reach.faults.Event.Fault;

/// Which gateways had which solver at each moment of a rolling upgrade.
final class RunningSolvers {
  private static final Pattern NEEDED = Pattern.compile("needs solver version (\\d+)");

  private final NavigableMap<Long, Map<String, Integer>> byTime =
      new TreeMap<>(Map.of(Long.MIN_VALUE, Map.of()));
  private final List<Fault> faults;

  RunningSolvers(List<Event> events) {
    Checker.only(Event.Solvers.class, events)
        .forEach(each -> byTime.put(each.time(), each.byUrl()));
    faults = Checker.only(Fault.class, events);
  }

  /// Whether the refusal names a solver that once ran, and that no gateway within reach had
  /// throughout the call.
  boolean explain(Call refused) {
    Matcher needed = NEEDED.matcher(String.valueOf(refused.reply().body().detail()));
    if (!needed.find()) {
      return false;
    }
    Integer solver = Integer.valueOf(needed.group(1));
    var atStart = byTime.floorEntry(refused.start());
    var during = byTime.subMap(atStart.getKey(), true, refused.end(), true).values();
    return byTime.headMap(refused.end()).values().stream()
            .anyMatch(all -> all.containsValue(solver))
        && atStart.getValue().keySet().stream()
            .filter(url -> during.stream().allMatch(all -> solver.equals(all.get(url))))
            .allMatch(url -> mayBeOutOfReach(url, refused));
  }

  /// A fault that clients may notice can reach beyond the gateways that it names.
  private boolean mayBeOutOfReach(String url, Call call) {
    return !url.equals(call.url())
        && faults.stream()
            .filter(fault -> fault.overlaps(call))
            .anyMatch(
                fault ->
                    !fault.unnoticeable()
                        || fault.urls().contains(url)
                        || fault.urls().contains(call.url()));
  }
}
