package reach.bench.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.bench.exact.Pool;

/// The promises that can be judged from a question and its answer alone.
public final class Rules {
  private Rules() {}

  /// Says what is wrong with an answer, if anything.
  ///
  /// @param seen the highest snapshot in any reply before the question was sent
  public static List<String> broken(PlanRequest request, PlanAnswer answer, long seen) {
    List<String> broken = new ArrayList<>();
    List<String> picks = answer.segments().stream().map(PlanAnswer.Pick::id).toList();
    int included = Math.min(request.include().size(), picks.size());
    long gains = answer.segments().stream().mapToLong(PlanAnswer.Pick::gain).sum();
    if (answer.snapshot() < seen) {
      broken.add("snapshot %d came after %d".formatted(answer.snapshot(), seen));
    }
    if (picks.size() > request.k()) {
      broken.add("%d picks for k = %d".formatted(picks.size(), request.k()));
    }
    if (Set.copyOf(picks).size() < picks.size()) {
      broken.add("a segment was picked twice");
    }
    if (!picks.subList(0, included).equals(request.include())) {
      broken.add("the plan does not start with its includes");
    }
    if (gains != answer.reach()) {
      broken.add("gains sum to %d and reach is %d".formatted(gains, answer.reach()));
    }
    if (answer.segments().stream().anyMatch(pick -> pick.gain() < 0)) {
      broken.add("a gain is negative");
    }
    if (answer.reachLow() > answer.reach() || answer.reach() > answer.reachHigh()) {
      broken.add("reach is outside its own bounds");
    }
    forbidden(request, picks.subList(included, picks.size())).stream()
        .sorted()
        .findFirst()
        .ifPresent(id -> broken.add(id + " may not be picked"));
    return broken;
  }

  private static Set<String> forbidden(PlanRequest request, List<String> picks) {
    Set<String> forbidden = new HashSet<>();
    if (request.candidates() != null) {
      forbidden.addAll(picks);
      forbidden.removeAll(matching(picks, request.candidates()));
    }
    forbidden.addAll(matching(picks, request.exclude()));
    forbidden.addAll(matching(picks, Pool.namedIn(request.target())));
    return forbidden;
  }

  private static Set<String> matching(List<String> picks, Selection selection) {
    Set<String> picked = new HashSet<>(picks);
    Set<String> matching = new HashSet<>();
    selection.segments().stream().filter(picked::contains).forEach(matching::add);
    for (String prefix : selection.prefixes()) {
      picks.stream().filter(id -> id.startsWith(prefix)).forEach(matching::add);
    }
    return matching;
  }
}
