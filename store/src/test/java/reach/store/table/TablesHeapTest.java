package reach.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import reach.store.HouseholdNumbers;
import reach.store.OwnProcess;
import reach.store.engine.state.SharedHeap;

/// A sixteenth of the buckets, each as full as in a replica of up to 48M households. So its arrays
/// are as large, and meet the same regions of the collector.
class TablesHeapTest {
  private static final int BUCKETS = HouseholdNumbers.BUCKETS / 16;
  private static final int HOUSEHOLDS = 3_000_000;
  private static final int STEP = 100_000;

  @Test
  void everyCountOfHouseholdsFitsWhatIsAllowedForIt() throws Exception {
    int mebibytes = 16 + ((HOUSEHOLDS * SharedHeap.HOUSEHOLD_BYTES) >> 20);
    OwnProcess.run("-Xmx" + mebibytes + "m", TablesHeapTest.class);
  }

  public static void main(String[] arguments) {
    assertThat(usedBytes()).isPositive();
    long before = usedBytes();
    var tables = new Tables();
    long empty = tables.bytes();
    var random = new SplittableRandom(1);
    for (int count = 1; count <= HOUSEHOLDS; count++) {
      long position = random.nextLong(HouseholdNumbers.startOf(BUCKETS));
      int number = tables.households().add(position, count);
      if (count % STEP == 0) {
        assertThat(tables.households().find(position, count)).isEqualTo(number);
        assertThat(tables.bytes() - empty).isLessThan((long) SharedHeap.HOUSEHOLD_BYTES * count);
      }
    }
    for (int segment = 0; segment < 2_000_000; segment++) {
      tables.sizes().add(segment, 1);
    }

    assertThat(usedBytes() - before).isBetween(tables.bytes() / 10 * 9, tables.bytes() / 50 * 51);
  }

  private static long usedBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
