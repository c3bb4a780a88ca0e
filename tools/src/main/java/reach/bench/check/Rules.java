package reach.bench.check;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Pricing;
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
    if (request.pricing().impressions() != null) {
      broken.addAll(brokenCosts(request.pricing(), answer, included));
    }
    return broken;
  }

  private static List<String> brokenCosts(Pricing pricing, PlanAnswer answer, int included) {
    BigDecimal cost = answer.cost();
    BigDecimal low = answer.costLow();
    BigDecimal high = answer.costHigh();
    if (cost == null || low == null || high == null) {
      return List.of("a priced answer has no cost");
    }
    List<String> broken = new ArrayList<>();
    List<PlanAnswer.Pick> picks = answer.segments();
    if (low.compareTo(cost) > 0 || cost.compareTo(high) > 0) {
      broken.add("cost is outside its own bounds");
    }
    if (high.compareTo(requireNonNullElse(pricing.budget(), high)) > 0) {
      broken.add("cost_high is %s and the budget %s".formatted(high, pricing.budget()));
    }
    if (!picks.isEmpty()
        && cost.compareTo(requireNonNullElse(picks.getLast().cost(), BigDecimal.ZERO)) != 0) {
      broken.add("the last pick's cost is not the plan's");
    }
    BigDecimal most = requireNonNullElse(pricing.maxCpm(), BigDecimal.valueOf(Pricing.MAX_CPM));
    picks.stream()
        .skip(included)
        .filter(pick -> pick.cpm() == null || pick.cpm().compareTo(most) > 0)
        .findFirst()
        .ifPresent(pick -> broken.add(pick.id() + " may not be picked at a cpm of " + pick.cpm()));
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
