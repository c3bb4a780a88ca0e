package reach.gateway;

import static java.util.Objects.requireNonNullElse;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.base.Scope;

/// Keeps a plan inside a token's scope, by rewriting its selections. The solver then needs to know
/// nothing of tokens, and the answer's question gives the same plan with any token. [JsonBody] has
/// refused any ID outside the scope.
record ScopedPlan(PlanRequest asked, Scope scope) {
  PlanAnswer answer(Function<PlanRequest, PlanAnswer> solver) {
    if (scope.isAll()) {
      return solver.apply(asked).withQuestion(asked);
    }
    PlanRequest question = narrowed();
    PlanAnswer plan = solver.apply(question);
    return plan.withQuestion(question).withUnmatched(asWritten(new HashSet<>(plan.unmatched())));
  }

  private PlanRequest narrowed() {
    var whole = new Selection(scope.prefixes(), List.of());
    Selection candidates = narrowed(requireNonNullElse(asked.candidates(), whole));
    Selection exclude = narrowed(asked.exclude());
    if (!candidates.equals(Selection.NONE)) {
      return asked.withPool(candidates, exclude);
    }
    // A request cannot have empty candidates, so it gets some that are all included or excluded.
    if (!asked.include().isEmpty()) {
      return asked.withPool(new Selection(List.of(), asked.include()), exclude);
    }
    List<String> barred = exclude.prefixes().isEmpty() ? scope.prefixes() : exclude.prefixes();
    return asked.withPool(
        new Selection(barred, List.of(), exclude.words()),
        new Selection(barred, exclude.segments(), exclude.words()));
  }

  private Selection narrowed(Selection selection) {
    boolean wordsAlone = selection.prefixes().isEmpty() && !selection.words().isEmpty();
    List<String> prefixes = wordsAlone ? scope.prefixes() : scope.narrow(selection.prefixes());
    // Words that are left with no prefix would search every segment.
    return new Selection(
        prefixes, selection.segments(), prefixes.isEmpty() ? "" : selection.words());
  }

  /// What would be unmatched in the request as it was asked, if the scope were the whole cluster.
  private List<String> asWritten(Set<String> unmatched) {
    List<Selection> both =
        List.of(requireNonNullElse(asked.candidates(), Selection.NONE), asked.exclude());
    return Stream.of(
            both.stream()
                .flatMap(selection -> selection.prefixes().stream())
                .filter(prefix -> unmatched.containsAll(scope.narrow(List.of(prefix)))),
            asked.exclude().segments().stream().filter(unmatched::contains),
            both.stream()
                .filter(
                    each -> narrowed(each).words().isEmpty() || unmatched.contains(each.words()))
                .map(Selection::words)
                .filter(words -> !words.isEmpty()))
        .flatMap(Function.identity())
        .distinct()
        .toList();
  }
}
