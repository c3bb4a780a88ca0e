package reach.names;

import com.sun.management.ThreadMXBean;
import it.unimi.dsi.fastutil.ints.*;
import java.io.*;
import java.lang.foreign.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;
import reach.api.*;
import reach.base.*;
import reach.bench.workload.*;
import reach.change.PairBatch;
import reach.generate.*;
import reach.generate.market.Shape;
import reach.plan.*;
import reach.plan.loop.PlanQuery;
import reach.question.Request;
import reach.sketch.*;
import reach.solver.Gather;
import reach.store.Store;
import reach.store.engine.LsmStore;
import reach.study.OneProcess;
import reach.wire.*;

/// Times the solver alone on recorded replies, with a gateway's dictionary and numbering.
///
///     Tape build DIR SHAPE-PAIRS-SEED LIVE_MILLIONS
///     Tape play DIR SHAPE-PAIRS-SEED PLANS WARM_PASSES TIMED_PASSES
public final class Tape {
  static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final Sharding SHARDING = new Sharding(600, 5);
  static Path dir;
  static Generator data;
  static Store[] stores;
  static long at;
  static SizeTable sizes;
  static Names names;

  public static void main(String[] args) throws Exception {
    dir = Files.createDirectories(Path.of(args[1], args[2]));
    String[] parts = args[2].split("-");
    long pairs = Long.parseLong(parts[1].replace("M", "000000"));
    Recipe recipe = new Recipe(Shape.valueOf(parts[0].toUpperCase()), Long.parseLong(parts[2]), pairs).withBands().withRemovals();
    data = recipe.generator();
    if (args[0].equals("build")) build(recipe, Integer.parseInt(args[3]));
    else if (args[0].equals("open")) { play(Integer.parseInt(args[3]), 0, 0); return; }
    else if (args[0].equals("compare")) compare(args);
    else play(Integer.parseInt(args[3]), Integer.parseInt(args[4]), Integer.parseInt(args[5]));
    System.exit(0);
  }

  static void build(Recipe recipe, int live) throws Exception {
    var product = new OneProcess(dir.resolve("stores"), SHARDING);
    Household[] known = IntStream.range(0, data.households()).parallel().mapToObj(h -> Household.of(Generator.householdId(h))).toArray(Household[]::new);
    int[] number = new int[data.segments()];
    Arrays.fill(number, -1);
    IntArrayList order = new IntArrayList();
    Chunks chunks = data.chunks(Order.SEGMENT, 200_000);
    LiveFeed feed = recipe.feed(data, 50_000);
    int total = chunks.count() + live * 5;
    long last = 0;
    for (int from = 0; from < total; from += 20) {
      List<IntArrayList> made = IntStream.range(from, Math.min(total, from + 20)).parallel().mapToObj(n -> {
        var rows = new IntArrayList();
        var sink = new ChangeSink() {
          public void add(int s, int h) { rows.add(s); rows.add(h); }
          public void remove(int s, int h) { rows.add(s); rows.add(~h); }
        };
        if (n < chunks.count()) chunks.write(n, sink);
        else for (int i = 0; i < 4; i++) feed.changes(4 * (n - chunks.count()) + i, sink);
        return rows;
      }).toList();
      for (var rows : made) for (int i = 0; i < rows.size(); i += 2) {
        int s = rows.getInt(i);
        if (number[s] < 0) { number[s] = order.size(); order.add(s); }
      }
      last = product.add(made.parallelStream().map(rows -> {
        var batch = new PairBatch();
        for (int i = 0; i < rows.size(); i += 2) {
          int h = rows.getInt(i + 1), own = h < 0 ? ~h : h;
          Household household = own < known.length ? known[own] : Household.of(Generator.householdId(own));
          if (h < 0) batch.remove(household, number[rows.getInt(i)]); else batch.add(household, number[rows.getInt(i)]);
        }
        return batch;
      }).toList());
    }
    product.flush();
    var field = OneProcess.class.getDeclaredField("sizes");
    field.setAccessible(true);
    var out = new WireWriter();
    out.writeLong(last);
    out.writePacked(order.elements(), order.size());
    ((SizeTable) field.get(product)).write(out);
    Files.write(dir.resolve("sizes"), out.toBytes());
    product.close();
    System.out.println("built " + order.size() + " names");
  }

  static synchronized Store store(int group) {
    try {
      if (stores == null) {
        stores = new Store[5];
        for (int g = 0; g < 5; g++) stores[g] = LsmStore.open(dir.resolve("stores/group-" + g), "one-process/" + g);
      }
      return stores[group];
    } catch (IOException e) { throw new UncheckedIOException(e); }
  }

  public static byte[] answer(int group, byte[] request) {
    try {
      Class<?> first = ClassLoader.getSystemClassLoader().loadClass(Tape.class.getName());
      return first == Tape.class ? store(group).answer(request) : (byte[]) first.getMethod("answer", int.class, byte[].class).invoke(null, group, request);
    } catch (ReflectiveOperationException e) { throw new IllegalStateException(e); }
  }

  record Timed(double ms, double mb, String digest, PlanAnswer answer) {}

  static Timed plan(PlanRequest request) {
    long[] spent = new long[2];
    Gather.Caller caller = (group, bytes, _) -> {
      long t = THREADS.getCurrentThreadCpuTime(), a = THREADS.getCurrentThreadAllocatedBytes();
      try {
        Path file = dir.resolve("replies/" + Long.toHexString(Request.digestOf(bytes)) + "-" + group);
        return CompletableFuture.completedFuture(fetch(file, group, bytes));
      } catch (IOException e) { throw new UncheckedIOException(e); }
      finally { spent[0] += THREADS.getCurrentThreadCpuTime() - t; spent[1] += THREADS.getCurrentThreadAllocatedBytes() - a; }
    };
    long t = THREADS.getCurrentThreadCpuTime(), a = THREADS.getCurrentThreadAllocatedBytes();
    var shards = new Gather(SHARDING, caller, at, Deadline.after(Duration.ofDays(1)));
    PlanAnswer answer = PlanQuery.within(WorkLimit.NONE, request, names, WordMatches.Finder.inIdsOf(names), Prices.Finder.UNPRICED)
        .survey(sizes).run(new Query.Setting(at, 1, SketchSpec.DEFAULT, shards, WorkLimit.NONE));
    double ms = (THREADS.getCurrentThreadCpuTime() - t - spent[0]) / 1e6;
    double mb = (THREADS.getCurrentThreadAllocatedBytes() - a - spent[1]) / 1e6;
    return new Timed(ms, mb, null, answer);
  }

  static byte[] fetch(Path file, int group, byte[] request) throws IOException {
    if (!Files.exists(file)) {
      Path temp = Files.createTempFile(file.getParent(), "t", "");
      Files.write(temp, answer(group, request));
      Files.move(temp, file, StandardCopyOption.REPLACE_EXISTING);
    }
    return Files.readAllBytes(file);
  }

  static String digest(PlanAnswer a) {
    return Integer.toHexString((a.segments().stream().map(p -> p.id() + p.gain()).toList() + " " + a.reach() + " " + a.qualityFloor() + " " + a.proved() + a.unmatched()).hashCode()) + " " + a.sketch().rounds() + " " + a.sketch().bytes();
  }

  static List<Question> asked;

  public static Object[] once(int number) {
    if (number >= asked.size()) return null;
    Timed run = plan(asked.get(number).request());
    return new Object[] {run.ms, run.mb, digest(run.answer), run.answer.reach(), run.answer.proved(), run.answer.sketch().scannedPairs(), run.answer.segments().stream().map(p -> p.id()).toList()};
  }

  /// Several builds in turns, each in a class loader of its own: ... PLANS WARM TIMED BUILD...
  static void compare(String[] args) throws Exception {
    int builds = args.length - 6, warm = Integer.parseInt(args[4]), passes = Integer.parseInt(args[5]);
    var once = new java.lang.reflect.Method[builds];
    for (int b = 0; b < builds; b++) {
      List<java.net.URL> urls = new ArrayList<>(List.of(Path.of(args[1], "..", args[6 + b]).toUri().toURL()));
      for (String entry : System.getProperty("java.class.path").split(":")) urls.add(Path.of(entry).toUri().toURL());
      Class<?> own = new java.net.URLClassLoader(urls.toArray(java.net.URL[]::new), ClassLoader.getPlatformClassLoader()).loadClass(Tape.class.getName());
      own.getMethod("main", String[].class).invoke(null, (Object) new String[] {"open", args[1], args[2], args[3]});
      once[b] = own.getMethod("once", int.class);
    }
    int count = System.getProperty("only") == null ? Integer.parseInt(args[3]) : System.getProperty("only").split(",").length;
    double[][][] ms = new double[builds][passes][count];
    Object[][][] last = new Object[builds][count][];
    for (int pass = -warm; pass < passes; pass++) {
      int at = pass;
      try (var pool = Executors.newFixedThreadPool(Integer.getInteger("threads", 4))) {
        for (int i = 0; i < count * builds; i++) {
          int b = i % builds, plan = (i / builds + 7 * b) % count;
          pool.execute(() -> { try {
            last[b][plan] = (Object[]) once[b].invoke(null, plan);
            if (at >= 0) ms[b][at][plan] = (double) last[b][plan][0];
          } catch (ReflectiveOperationException e) { e.getCause().printStackTrace(); } });
        }
      }
    }
    for (int b = 0; b < builds; b++) {
      double[][] own = ms[b];
      Object[][] runs = last[b];
      double[] sorted = IntStream.range(0, count).mapToDouble(i -> Arrays.stream(own).mapToDouble(p -> p[i]).average().orElse(0)).sorted().toArray();
      System.out.printf("%s %-6s mean %.2f, median %.1f, slowest hundredth %.0f, max %.0f; %.1f MB; scans %.2fM; proved %d; passes %s; other answers %d, other picks %d, least reach %.4f%n", args[2], args[6 + b],
          Arrays.stream(sorted).average().orElse(0), sorted[count / 2], Arrays.stream(sorted, count - Math.max(1, count / 100), count).average().orElse(0), sorted[count - 1],
          Arrays.stream(runs).mapToDouble(r -> (double) r[1]).average().orElse(0), Arrays.stream(runs).mapToDouble(r -> (long) r[5] / 1e6).average().orElse(0), Arrays.stream(runs).filter(r -> (boolean) r[4]).count(),
          Arrays.stream(own).map(p -> "%.1f".formatted(Arrays.stream(p).average().orElse(0))).toList(),
          IntStream.range(0, count).filter(i -> !runs[i][2].equals(last[0][i][2])).count(), IntStream.range(0, count).filter(i -> !runs[i][6].equals(last[0][i][6])).count(),
          IntStream.range(0, count).mapToDouble(i -> ((long) runs[i][3] + 1e-9) / ((long) last[0][i][3] + 1e-9)).min().orElse(0));
    }
  }

  static Timed[] timed(List<Question> questions, int threads) throws Exception { return pass(questions, threads); }

  static Timed[] pass(List<Question> questions, int threads) throws Exception {
    Timed[] out = new Timed[questions.size()];
    if (threads == 1) for (int i = 0; i < out.length; i++) out[i] = plan(questions.get(i).request());
    else try (var pool = Executors.newFixedThreadPool(threads)) {
      List<Future<Timed>> all = questions.stream().map(q -> pool.submit(() -> plan(q.request()))).toList();
      for (int i = 0; i < out.length; i++) out[i] = all.get(i).get();
    }
    return out;
  }

  static void play(int count, int warm, int passes) throws Exception {
    Files.createDirectories(dir.resolve("replies"));
    var in = new WireReader(Files.readAllBytes(dir.resolve("sizes")));
    at = in.readLong();
    int[] order = in.readPacked();
    sizes = SizeTable.read(in);
    Arena arena = Arena.ofShared();
    MemorySegment text = arena.allocate(64L * order.length), locators = arena.allocate(8L * order.length + 8, 8);
    var table = new NameTable(() -> text, () -> locators, order.length, arena);
    String[] all = Arrays.stream(order).parallel().mapToObj(data::name).toArray(String[]::new);
    var list = new NameList();
    for (String name : all) { list.add(name); if (list.full()) { table.addAll(list); list.clear(); } }
    all = null;
    table.addAll(list);
    while (table.sortChunk()) {}
    names = table;
    var workload = new Workload(data, Mix.valueOf(System.getProperty("mix", "STANDARD")));
    String only = System.getProperty("only");
    int[] numbers = only == null ? IntStream.range(0, count).toArray() : Arrays.stream(only.split(",")).mapToInt(Integer::parseInt).toArray();
    List<Question> questions = Arrays.stream(numbers).mapToObj(workload::question).toList();
    asked = questions;
    if (passes == 0) return;
    System.gc();
    for (int i = 0; i < warm; i++) pass(questions, Integer.getInteger("warmers", 3));
    double[] ms = new double[numbers.length];
    Arrays.fill(ms, 0);
    Timed[] last = null;
    List<String> means = new ArrayList<>();
    for (int pass = 0; pass < passes; pass++) {
      last = timed(questions, Integer.getInteger("threads", 1));
      for (int i = 0; i < ms.length; i++) ms[i] += last[i].ms / passes;
      means.add("%.1f".formatted(Arrays.stream(last).mapToDouble(Timed::ms).average().orElse(0)));
    }
    Timed[] runs = last;
    Path answers = dir.resolve("answers");
    List<String> digests = Arrays.stream(runs).map(r -> digest(r.answer)).toList();
    if (!Files.exists(answers) || Boolean.getBoolean("record")) Files.write(answers, digests);
    List<String> known = Files.readAllLines(answers);
    List<Integer> differ = IntStream.range(0, numbers.length).filter(i -> numbers[i] < known.size() && !known.get(numbers[i]).equals(digests.get(i))).map(i -> numbers[i]).boxed().toList();
    double[] sorted = Arrays.stream(ms).sorted().toArray();
    System.out.printf("%s: mean %.2f ms, median %.1f, p99 %.0f, max %.0f; %.1f MB allocated, %.2f MB replies; passes %s; DIFFER %s%n", dir.getFileName(),
        Arrays.stream(ms).average().orElse(0), sorted[sorted.length / 2], sorted[(int) Math.ceil(.99 * sorted.length) - 1], sorted[sorted.length - 1],
        Arrays.stream(runs).mapToDouble(Timed::mb).average().orElse(0), Arrays.stream(runs).mapToDouble(r -> r.answer.sketch().bytes() / 1e6).average().orElse(0), means, differ);
    if (Boolean.getBoolean("kinds")) {
      IntStream.range(0, ms.length).boxed().collect(Collectors.groupingBy(i -> questions.get(i).kind().label(), TreeMap::new, Collectors.summarizingDouble(i -> ms[i])))
          .forEach((kind, s) -> System.out.printf("  %-14s %3d plans, mean %5.1f, max %4.0f%n", kind, s.getCount(), s.getAverage(), s.getMax()));
      IntStream.range(0, ms.length).boxed().sorted(Comparator.comparingDouble(i -> -ms[i])).limit(16).forEach(i ->
          System.out.printf("  #%d %s k=%d: %.0f ms, %.0f MB, %s%n", numbers[i], questions.get(i).kind().label(), questions.get(i).request().k(), ms[i], runs[i].mb, runs[i].answer.sketch()));
    }
  }
}
