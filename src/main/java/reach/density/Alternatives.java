package reach.density;

import static reach.density.PlanCosts.cells;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachRequest;
import reach.api.When;
import reach.base.Deadline;
import reach.base.WireReader;
import reach.base.WireWriter;
import reach.bench.report.Spread;
import reach.bench.report.Table;
import reach.bench.workload.QueryClass;
import reach.bench.workload.Workload;
import reach.cluster.Sharding;
import reach.generate.Generator;
import reach.generate.Shape;
import reach.plan.PlanQuery;
import reach.plan.Query;
import reach.plan.ReachQuery;
import reach.plan.SizeTable;
import reach.question.Reply;
import reach.question.Segments;
import reach.sketch.Coverage;
import reach.sketch.Greedy;
import reach.sketch.Household;
import reach.sketch.Sketch;
import reach.sketch.SketchSpec;
import reach.solver.Gather;
import reach.store.PairBatch;
import reach.store.RunStore;
import reach.store.Store;

/// Prototype: times designs that the product did not choose. Arguments: a folder, a shape, the
/// pairs in the store, and the households in the standing sketch.
public final class Alternatives {
  private record Trial(QueryClass kind, Map<String, Double> figures) {}

  private final Store store;
  private final Generator data;
  private final Numbering names;
  private final Standing standing;
  private final SizeTable sizes = new SizeTable();
  private final List<byte[]> replies = new ArrayList<>();
  private Map<String, Double> figures = new LinkedHashMap<>();

  private Alternatives(Store store, Generator data, Numbering names, int households) {
    this.store = store;
    this.data = data;
    this.names = names;
    standing = new Standing(data, names, households);
    gather().addGrowth(0, new Segments.All(), sizes::add);
  }

  public static void main(String[] args) throws Exception {
    Generator data = new Generator(Shape.valueOf(args[1]), 1, Long.parseLong(args[2]));
    Path dir = Files.createDirectories(Path.of(args[0]));
    Numbering names = new Numbering(data, dir.resolve("numbers"), data.households());
    try (Store store = RunStore.open(dir.resolve("store"), "density/0")) {
      int each = (int) (2_000_000 / data.meanDegree());
      if (store.applied() == 0) {
        new Filler(
                store, new PrintWriter(System.out, true, java.nio.charset.StandardCharsets.UTF_8))
            .fill(
                snapshot -> {
                  PairBatch batch = new PairBatch();
                  IntArrayList row = new IntArrayList();
                  for (long next = (snapshot - 1) * each; next < snapshot * each; next++) {
                    Household household = Household.of(Generator.householdId((int) next));
                    data.segmentsOf((int) next, row);
                    row.forEach(segment -> batch.add(household, names.numberOf(segment)));
                  }
                  return batch;
                },
                () -> store.applied() * each < data.households());
      }
      new Alternatives(store, data, names, Integer.parseInt(args[3])).run();
    }
  }

  private void run() {
    System.out.printf(
        "standing: %,d MB, indexed in %.1f s, upkeep %.0f ns a pair%n",
        standing.bytes() / 1_000_000, standing.indexNanos / 1e9, standing.upkeepNanos());
    Workload workload = new Workload(data);
    List<Trial> trials =
        LongStream.range(-20, 100)
            .mapToObj(number -> workload.question(Math.floorMod(number, 200)))
            .map(question -> new Trial(question.kind(), trial(question.request())))
            .toList()
            .subList(20, 120);
    for (String topic : List.of("a ", "b ", "c ", "d ")) {
      List<String> keys =
          trials.getFirst().figures.keySet().stream().filter(key -> key.startsWith(topic)).toList();
      List<String> headings = new ArrayList<>(List.of("class"));
      keys.forEach(key -> headings.add(key.substring(2)));
      System.out.println(
          new Table(headings.toArray(String[]::new))
              .byClass(
                  trials,
                  Trial::kind,
                  some -> cells(keys.stream().mapToDouble(key -> summary(some, key)).toArray())));
    }
    System.out.printf("load average %.0f%n", Meter.loadAverage());
  }

  private static double summary(List<Trial> trials, String key) {
    Spread spread = new Spread(trials, trial -> trial.figures.getOrDefault(key, 0.0));
    return key.endsWith("worst") ? spread.min() : spread.mean();
  }

  private Map<String, Double> trial(PlanRequest request) {
    figures = new LinkedHashMap<>();
    replies.clear();
    PlanAnswer answer = timed("a gather ms", () -> answer(new PlanQuery(request, names)));
    List<Sketch> sketches =
        replies.stream().flatMap(bytes -> Reply.read(bytes).sketches().stream()).toList();
    long reach = reach(request, answer.segments().stream().map(PlanAnswer.Pick::id).toList());
    RoaringBitmap pool = new PlanQuery(request, names).segments();
    List<List<String>> barred =
        List.of(
            request.include(),
            request.exclude().segments(),
            request.target().allOf(),
            request.target().anyOf(),
            request.target().noneOf());
    barred.forEach(ids -> ids.forEach(id -> pool.remove(names.find(id))));
    // The prototypes are told the plan's reach, which the product has to find out.
    double share = (double) reach / data.households();
    int n = (int) Math.min(standing.households(), 40_000 / share);
    int counted = (int) Math.min(standing.households(), 194_000 / share);
    int[] picks = timed("a standing ms", () -> standing.plan(request, pool, n, counted));
    double quality = quality(request, picks, reach);
    figures.put("a quality", quality);
    figures.put("a worst", quality);
    figures.put("a covered", share * standing.households());
    figures.put("a picks", share * standing.households() >= 40_000 ? 100.0 : 0);
    figures.put("a counts", share * standing.households() >= 194_000 ? 100.0 : 0);
    figures.put("a 15M picks", share * 15e6 >= 40_000 ? 100.0 : 0);
    figures.put("a 15M counts", share * 15e6 >= 194_000 ? 100.0 : 0);
    figures.put("c product ms", figures.getOrDefault("a gather ms", 0.0));
    figures.put("c read", (double) answer.sketch().scannedPairs());
    figures.put("c uncapped", quality);
    for (String order : List.of("size12", "size64", "hash64")) {
      long[] pairs = new long[2];
      int cap = Integer.parseInt(order.substring(4));
      int[] deep =
          timed(
              "c " + order + " ms",
              () -> standing.oneDeepSketch(request, pool, n, cap, order.startsWith("size"), pairs));
      figures.put("c rows read", (double) pairs[0]);
      figures.put("c " + order + " kept", (double) pairs[1]);
      figures.put("c " + order + " q", quality(request, deep, reach));
      figures.put("c " + order + " worst", figures.getOrDefault("c " + order + " q", 0.0));
    }
    sketches.forEach(this::greedies);
    sketches.forEach(this::fanOut);
    return figures;
  }

  private void greedies(Sketch sketch) {
    Rows rows = new Rows(sketch);
    figures.merge("b pairs", (double) sketch.pairs(), Double::sum);
    Coverage coverage = timed("b index ms", () -> new Coverage(sketch));
    int product =
        timed("b product ms", () -> new Greedy(coverage, Integer::compare).take(300)).stream()
            .mapToInt(Greedy.Pick::gain)
            .sum();
    Rows.Columns columns = timed("b columns ms", () -> rows.new Columns());
    ratio("b lazy worst", timed("b lazy ms", () -> columns.lazy(300)), product);
    for (int percent : new int[] {5, 20}) {
      Rows.Columns fresh = rows.new Columns();
      int covered = timed("b t" + percent + " ms", () -> fresh.threshold(300, percent / 100.0));
      ratio("b t" + percent + " worst", covered, product);
    }
  }

  private void ratio(String key, int covered, int product) {
    figures.merge(key, product == 0 ? 100 : 100.0 * covered / product, Math::min);
  }

  private void fanOut(Sketch sketch) {
    List<byte[]> leaves = Arrays.stream(new Rows(sketch).split(200)).map(this::bytes).toList();
    timed("d flat ms", () -> merge(leaves));
    List<byte[]> branches = new ArrayList<>();
    for (int from = 0; from < 200; from += 14) {
      List<byte[]> some = leaves.subList(from, Math.min(200, from + 14));
      branches.add(timed("d mergers ms", () -> bytes(merge(some))));
    }
    timed("d root ms", () -> merge(branches));
    figures.merge("d flat kB", leaves.stream().mapToInt(b -> b.length).sum() / 1e3, Double::sum);
    figures.merge("d root kB", branches.stream().mapToInt(b -> b.length).sum() / 1e3, Double::sum);
  }

  private byte[] bytes(Sketch sketch) {
    WireWriter out = new WireWriter();
    sketch.write(out);
    return out.toBytes();
  }

  private static Sketch merge(List<byte[]> parts) {
    return Sketch.merge(parts.stream().map(bytes -> Sketch.read(new WireReader(bytes))).toList());
  }

  private <T> T timed(String key, Supplier<T> work) {
    long start = Meter.cpuNanos();
    T result = work.get();
    figures.merge(key, (Meter.cpuNanos() - start) / 1e6, Double::sum);
    return result;
  }

  private double quality(PlanRequest request, int[] picks, long reach) {
    List<String> ids = Arrays.stream(picks).mapToObj(names::name).toList();
    return ids.isEmpty() ? 0 : 100.0 * reach(request, ids) / reach;
  }

  private long reach(PlanRequest request, List<String> ids) {
    var count = new ReachRequest(ids, request.target(), true, When.NOW);
    return answer(new ReachQuery(count, names)).reach();
  }

  private <A> A answer(Query<A> query) {
    return query
        .survey(sizes)
        .run(new Query.Setting(store.applied(), 1, SketchSpec.DEFAULT, gather()));
  }

  private Gather gather() {
    return new Gather(
        new Sharding(1, 1),
        (_, message, _) -> {
          replies.add(store.answer(Arrays.copyOfRange(message, 4, message.length)));
          return CompletableFuture.completedFuture(replies.getLast());
        },
        store.applied(),
        Deadline.after(Duration.ofDays(1)));
  }
}
