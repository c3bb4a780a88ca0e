package reach.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class OrderedPermitsTest {
  @Test
  void briefWorkGoesFirstAndLongWorkInOrderOfArrival() {
    var permits = new OrderedPermits(1);
    List<Integer> served = new CopyOnWriteArrayList<>();
    permits.acquire(/* isLong= */ true, 0);
    for (int arrival : List.of(3, 1, 4, 2)) {
      Thread.startVirtualThread(
          () -> {
            permits.acquire(/* isLong= */ arrival < 4, arrival);
            served.add(arrival);
            permits.release();
          });
    }
    await().until(() -> permits.waiting() == 4);

    permits.release();

    await().until(() -> served.size() == 4);
    assertThat(served).containsExactly(4, 1, 2, 3);
  }
}
