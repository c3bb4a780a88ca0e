package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.plan.PriceTable;

class PriceTablesTest {
  private static final long EACH = new PriceTable().bytes();
  private final Deadline deadline = Deadline.after(Duration.ofMinutes(1));
  private final AtomicLong held = new AtomicLong();
  private final PriceTables tables = new PriceTables(held);
  private final List<Long> fetched = new ArrayList<>();

  private PriceTables.Lease use(long version) {
    PriceTables.Lease lease = tables.lease(version);
    lease.get(
        deadline,
        () -> {
          fetched.add(version);
          return new PriceTable();
        });
    return lease;
  }

  @Test
  void theNewestTableAndTheLastPinnedOneAreFetchedOnce() {
    List.of(9L, 9L, 5L, 9L, 5L, 4L, 9L, 5L).forEach(version -> use(version).close());
    assertThat(fetched).containsExactly(9L, 5L, 4L, 5L);
    assertThat(held).hasValue(2 * EACH);
    tables.clear();
    assertThat(held).hasValue(0);
  }

  @Test
  void anOutdatedTableCountsUntilItsLastQueryEnds() {
    PriceTables.Lease slow = use(1);
    use(2).close();
    use(3).close();
    assertThat(held).hasValue(2 * EACH);
    slow.close();
    assertThat(held).hasValue(EACH);
  }

  @Test
  void aFailedFetchIsLeftToTheNextQuery() {
    try (PriceTables.Lease lease = tables.lease(1)) {
      var refusal = new Refusal(Reason.UNAVAILABLE, "a shard is missing");
      assertThatThrownBy(
              () ->
                  lease.get(
                      deadline,
                      () -> {
                        throw refusal;
                      }))
          .isSameAs(refusal);
    }
    assertThat(tables.has(1)).isFalse();
    use(1).close();
    assertThat(tables.has(1)).isTrue();
  }
}
