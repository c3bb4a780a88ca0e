package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A question for `POST /v1/plans`.
///
/// @param candidates null for all segments. Like `exclude`, it may be a [union][Selection#or].
/// @param compare whether to add a [PlanAnswer.Comparison]
/// @param prove whether to work until the plan is [proved][PlanAnswer#proved], which can take far
///   longer
public record PlanRequest(
    int k,
    @Nullable Selection candidates,
    Selection exclude,
    List<String> include,
    Target target,
    boolean exact,
    boolean compare,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean prove,
    Pricing pricing,
    When when) {

  public static final int MAX_K = 10_000;

  /// A question that ignores prices.
  public PlanRequest(
      int k,
      @Nullable Selection candidates,
      Selection exclude,
      List<String> include,
      Target target,
      boolean exact,
      boolean compare,
      boolean prove,
      When when) {
    this(k, candidates, exclude, include, target, exact, compare, prove, Pricing.NONE, when);
  }

  /// A question that asks for no proof.
  public PlanRequest(
      int k,
      @Nullable Selection candidates,
      Selection exclude,
      List<String> include,
      Target target,
      boolean exact,
      boolean compare,
      When when) {
    this(k, candidates, exclude, include, target, exact, compare, /* prove= */ false, when);
  }

  /// The same question, asking for a proof.
  public PlanRequest withProof() {
    return new PlanRequest(
        k, candidates, exclude, include, target, exact, compare, /* prove= */ true, pricing, when);
  }

  /// Whether it needs a gateway of release 0.9.0 or later.
  public boolean usesUnions() {
    return !exclude.anyOf().isEmpty() || (candidates != null && !candidates.anyOf().isEmpty());
  }

  /// Whether some candidates are [like a seed][Selection#like]. That too needs release 0.9.0.
  public boolean usesSeeds() {
    return candidates != null && candidates.parts().stream().anyMatch(part -> part.like() != null);
  }

  public PlanRequest at(When when) {
    return new PlanRequest(
        k, candidates, exclude, include, target, exact, compare, prove, pricing, when);
  }

  /// The same question, with its reach counted exactly.
  public PlanRequest exactly() {
    return new PlanRequest(
        k, candidates, exclude, include, target, /* exact= */ true, compare, prove, pricing, when);
  }

  /// The same question, with a [PlanAnswer.Comparison].
  public PlanRequest comparing() {
    return new PlanRequest(
        k, candidates, exclude, include, target, exact, /* compare= */ true, prove, pricing, when);
  }

  public PlanRequest withPicks(int k, List<String> include) {
    return new PlanRequest(
        k, candidates, exclude, List.copyOf(include), target, exact, compare, prove, pricing, when);
  }

  public PlanRequest withTarget(Target target) {
    return new PlanRequest(
        k, candidates, exclude, include, target, exact, compare, prove, pricing, when);
  }

  /// The same question without some segments that have no household, such as a refusal's [unknown
  /// ones][reach.base.Refusal#segments]. It is empty if that leaves no candidate or no target.
  public Optional<PlanRequest> without(Set<String> empty) {
    Selection pool = candidates == null ? null : candidates.without(empty);
    List<String> left = include.stream().filter(id -> !empty.contains(id)).toList();
    if (Selection.NONE.equals(pool)) {
      return Optional.empty();
    }
    return target.without(empty).map(withPool(pool, exclude).withPicks(k, left)::withTarget);
  }

  public PlanRequest withPool(@Nullable Selection candidates, Selection exclude) {
    return new PlanRequest(
        k, candidates, exclude, include, target, exact, compare, prove, pricing, when);
  }

  public PlanRequest withPricing(Pricing pricing) {
    return new PlanRequest(
        k, candidates, exclude, include, target, exact, compare, prove, pricing, when);
  }
}
