package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reach.change.Change;
import reach.change.Days;
import reach.change.SliceFormat;

class RevertDuringRollTest extends WithStores {
  /// A replica of 0.7.0 merges a header with no day away, and loses the days that lay over it.
  @Test
  void aRevertsHeaderHasADay() {
    change("/v1/expiry", "{'prefix': 'web/', 'days': 180}");
    change("/v1/batches", "segment,household\nweb/cars,ann\n");
    long before = snapshot();
    change("/v1/batches", "segment,household\nweb/cars,bob\n");

    change("/v1/reverts", "{'snapshot': %d, 'segments': ['web/cars']}".formatted(before));

    assertThat(SliceFormat.read(server.blocks.getLast().forStore(0)).getFirst())
        .isInstanceOfSatisfying(
            Change.Redate.class,
            header -> assertThat(header.day()).isBetween(1, Days.of(server.today) - 180));
  }
}
