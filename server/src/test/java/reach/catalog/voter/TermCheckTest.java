package reach.catalog.voter;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.CatalogProtocol;
import reach.cluster.Address;
import reach.rpc.Transport;

class TermCheckTest implements Transport {
  private static final long SILENT = -1;
  private static final long DOWN = -2;
  private static final Duration NEVER = Duration.ofHours(1);

  private final List<Integer> asked = new ArrayList<>();
  private long[] terms;

  @Test
  void justEnoughVotersForAMajorityAreAsked() {
    assertThat(check(NEVER, 7, 7, 7, 7).majorityIsIn(7)).isTrue();
    assertThat(asked).containsExactly(0, 1);
  }

  @Test
  void theRestAreAskedAtOnceWhenOneDeclines() {
    assertThat(check(NEVER, 0, DOWN, 7, 7).majorityIsIn(7)).isTrue();
  }

  @Test
  void aSilentVoterIsNotAskedFirstAgain() {
    TermCheck check = check(Duration.ofMillis(1), SILENT, 7, 7, 7);
    assertThat(check.majorityIsIn(7)).isTrue();
    asked.clear();

    assertThat(check.majorityIsIn(7)).isTrue();
    assertThat(asked).containsExactly(1, 2);
  }

  @Test
  void aLeaderWhoseTermOnlyAMinorityIsInIsNotConfirmed() {
    assertThat(check(NEVER, 7, 8, DOWN, 0).majorityIsIn(7)).isFalse();
    assertThat(check(NEVER, 8, DOWN).majorityIsIn(7)).isFalse();
  }

  @Test
  void aLoneVoterIsItsOwnMajority() {
    assertThat(check(NEVER).majorityIsIn(7)).isTrue();
  }

  private TermCheck check(Duration hedgeDelay, long... othersTerms) {
    terms = othersTerms;
    return new TermCheck(
        IntStream.range(0, terms.length)
            .mapToObj(i -> new Address("host", i + 1, "n" + i))
            .toList(),
        this,
        hedgeDelay);
  }

  @Override
  public CompletableFuture<byte[]> call(
      Address to, String method, byte[] request, Deadline deadline) {
    asked.add(to.port() - 1);
    long term = terms[to.port() - 1];
    if (term == DOWN) {
      return CompletableFuture.failedFuture(new Refusal(Reason.UNAVAILABLE, "down"));
    }
    return term == SILENT
        ? new CompletableFuture<>()
        : CompletableFuture.completedFuture(CatalogProtocol.encodeNumber(term));
  }

  @Override
  public void serve(String method, Dispatcher dispatcher, Handler handler) {}
}
