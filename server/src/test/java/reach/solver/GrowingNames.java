package reach.solver;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.names.FixedNames;
import reach.plan.Names;

/// A dictionary that gains one more name at an awkward moment.
final class GrowingNames implements Names {
  private final Names all;
  private final Queue<IntConsumer> pending = new ConcurrentLinkedQueue<>();
  private volatile int size;

  GrowingNames(int size) {
    this.size = size;
    all = FixedNames.of(IntStream.rangeClosed(0, size).mapToObj(i -> "s/" + i).toList());
  }

  /// Adds the name just after a query next reads the size, and passes on its number.
  void growOnceCounted(IntConsumer then) {
    pending.add(then);
  }

  @Override
  public int size() {
    int counted = size;
    IntConsumer then =
        Thread.currentThread().getName().startsWith("worker") ? pending.poll() : null;
    if (then != null) {
      size = counted + 1;
      then.accept(counted);
    }
    return counted;
  }

  @Override
  public int find(String name) {
    int number = all.find(name);
    return number < size ? number : -1;
  }

  @Override
  public String name(int segment) {
    return all.name(segment);
  }

  @Override
  public int compare(int left, int right) {
    return all.compare(left, right);
  }

  @Override
  public RoaringBitmap withPrefixes(List<String> prefixes) {
    return all.withPrefixes(prefixes).selectRange(0, size);
  }
}
