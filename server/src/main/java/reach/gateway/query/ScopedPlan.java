package reach.gateway.query;

import static java.util.Objects.requireNonNullElse;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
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
    Set<String> unmatched = new HashSet<>(plan.unmatched());
    return plan.withQuestion(question)
        .withUnmatched(asWritten(unmatched, misread(plan, unmatched, solver)));
  }

  /// The scope's prefixes that match, and are listed only since an ID or words have the same text.
  /// A plan with nothing to pick tells them apart.
  private List<String> misread(
      PlanAnswer plan, Set<String> unmatched, Function<PlanRequest, PlanAnswer> solver) {
    List<String> words = parts().stream().map(Selection::words).toList();
    List<String> excluded = asked.exclude().allSegments();
    List<String> doubtful =
        scope.prefixes().stream()
            .filter(unmatched::contains)
            .filter(own -> words.contains(own) || excluded.contains(own))
            .toList();
    if (doubtful.isEmpty()) {
      return doubtful;
    }
    var only = new Selection(doubtful, List.of());
    var when = new When(plan.snapshot(), null, asked.when().timeoutMs());
    PlanAnswer alone =
        solver.apply(
            new PlanRequest(
                1,
                only,
                only,
                List.of(),
                Target.EVERYONE,
                /* exact= */ false,
                /* compare= */ false,
                when));
    return doubtful.stream().filter(own -> !alone.unmatched().contains(own)).toList();
  }

  /// Those of the candidates, and then those of the exclusions.
  private List<Selection> parts() {
    return requireNonNullElse(asked.candidates(), Selection.NONE).or(asked.exclude()).parts();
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
    return exclude.parts().stream()
        .filter(part -> !part.prefixes().isEmpty())
        .findFirst()
        .map(
            part ->
                asked.withPool(new Selection(part.prefixes(), List.of(), part.words()), exclude))
        .orElseGet(
            () -> asked.withPool(whole, new Selection(scope.prefixes(), exclude.allSegments())));
  }

  private Selection narrowed(Selection selection) {
    return Selection.anyOf(selection.parts().stream().map(this::narrowedPart).toList());
  }

  private Selection narrowedPart(Selection selection) {
    boolean narrowsAll =
        selection.namesNothing()
            || (selection.prefixes().isEmpty() && !selection.words().isEmpty());
    List<String> prefixes = narrowsAll ? scope.prefixes() : scope.narrow(selection.prefixes());
    // Words or a seed that are left with nothing to narrow would narrow all segments.
    var named =
        new Selection(prefixes, selection.segments(), prefixes.isEmpty() ? "" : selection.words());
    return selection.like() == null || named.namesNothing() ? named : named.like(selection.like());
  }

  /// What would be unmatched in the request as it was asked, if the scope were the whole cluster.
  private List<String> asWritten(Set<String> unmatched, List<String> misread) {
    List<Selection> both = parts();
    return Stream.of(
            both.stream()
                .flatMap(selection -> selection.prefixes().stream())
                .filter(
                    prefix ->
                        scope.narrow(List.of(prefix)).stream()
                            .allMatch(each -> unmatched.contains(each) && !misread.contains(each))),
            asked.exclude().allSegments().stream().filter(unmatched::contains),
            both.stream()
                .filter(
                    each ->
                        narrowedPart(each).words().isEmpty() || unmatched.contains(each.words()))
                .map(Selection::words)
                .filter(words -> !words.isEmpty()))
        .flatMap(Function.identity())
        .distinct()
        .toList();
  }
}
