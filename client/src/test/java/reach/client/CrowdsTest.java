package reach.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CrowdsTest {
  private static final URI GATEWAY = URI.create("http://a");
  private static final String PLANS = "/v1/plans";

  private final Crowds crowds = new Crowds();

  @Test
  void aCallIsNotCopiedToWhereACrowdHasWaitedAsLong() {
    LongStream.range(1, Gateways.CROWD).forEach(start -> crowds.began(GATEWAY, PLANS, start));
    assertThat(crowds.waitsAsLong(GATEWAY, PLANS, 0, 1_000)).as("too few calls").isFalse();

    crowds.began(GATEWAY, PLANS, 1);
    assertThat(crowds.waitsAsLong(GATEWAY, PLANS, 0, 1_000)).isTrue();
    assertThat(crowds.waitsAsLong(GATEWAY, "/v1/reach", 0, 1_000)).isFalse();
    assertThat(crowds.waitsAsLong(URI.create("http://b"), PLANS, 0, 1_000)).isFalse();
  }

  @Test
  void aFewDearCallsDoNotHideThatAGatewayHasMovedOn() {
    LongStream.range(0, 20).forEach(start -> crowds.began(GATEWAY, PLANS, start));
    for (long start = 5; start < 20; start++) {
      crowds.ended(GATEWAY, PLANS, start);
      crowds.began(GATEWAY, PLANS, 900 + start);
    }

    assertThat(crowds.waitsAsLong(GATEWAY, PLANS, 0, 1_000)).isFalse();
    assertThat(crowds.waitsAsLong(GATEWAY, PLANS, 800, 1_000)).isTrue();
  }
}
