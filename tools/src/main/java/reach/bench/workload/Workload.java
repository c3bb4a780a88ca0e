package reach.bench.workload;

import static reach.base.Checks.require;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.bench.workload.Pools.Pool;
import reach.generate.Generator;
import reach.generate.LayeredGenerator;
import reach.generate.market.Shape;
import reach.generate.random.Dice;
import reach.generate.random.Zipf;

/// An endless list of distinct questions about one data set.
///
/// Each class has a few *themes*, a pool and a target, which its warm questions draw by Zipf's law.
/// A new question keeps a theme's target and draws another pool, or draws both. Every question then
/// excludes segments of its own, so no two are the same.
public final class Workload {
  public static final int DEFAULT_K = 300;

  private static final int QUESTION = 10;
  private static final int THEME = 11;

  /// So few that a short run has asked nearly all before its window starts.
  private static final int THEMES = 10;

  private static final int CLASSIC_THEMES = 200;

  /// Half of all questions have [#DEFAULT_K], and the others one of these.
  private static final List<Integer> OTHER_K = List.of(1, 3, 10, 30, 100, 1_000);

  /// Stands for a `k` that each question draws.
  private static final int ANY_K = 0;

  private record Theme(Target target, Pool pool) {}

  private final Generator data;
  private final Mix mix;
  private final int fixedK;
  private final int themesEach;
  private final Zipf popularity;
  private final Witnesses witnesses;
  private final Targets targets;
  private final Pools pools;
  private final Map<Integer, Theme> themes = new ConcurrentHashMap<>();

  /// The usual mix for the data's shape.
  public Workload(Generator data) {
    this(data, Mix.usualFor(data.shape()));
  }

  /// The usual mix, with one `k` for every question.
  public Workload(Generator data, int k) {
    this(data, Mix.usualFor(data.shape()), k);
  }

  public Workload(Generator data, Mix mix) {
    this(data, mix, mix == Mix.CLASSIC ? DEFAULT_K : ANY_K);
  }

  private Workload(Generator data, Mix mix, int fixedK) {
    requireFit(mix, data.shape());
    boolean classic = mix == Mix.CLASSIC;
    this.data = data;
    this.mix = mix;
    this.fixedK = fixedK;
    themesEach = classic ? CLASSIC_THEMES : THEMES;
    popularity = new Zipf(themesEach, 1);
    witnesses = new Witnesses(data);
    targets = new Targets(witnesses, classic);
    pools = new Pools(witnesses, classic, data.hasBands());
  }

  /// Refuses a mix that names segments which the shape lacks.
  public static void requireFit(Mix mix, Shape shape) {
    require(
        (mix == Mix.CLASSIC) == shape.isClassic(),
        "the %s mix cannot be asked of %s data".formatted(mix, shape));
  }

  public Mix mix() {
    return mix;
  }

  /// Question `number` of the mix.
  public Question question(long number) {
    return question(mix.kind(number), mix.novelty(number), number);
  }

  /// A warm question of one of the mix's classes, for studies of that class.
  public Question question(QueryClass kind, long number) {
    return question(kind, Novelty.WARM, number);
  }

  private Question question(QueryClass kind, Novelty novelty, long number) {
    Dice dice = new Dice(data.seed(), QUESTION, number);
    Theme theme =
        switch (novelty) {
          case WARM -> warmTheme(kind, dice);
          case NEW_POOL -> {
            Target target = warmTheme(kind, dice).target();
            yield new Theme(target, pools.drawNew(kind, target, dice));
          }
          case NEW_TARGET -> withPool(kind, targets.drawNew(kind, dice), dice);
        };
    Pool pool = theme.pool();
    int k = fixedK == ANY_K ? drawK(dice) : fixedK;
    List<String> include = pool.include().stream().limit(k / 2).toList();
    List<String> excluded = witnesses.scattered(3, dice);
    excluded.add(data.name(Math.floorMod(number * 1_000_003, data.segments())));
    excluded.removeAll(include);
    Selection exclude = new Selection(pool.barred(), List.copyOf(excluded));
    PlanRequest plain =
        new PlanRequest(
            k, pool.candidates(), exclude, include, theme.target(), false, false, When.NOW);
    return new Question(
        number,
        kind,
        mix == Mix.PRICED ? new Briefs((LayeredGenerator) data).priced(plain, kind, dice) : plain);
  }

  private Theme warmTheme(QueryClass kind, Dice dice) {
    return themes.computeIfAbsent(
        mix.turnsBefore(kind) * themesEach + popularity.draw(dice),
        key -> {
          Dice own = new Dice(data.seed(), THEME, key);
          return withPool(kind, targets.draw(kind, own), own);
        });
  }

  private Theme withPool(QueryClass kind, Target target, Dice dice) {
    return new Theme(target, pools.draw(kind, target, dice));
  }

  private static int drawK(Dice dice) {
    return dice.chance(0.5) ? DEFAULT_K : OTHER_K.get(dice.below(OTHER_K.size()));
  }
}
