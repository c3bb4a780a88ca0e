package reach.question;

import reach.base.Reason;
import reach.base.Refusal;
import reach.base.WireReader;
import reach.base.WireWriter;
import reach.sketch.Arc;

/// One thing that a shard group is asked about a snapshot.
public sealed interface Question {
  /// Asks for a [reach.sketch.Sketch]. The group may lower the threshold once its sketch costs more
  /// than `share` of the `budget`; the sketch's terms then say so.
  record Sample(Audience audience, Segments segments, Arc arc, int cap, int budget, int share)
      implements Question {}

  /// Asks for a [Tally] of sampled households, uncapped. For [Segments.Ranked], each counts under
  /// the first segment that holds it; otherwise all count under label 0.
  record Count(Audience audience, Segments segments, Arc arc) implements Question {}

  /// Asks for a [Tally] of the households that each segment gained after snapshot `since`.
  record Growth(long since, Segments segments) implements Question {}

  default void write(WireWriter out) {
    switch (this) {
      case Sample sample -> {
        out.writeVarint(0);
        sample.audience.write(out);
        sample.segments.write(out);
        sample.arc.write(out);
        out.writeInt(sample.cap);
        out.writeInt(sample.budget);
        out.writeInt(sample.share);
      }
      case Count count -> {
        out.writeVarint(1);
        count.audience.write(out);
        count.segments.write(out);
        count.arc.write(out);
      }
      case Growth growth -> {
        out.writeVarint(2);
        out.writeLong(growth.since);
        growth.segments.write(out);
      }
    }
  }

  static Question read(WireReader in) {
    return switch ((int) in.readVarint()) {
      case 0 ->
          new Sample(
              Audience.read(in),
              Segments.read(in),
              Arc.read(in),
              in.readInt(),
              in.readInt(),
              in.readInt());
      case 1 -> new Count(Audience.read(in), Segments.read(in), Arc.read(in));
      case 2 -> new Growth(in.readLong(), Segments.read(in));
      default -> throw new Refusal(Reason.MALFORMED, "unknown kind of question");
    };
  }
}
