package reach.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.cluster.NodeConfig;
import reach.manifest.Configs;
import reach.manifest.Slot;
import reach.rpc.Transport;
import reach.runtime.Host;
import reach.sketch.Household;
import reach.store.LookUps;

/// The replica is n0, which has the first share. Its peers never answer a call.
class SharedLookUpsTest {
  private static final int SHARE = 3_200;
  private static final int PLACES = LookUps.SHARES * SHARE;
  private static final int SAMPLE = SHARE / 32;
  private static final long DIGEST = 77;
  private static final Slot SLOT = new Slot(10, 2);
  private static final BitSet TRUTH =
      BitSet.valueOf(new Random(1).longs(PLACES / Long.SIZE).toArray());

  private final NodeConfig config = Configs.of(3, 3, 1);
  private final List<ShareBits> sent = new ArrayList<>();
  private final List<Disputes.Difference> differences = new ArrayList<>();
  private final SharedLookUps replica =
      new SharedLookUps(
          Host.of(config, new SilentPeers(), new SimpleMeterRegistry()),
          0,
          config::founders,
          differences::add);
  private Runnable afterEachSearch = () -> {};
  private int searched;

  @Test
  void withNoBitsItSearchesEachChangeOnceAndSendsEveryShare() {
    assertThat(answer(SLOT)).isEqualTo(PLACES);
    assertThat(sent)
        .containsExactlyElementsOf(
            IntStream.of(0, 0, 1, 1, 2, 2).mapToObj(share -> right("n0", SLOT, share)).toList());
  }

  @Test
  void withBitsItSearchesOnlyItsShareAndASampleAndPassesNoneOn() {
    replica.receive(right("n1", SLOT, 1));
    replica.receive(right("n2", SLOT, 2));
    assertThat(answer(SLOT)).isEqualTo(SHARE + 2 * SAMPLE);
    assertThat(sent).containsOnly(right("n0", SLOT, 0));
  }

  @Test
  void bitsThatComeWhileItSearchesEndTheSearch() {
    replica.receive(right("n1", new Slot(9, 2), 1));
    replica.receive(right("n2", new Slot(9, 2), 2));
    afterEachSearch =
        () -> {
          if (searched > SHARE + SHARE / 8) {
            replica.receive(right("n1", SLOT, 1));
            replica.receive(right("n2", SLOT, 2));
          }
        };
    assertThat(answer(SLOT)).isBetween(SHARE + SHARE / 8, SHARE + SHARE / 4);
  }

  @Test
  void aSilentPeersShareIsSearchedWholeAndBeforeALivePeersShare() {
    replica.receive(right("n1", new Slot(9, 2), 1));
    var progress = new ArrayList<Integer>();
    afterEachSearch = () -> progress.add(searched);
    answer(SLOT);
    assertThat(progress).startsWith(SHARE, 2 * SHARE, 2 * SHARE + SAMPLE);
    assertThat(sent).extracting(ShareBits::share).containsExactly(0, 0, 2, 2, 1, 1);
  }

  @Test
  void aReplicaThatIsBehindSearchesOnlySamples() {
    IntStream.range(0, 3).forEach(share -> replica.receive(right("n1", SLOT, share)));
    assertThat(answer(SLOT)).isEqualTo(3 * SAMPLE);
    assertThat(sent).isEmpty();
  }

  @Test
  void misplacedBitsAreRejectedEvenIfASampleWouldPassThem() {
    BitSet bits = right("n1", SLOT, 1).present();
    var tooMany = (BitSet) bits.clone();
    tooMany.set(SHARE);
    List.of(
            new ShareBits(0, "n1", new Slot(9, 2), DIGEST, 1, bits),
            new ShareBits(0, "n1", new Slot(11, 2), DIGEST, 1, bits),
            new ShareBits(0, "n1", new Slot(10, 1), DIGEST, 1, bits),
            new ShareBits(0, "n1", SLOT, DIGEST + 1, 1, bits),
            new ShareBits(0, "n7", SLOT, DIGEST, 1, bits),
            new ShareBits(0, "n1", SLOT, DIGEST, 3, bits),
            new ShareBits(0, "n1", SLOT, DIGEST, 1, tooMany))
        .forEach(replica::receive);
    assertThat(answer(SLOT)).isEqualTo(PLACES);
    assertThat(differences).isEmpty();
  }

  @Test
  void aMessageWithAnyBitFlippedIsRefused() {
    byte[] message = right("n1", SLOT, 1).toBytes();
    assertThat(ShareBits.read(message)).isEqualTo(right("n1", SLOT, 1));
    for (int bit = 0; bit < Byte.SIZE * message.length; bit++) {
      byte[] damaged = message.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      assertThatThrownBy(() -> ShareBits.read(damaged)).isInstanceOf(Refusal.class);
    }
  }

  @Test
  void aSenderThatDiffersIsDisputedAndNeverTrustedAgain() {
    // The sample misses this share's one wrong bit 31 times in 32, and the next share is all wrong.
    ShareBits slightly = right("n1", SLOT, 1);
    slightly.present().flip(5);
    ShareBits wholly = right("n1", SLOT, 2);
    wholly.present().flip(0, SHARE);
    replica.receive(slightly);
    replica.receive(wholly);
    assertThat(answer(SLOT)).isEqualTo(PLACES);
    assertThat(differences).hasSize(1);
    Disputes.Difference difference = differences.getFirst();
    assertThat(difference.peer()).isEqualTo("n1");
    assertThat(difference.snapshot()).isEqualTo(SLOT.snapshot() - 1);
    assertThat(difference.held()).isEqualTo(TRUTH.get(difference.pair().segment()));

    replica.receive(right("n1", SLOT.next(), 1));
    replica.receive(right("n2", SLOT.next(), 2));
    assertThat(answer(SLOT.next())).isEqualTo(2 * SHARE + SAMPLE);
  }

  @Test
  void aSilentPeerIsSentOnlyAFewMessages() {
    for (int snapshot = 1; snapshot < 50; snapshot++) {
      answer(new Slot(snapshot, 0));
    }
    assertThat(sent).hasSize(2 * 16);
  }

  @Test
  void aPeerThatIsAheadIsSentNothing() {
    replica.receive(right("n1", SLOT.next(), 1));
    replica.receive(right("n2", SLOT.next(), 2));
    answer(SLOT);
    assertThat(sent).isEmpty();
  }

  @Test
  void aFullInboxKeepsTheBitsThatAreNeededFirst() {
    int snapshots = BitsInbox.MOST_BYTES / (SHARE / Byte.SIZE) + 1;
    for (int snapshot = snapshots; snapshot > 0; snapshot--) {
      replica.receive(right("n1", new Slot(snapshot, 0), 1));
    }
    assertThat(answer(new Slot(1, 0))).isLessThan(PLACES);
    assertThat(answer(new Slot(snapshots, 0))).isEqualTo(PLACES);
  }

  private static ShareBits right(String sender, Slot slot, int share) {
    return new ShareBits(
        0, sender, slot, DIGEST, share, TRUTH.get(share * SHARE, (share + 1) * SHARE));
  }

  /// Checks the answers, and returns how many changes were searched for.
  private int answer(Slot slot) {
    searched = 0;
    assertThat(replica.answer(slot, new Searches())).isEqualTo(TRUTH);
    return searched;
  }

  private final class Searches implements LookUps {
    @Override
    public long digest() {
      return DIGEST;
    }

    @Override
    public int startOf(int share) {
      return share * SHARE;
    }

    @Override
    public void search(int[] places, BitSet present) {
      IntStream.of(places).filter(TRUTH::get).forEach(present::set);
      searched += places.length;
      afterEachSearch.run();
    }

    @Override
    public Pair pairAt(int place) {
      return new Pair(new Household(0, 0), place);
    }
  }

  private final class SilentPeers implements Transport {
    @Override
    public CompletableFuture<byte[]> call(
        Address to, String method, byte[] request, Deadline deadline) {
      sent.add(ShareBits.read(request));
      return new CompletableFuture<>();
    }

    @Override
    public void serve(String method, Handler handler) {}
  }
}
