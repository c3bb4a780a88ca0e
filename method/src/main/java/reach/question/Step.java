package reach.question;

import static reach.base.Checks.require;

import java.util.List;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// One snapshot's net change in the segments' sizes and the population, in one group or in several.
///
/// @param parts tallies that add up to [#sums]. A solver applies them one by one, which costs less
///   than adding them up.
public record Step(long snapshot, List<Tally> parts) {
  private static final int HEADER_BYTES = 48;

  public Step(long snapshot, Tally sums) {
    this(snapshot, List.of(sums));
  }

  /// The step of different groups together.
  public static Step merge(List<Step> steps) {
    long snapshot = steps.getFirst().snapshot;
    require(
        steps.stream().allMatch(step -> step.snapshot == snapshot),
        "steps of different snapshots cannot be merged");
    return new Step(snapshot, steps.stream().flatMap(step -> step.parts.stream()).toList());
  }

  /// The whole change. It lists every segment with a changed pair, even if the changes cancel.
  public Tally sums() {
    return parts.size() == 1 ? parts.getFirst() : Tally.sum(parts);
  }

  /// One more than the highest segment with a changed pair.
  public int segmentLimit() {
    return parts.stream().mapToInt(Tally::limit).max().orElse(0);
  }

  /// About what it takes, in memory or on the wire.
  public long bytes() {
    return HEADER_BYTES + parts.stream().mapToLong(Tally::bytes).sum();
  }

  public void write(WireWriter out) {
    out.writeVarint(snapshot);
    sums().write(out);
  }

  public static Step read(WireReader in) {
    return new Step(in.readVarint(), Tally.read(in));
  }
}
