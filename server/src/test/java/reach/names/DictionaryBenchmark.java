package reach.names;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import org.apache.commons.io.file.PathUtils;
import reach.plan.Names;

/// Times a dictionary over a catalog in memory. Its one argument is the number of names.
final class DictionaryBenchmark {
  private static final int LIST = 25_000;

  private DictionaryBenchmark() {}

  static void main(String[] args) throws IOException {
    int count = Integer.parseInt(args[0]);
    Path dir = Files.createTempDirectory("dictionary");
    var catalog = new MemoryCatalog();
    try (var dictionary = Dictionary.open(dir, catalog)) {
      long nanos = 0;
      for (int from = 0; from < count; from += LIST) {
        NameList names = Samples.list(Samples.names(from, from + LIST));
        nanos += time(() -> dictionary.intern(names, Samples.patient()));
      }
      report("intern, ns a name", (double) nanos / count);
      report("log, bytes a name", (double) catalog.bytesLogged() / count);
      report("memory, bytes a name", (double) dictionary.bytesUsed() / count);
    }
    try (var dictionary = Dictionary.open(dir, catalog)) {
      report("restart, ms", time(() -> dictionary.sync(Samples.patient())) / 1e6);
      report(
          "prefix before sorting, ms",
          time(() -> dictionary.names().withPrefixes(List.of("vendor7/"))) / 1e6);
      for (int round = 0; round < 3; round++) {
        timeLookups(dictionary, new Random(round));
      }
    }
    PathUtils.deleteDirectory(dir);
    NameTable sorted =
        FixedNames.table(
            new AbstractList<>() {
              @Override
              public String get(int number) {
                return Samples.name(number);
              }

              @Override
              public int size() {
                return count;
              }
            });
    timePrefixes("one prefix of 0.5%", sorted, 100, round -> List.of("vendor" + round + "/"));
    timePrefixes(
        "one prefix of 0.01%", sorted, 100, round -> List.of("vendor" + round + "/topic7/"));
    for (int many : new int[] {5_000, 100_000}) {
      timePrefixes(
          many + " prefixes", sorted, 3, round -> draw(sorted, new Random(round + 2), many));
    }
    timeUnmatched("one, matched", sorted, List.of("vendor7/"));
    timeUnmatched("one, unmatched", sorted, List.of("Vendor7/"));
    List<String> spread = draw(sorted, new Random(1), 5000);
    timeUnmatched("5,000 matched", sorted, spread);
    timeUnmatched("5,000 matched again", sorted, spread);
    List<String> padded = spread.stream().map(name -> name + " ").toList();
    timeUnmatched("5,000 unmatched", sorted, padded);
    timeUnmatched("5,000 unmatched again", sorted, padded);
  }

  private static void timeUnmatched(String label, Names names, List<String> prefixes) {
    names.withPrefixes(prefixes); // as a plan does first, to find its pool
    report(
        "check " + label + ", ms", time(() -> names.unmatchedPrefixes(prefixes, _ -> true)) / 1e6);
  }

  private static void timeLookups(Dictionary dictionary, Random random) {
    int lists = 2000;
    int length = 1024;
    long bulk = 0;
    long single = 0;
    for (int round = 0; round < lists; round++) {
      NameList packed = Samples.list(draw(dictionary.names(), random, length));
      bulk += time(() -> dictionary.findAll(packed));
      List<String> names = draw(dictionary.names(), random, length);
      single += time(() -> names.forEach(dictionary.names()::find));
    }
    report("bulk look-up, ns", (double) bulk / lists / length);
    report("single look-up, ns", (double) single / lists / length);
  }

  private static List<String> draw(Names names, Random random, int count) {
    return random.ints(count, 0, names.size()).mapToObj(Samples::name).toList();
  }

  private static void timePrefixes(
      String label, Names names, int rounds, IntFunction<List<String>> prefixes) {
    long nanos = 0;
    for (int round = 0; round < rounds; round++) {
      List<String> asked = prefixes.apply(round);
      nanos += time(() -> names.withPrefixes(asked));
    }
    report(label + ", ms", nanos / 1e6 / rounds);
  }

  private static long time(Runnable work) {
    long start = System.nanoTime();
    work.run();
    return System.nanoTime() - start;
  }

  private static void report(String label, double value) {
    System.out.printf("%-28s %10.1f%n", label, value);
  }
}
