package reach.stream;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import reach.plan.SizeTable;
import reach.question.Step;
import reach.question.Tally;
import reach.wire.WireReader;

/// A solver's processor time for each change that it follows, apart from the network. Changes fall
/// evenly on all segments, which is the worst case.
///
/// Arguments: segments, sections, and changes in a step.
public final class FollowerBenchmark {
  private static final int STEPS = 40;

  private FollowerBenchmark() {}

  public static void main(String[] args) {
    int segments = Integer.parseInt(args[0]);
    int sections = Integer.parseInt(args[1]);
    int changes = Integer.parseInt(args[2]);
    var random = new SplittableRandom(1);
    List<List<byte[]>> steps = new ArrayList<>();
    for (int i = 0; i < STEPS; i++) {
      steps.add(
          IntStream.range(0, sections)
              .mapToObj(_ -> StepReply.encode(part(segments, changes / sections, random)))
              .toList());
    }
    var table = new SizeTable();
    IntStream.range(0, segments)
        .forEach(segment -> table.add(segment, 1 + segments / (1 + random.nextInt(segments))));
    int[] plain = new int[segments];
    long[] least = {Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE};
    for (int pass = 0; pass < 12; pass++) {
      long[] nanos = new long[least.length];
      for (List<byte[]> step : steps) {
        long start = cpu();
        List<Step> parts = step.stream().map(bytes -> Step.read(new WireReader(bytes))).toList();
        long decoded = cpu();
        Step merged = Step.merge(parts);
        long joined = cpu();
        merged.parts().forEach(table::add);
        nanos[2] += cpu() - joined;
        nanos[1] += joined - decoded;
        nanos[0] += decoded - start;
        nanos[3] += missNanos(plain, changes, random);
      }
      IntStream.range(0, least.length).forEach(i -> least[i] = Math.min(least[i], nanos[i]));
    }
    double count = (double) STEPS * changes;
    System.out.printf(
        "ns a change: decode %.1f, merge %.1f, add %.1f; a bare increment %.1f; %.1f bytes%n",
        least[0] / count,
        least[1] / count,
        least[2] / count,
        least[3] / count,
        steps.stream().flatMap(List::stream).mapToLong(bytes -> bytes.length).sum() / count);
  }

  /// The floor: the same number of increments in a plain array, with the places at hand.
  private static long missNanos(int[] plain, int changes, SplittableRandom random) {
    int[] places = random.ints(changes, 0, plain.length).toArray();
    long start = cpu();
    for (int place : places) {
      plain[place]++;
    }
    return cpu() - start;
  }

  private static Step part(int segments, int changes, SplittableRandom random) {
    var counts = new TreeMap<Integer, Integer>();
    for (int i = 0; i < changes; i++) {
      counts.merge(random.nextInt(segments), 1, Integer::sum);
    }
    var sums = new Tally.Builder();
    counts.forEach(sums::add);
    return new Step(1, sums.build());
  }

  private static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
