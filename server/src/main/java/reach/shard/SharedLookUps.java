package reach.shard;

import static reach.store.LookUps.SHARES;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.manifest.Slot;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.store.LookUps;

/// Divides a group's look-ups among its replicas, none of which ever waits for another.
///
/// For each slice, a replica:
///
/// 1. searches its own share, and then any whose owner is behind or silent;
/// 2. searches a random sample of the other shares;
/// 3. searches the rest of those, a little at a time.
///
/// It sends its peers the bits of each share that it finishes. It leaves a share as soon as its
/// bits have come, and takes them if they agree with all that it has found for itself.
///
/// So it never searches for a change twice, and with no peers it does only what it would alone. If
/// any bit differs, it takes no more from that sender, and opens a [dispute][Disputes].
///
/// Only the thread that applies may call [#answer].
final class SharedLookUps {
  static final String METHOD = "shard.bits";

  private static final Logger LOG = LoggerFactory.getLogger(SharedLookUps.class);

  /// One in this many of a peer's bits is checked, and [#LEAST_SAMPLE] of each message.
  private static final int SAMPLED = 32;

  private static final int LEAST_SAMPLE = 4;

  /// A share whose bits are expected is searched in steps, and the inbox is read after each. They
  /// double from this part of it, and from [#LEAST_STEP] places. A step's reads go to the disk
  /// together, so small ones cost more for each page, and large ones run on after the bits come.
  private static final int FIRST_STEP = 16;

  private static final int LEAST_STEP = 32;

  /// A peer with this many messages unanswered gets no more, so a paused one holds little memory.
  private static final int MOST_UNANSWERED = 16;

  private static final byte[] NOTHING = {};

  private final Host host;
  private final int group;
  private final Supplier<List<Member>> keepers;
  private final Consumer<Disputes.Difference> differences;
  private final BitsInbox inbox = new BitsInbox();
  private final Set<String> distrusted = new HashSet<>();
  private final Map<String, Semaphore> unanswered = new ConcurrentHashMap<>();

  /// By peer, the snapshot of its last message. It has no use for bits of earlier ones.
  private final Map<String, Long> reached = new ConcurrentHashMap<>();

  private final Counter ownAnswers;
  private final Counter peersAnswers;
  private final Counter rejected;

  /// The snapshot of the last slice that was answered.
  private long previous;

  /// @param keepers the nodes that should have a replica of the group now
  /// @param differences must not block
  SharedLookUps(
      Host host,
      int group,
      Supplier<List<Member>> keepers,
      Consumer<Disputes.Difference> differences) {
    this.host = host;
    this.group = group;
    this.keepers = keepers;
    this.differences = differences;
    ownAnswers = host.meters().counter("reach.shard.lookups", "by", "self");
    peersAnswers = host.meters().counter("reach.shard.lookups", "by", "peer");
    rejected = host.meters().counter("reach.shard.bits.rejected");
  }

  static void serve(Host host, IntFunction<SharedLookUps> ofGroup) {
    host.transport()
        .serve(
            METHOD,
            (message, _) -> {
              ShareBits bits = ShareBits.read(message);
              ofGroup.apply(bits.group()).receive(bits);
              return NOTHING;
            });
  }

  void receive(ShareBits bits) {
    reached.put(bits.sender(), bits.slot().snapshot());
    inbox.add(bits);
  }

  /// The places whose pairs are present.
  BitSet answer(Slot slot, LookUps lookUps) {
    BitSet present = new Round(slot, lookUps, keepers.get()).answer();
    previous = slot.snapshot();
    return present;
  }

  /// The work on one slice.
  private final class Round {
    private final Slot slot;
    private final LookUps lookUps;
    private final List<Member> members;
    private final BitSet present = new BitSet();
    private final BitSet searched = new BitSet();
    private final BitSet sampled = new BitSet();

    /// The messages that have been taken from the inbox, and fit.
    private final List<ShareBits> offers = new ArrayList<>();

    Round(Slot slot, LookUps lookUps, List<Member> members) {
      this.slot = slot;
      this.lookUps = lookUps;
      this.members = members;
    }

    BitSet answer() {
      // A move puts its incoming node last, so the holders keep their shares and their cached
      // lists.
      int own = Math.max(0, members.stream().map(Member::name).toList().indexOf(host.name()));
      int[] order = IntStream.range(own, own + SHARES).map(share -> share % SHARES).toArray();
      int[] expected = IntStream.of(order).skip(1).filter(this::isExpected).toArray();
      for (int share : order) {
        if (IntStream.of(expected).noneMatch(each -> each == share)) {
          settle(share, sizeOf(share));
        }
      }
      sample(expected);
      for (int share : expected) {
        settle(share, Math.max(LEAST_STEP, sizeOf(share) / FIRST_STEP));
      }
      // A later share may have shown that the sender of an earlier one is wrong.
      if (offers.stream().anyMatch(offer -> distrusted.contains(offer.sender()))) {
        int[] taken = unsearched(0, lookUps.startOf(SHARES), Integer.MAX_VALUE);
        present.and(searched);
        search(taken);
      }
      ownAnswers.increment(searched.cardinality());
      peersAnswers.increment(lookUps.startOf(SHARES) - searched.cardinality());
      return present;
    }

    /// Whether the share's owner is keeping up, so that its bits may be on their way.
    private boolean isExpected(int share) {
      if (share >= members.size()) {
        return false;
      }
      String owner = members.get(share).name();
      return reached.getOrDefault(owner, -1L) >= previous && !distrusted.contains(owner);
    }

    private int sizeOf(int share) {
      return lookUps.startOf(share + 1) - lookUps.startOf(share);
    }

    private void settle(int share, int firstStep) {
      int start = lookUps.startOf(share);
      int end = lookUps.startOf(share + 1);
      for (int step = firstStep; start < end && !takeOffers(share); step *= 2) {
        if (searched.nextClearBit(start) >= end) {
          send(share, present.get(start, end));
          return;
        }
        search(unsearched(start, end, step));
      }
    }

    private int[] unsearched(int start, int end, int most) {
      int[] places = new int[Math.min(most, end - start)];
      int count = 0;
      for (int at = start; at < end && count < places.length; at++) {
        places[count] = at;
        count += searched.get(at) ? 0 : 1;
      }
      return Arrays.copyOf(places, count);
    }

    /// Each replica draws its own, so that together they check more.
    private void sample(int... shares) {
      IntStream.Builder places = IntStream.builder();
      for (int share : shares) {
        int start = lookUps.startOf(share);
        int size = sizeOf(share);
        if (size > 0 && !sampled.get(share)) {
          sampled.set(share);
          int stride = Math.clamp(size / LEAST_SAMPLE, 1, SAMPLED);
          for (int at = Math.floorMod(host.scheduler().drawLot(), stride);
              at < size;
              at += stride) {
            places.add(start + at);
          }
        }
      }
      search(places.build().filter(place -> !searched.get(place)).toArray());
    }

    private void search(int[] places) {
      if (places.length > 0) {
        lookUps.search(places, present);
        for (int place : places) {
          searched.set(place);
        }
      }
    }

    /// Says whether a peer's bits have settled a share.
    private boolean takeOffers(int share) {
      for (ShareBits bits : inbox.take(slot.snapshot())) {
        if (fits(bits)) {
          offers.add(bits);
        } else {
          rejected.increment();
        }
      }
      for (ShareBits offer : offers) {
        if (offer.share() == share && !distrusted.contains(offer.sender()) && agrees(offer)) {
          int start = lookUps.startOf(share);
          offer.present().stream().forEach(at -> present.set(start + at));
          return true;
        }
      }
      return false;
    }

    private boolean fits(ShareBits bits) {
      int share = bits.share();
      return bits.slot().equals(slot)
          && bits.digest() == lookUps.digest()
          && members.stream().anyMatch(member -> member.name().equals(bits.sender()))
          && share >= 0
          && share < SHARES
          && bits.present().length() <= sizeOf(share)
          && !distrusted.contains(bits.sender());
    }

    private boolean agrees(ShareBits offer) {
      sample(offer.share());
      int start = lookUps.startOf(offer.share());
      int end = lookUps.startOf(offer.share() + 1);
      BitSet differing = present.get(start, end);
      differing.xor(offer.present());
      differing.and(searched.get(start, end));
      if (differing.isEmpty()) {
        return true;
      }
      int place = start + differing.nextSetBit(0);
      LOG.error(
          "{} finds other pairs in {} before snapshot {}, and its look-ups will not be used again",
          offer.sender(),
          host.config().sharding().describe(group),
          slot.snapshot());
      distrusted.add(offer.sender());
      rejected.increment();
      differences.accept(
          new Disputes.Difference(
              offer.sender(), slot.snapshot() - 1, lookUps.pairAt(place), present.get(place)));
      return false;
    }

    /// Only bits that this replica found for itself are ever sent, so a wrong one has one source.
    private void send(int share, BitSet bits) {
      byte[] message =
          new ShareBits(group, host.name(), slot, lookUps.digest(), share, bits).toBytes();
      Deadline deadline = host.scheduler().after(Timing.QUICK_TIMEOUT);
      for (Member peer : members) {
        Semaphore room =
            unanswered.computeIfAbsent(peer.name(), _ -> new Semaphore(MOST_UNANSWERED));
        if (!peer.name().equals(host.name())
            && reached.getOrDefault(peer.name(), 0L) <= slot.snapshot()
            && room.tryAcquire()) {
          var _ =
              host.transport()
                  .call(peer.rpc(), METHOD, message, deadline)
                  .whenComplete((_, _) -> room.release());
        }
      }
    }
  }
}
