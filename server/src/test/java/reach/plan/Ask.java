package reach.plan;

import java.util.List;
import java.util.stream.Stream;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.sketch.SketchSpec;

/// Builds a plan request a field at a time.
public final class Ask {
  private final int k;
  private Selection candidates;
  private Selection exclude = Selection.NONE;
  private List<String> include = List.of();
  private Target target = Target.EVERYONE;
  private boolean exact;
  private boolean compare;
  private boolean prove;
  private Pricing pricing = Pricing.NONE;
  private When when = When.NOW;

  private Ask(int k) {
    this.k = k;
  }

  public static Ask plan(int k) {
    return new Ask(k);
  }

  /// The default spec under another seed.
  public static SketchSpec seeded(long seed) {
    SketchSpec usual = SketchSpec.DEFAULT;
    return new SketchSpec(
        seed, usual.coveredHouseholds(), usual.degreeCap(), usual.sketchPairs(), usual.solver());
  }

  /// Budgets so small that even a test's data is sampled, capped, paged and planned in stages.
  public static final Budgets SMALL_BUDGETS =
      new Budgets(2_500, 20, 64, 15_000, 300_000, 1_800_000, 60_000, 1_500, 5_000);

  /// The smallest spec, nearly.
  public static SketchSpec tiny(long seed) {
    return new SketchSpec(seed, 200, 2, 1_000, SketchSpec.SOLVER_VERSION);
  }

  public static List<String> ids(PlanAnswer answer) {
    return answer.segments().stream().map(PlanAnswer.Pick::id).toList();
  }

  public Ask from(String... prefixes) {
    candidates = new Selection(List.of(prefixes), List.of());
    return this;
  }

  public Ask among(String... segments) {
    candidates = new Selection(List.of(), List.of(segments));
    return this;
  }

  public Ask excluding(String... segments) {
    exclude = new Selection(exclude.prefixes(), List.of(segments));
    return this;
  }

  public Ask barring(String... prefixes) {
    exclude = new Selection(List.of(prefixes), exclude.segments());
    return this;
  }

  public Ask including(String... segments) {
    include = List.of(segments);
    return this;
  }

  public Ask allOf(String... segments) {
    target = new Target(List.of(segments), target.anyOf(), target.noneOf());
    return this;
  }

  public Ask anyOf(String... segments) {
    target = new Target(target.allOf(), List.of(segments), target.noneOf());
    return this;
  }

  public Ask noneOf(String... segments) {
    target = new Target(target.allOf(), target.anyOf(), List.of(segments));
    return this;
  }

  /// Adds a list of alternatives. Call it after the target's other parts.
  public Ask andAnyOf(String... segments) {
    var lists = Stream.concat(target.allOfAny().stream(), Stream.of(List.of(segments))).toList();
    target = new Target(target.allOf(), target.anyOf(), target.noneOf(), lists);
    return this;
  }

  public Ask exact() {
    exact = true;
    return this;
  }

  public Ask compared() {
    compare = true;
    return this;
  }

  public Ask proved() {
    prove = true;
    return this;
  }

  public Ask priced(Pricing wanted) {
    pricing = wanted;
    return this;
  }

  public Ask when(When wanted) {
    when = wanted;
    return this;
  }

  public PlanRequest request() {
    return new PlanRequest(
        k, candidates, exclude, include, target, exact, compare, prove, pricing, when);
  }
}
