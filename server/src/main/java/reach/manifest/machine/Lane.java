package reach.manifest.machine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.manifest.ChangeRequest.Kind;
import reach.manifest.IdempotencyKey;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// What the [FenceTable] knows of the changes of one team's token, or of all other senders. Its
/// names are a stored format.
///
/// @param barriers for adds, removals and settings, in that order
/// @param unused the latest changes that were given a turn, and have not ended since
/// @param addedAt the mark that its latest add made. From format level 8, only batches count.
record Lane(List<Barrier> barriers, @Nullable Turn turn, List<Grant> unused, long addedAt) {
  static final long NO_SENDER = -1;
  static final Lane EMPTY =
      new Lane(
          Collections.nCopies(Kind.values().length, new Barrier(0, NO_SENDER, 0)),
          null,
          List.of(),
          0);

  private static final int MAX_UNUSED = 256;

  /// When the latest change of one kind began, who sent it, and when the latest of any other sender
  /// began. A sender need not yield to its own: it takes a new number once it gives up on a change.
  record Barrier(long latest, long sender, long ofOthers) {
    long facing(long asker) {
      return asker == sender && asker != NO_SENDER ? ofOthers : latest;
    }

    Barrier with(long began, long by) {
      if (by == sender) {
        return new Barrier(Math.max(latest, began), sender, ofOthers);
      }
      return began > latest
          ? new Barrier(began, by, latest)
          : new Barrier(latest, sender, Math.max(ofOthers, began));
    }

    Barrier with(Barrier other) {
      return with(other.ofOthers, NO_SENDER).with(other.latest, other.sender);
    }
  }

  /// @param seen the mark in the fence that was overtaken
  record Grant(IdempotencyKey key, long seen) {}

  Barrier barrier(Kind kind) {
    return barriers.get(indexOf(kind));
  }

  /// @param mark the new [#addedAt], if the change adds
  Lane after(Kind kind, long began, long sender, long mark) {
    var next = new ArrayList<>(barriers);
    next.set(indexOf(kind), barrier(kind).with(began, sender));
    return new Lane(next, turn, unused, kind == Kind.ADDS ? mark : addedAt);
  }

  Lane withBarriersOf(Lane other) {
    return new Lane(
        IntStream.range(0, barriers.size())
            .mapToObj(kind -> barriers.get(kind).with(other.barriers.get(kind)))
            .toList(),
        turn,
        unused,
        Math.max(addedAt, other.addedAt));
  }

  Lane with(@Nullable Turn next) {
    return new Lane(barriers, next, unused, addedAt);
  }

  /// Whether this mark has had its turn. A sender that does not read the mark again would use no
  /// other either. Changes that were sent together may still join one turn.
  boolean hasWasted(Grant asked) {
    return unused.stream()
        .filter(given -> given.seen == asked.seen)
        .anyMatch(
            given -> given.equals(asked) || turn == null || !turn.members().contains(given.key));
  }

  Lane granting(Grant grant, Turn joined) {
    List<Grant> others = without(grant.key).unused;
    Stream<Grant> kept = others.stream().skip(others.size() < MAX_UNUSED ? 0 : 1);
    return new Lane(barriers, joined, Stream.concat(kept, Stream.of(grant)).toList(), addedAt);
  }

  /// Once the change with this key has ended.
  Lane without(IdempotencyKey key) {
    if (turn == null && unused.isEmpty()) {
      return this;
    }
    return new Lane(
        barriers,
        turn == null ? null : turn.without(key),
        unused.stream().filter(given -> !given.key.equals(key)).toList(),
        addedAt);
  }

  Lane at(long nowMillis) {
    return turn == null ? this : with(turn.at(nowMillis));
  }

  private static int indexOf(Kind kind) {
    return switch (kind) {
      case ADDS -> 0;
      case REMOVES -> 1;
      case SETS -> 2;
    };
  }

  /// Writes all but [#unused].
  void write(WireWriter out) {
    out.writeVarint(addedAt);
    for (Barrier barrier : barriers) {
      out.writeVarint(barrier.latest);
      out.writeLong(barrier.sender);
      out.writeVarint(barrier.ofOthers);
    }
    Turn.write(turn, out);
  }

  static Lane read(WireReader in) {
    long addedAt = in.readVarint();
    var barriers = new ArrayList<Barrier>();
    while (barriers.size() < Kind.values().length) {
      barriers.add(new Barrier(in.readVarint(), in.readLong(), in.readVarint()));
    }
    return new Lane(barriers, Turn.read(in), List.of(), addedAt);
  }
}
