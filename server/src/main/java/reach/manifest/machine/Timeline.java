package reach.manifest.machine;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.ManifestReader.ActiveSpec;
import reach.sketch.SketchSpec;

/// The catalog's time, and the snapshots and specs that can still be pinned. Immutable.
///
/// @param marks which snapshot was the newest at moments within the pin period, oldest first
/// @param pushedOut the settings of specs that were dropped before their time. No new settings are
///   taken while there are any, so they are no more than [#MAX_SPECS].
record Timeline(
    long timeMillis,
    long horizon,
    List<Sample> marks,
    List<ActiveSpec> specs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<SketchSpec> pushedOut) {
  /// The first spec of every cluster whose log does not name one. It is part of the stored format.
  static final SketchSpec FIRST_RELEASED_SPEC = new SketchSpec(0, 40_000, 12, 600_000, 1);

  /// Every query reads the specs, so they are kept few.
  static final int MAX_SPECS = 1_000;

  /// The most samples kept for one pin period. A pin can therefore last up to 1/256 of the period
  /// longer than promised.
  private static final int SAMPLES_PER_PERIOD = 256;

  record Sample(long timeMillis, long snapshot) {}

  Timeline(long timeMillis, long horizon, List<Sample> marks, List<ActiveSpec> specs) {
    this(timeMillis, horizon, marks, specs, null);
  }

  /// @param held the horizon does not pass this snapshot
  Timeline tick(long toMillis, long snapshot, int pinSeconds, long held) {
    long pinMillis = 1_000L * pinSeconds;
    var kept = new ArrayList<>(marks);
    if (kept.isEmpty()
        || toMillis - kept.getLast().timeMillis() >= pinMillis / SAMPLES_PER_PERIOD) {
      kept.add(new Sample(toMillis, snapshot));
    }
    long oldest = horizon;
    while (!kept.isEmpty() && toMillis - kept.getFirst().timeMillis() >= pinMillis) {
      oldest = Math.min(held, kept.removeFirst().snapshot());
    }
    int first = 0;
    while (first + 1 < specs.size() && specs.get(first + 1).sinceSnapshot() <= oldest) {
      first++;
    }
    // Once a kept spec has expired, so would those before it have.
    var left = List.copyOf(specs.subList(first, specs.size()));
    return new Timeline(toMillis, oldest, kept, left, first == 0 ? pushedOut : null);
  }

  Timeline begunWith(SketchSpec spec) {
    var replaced =
        specs.stream().map(s -> s.number() == 1 ? new ActiveSpec(1, 0, spec) : s).toList();
    return new Timeline(timeMillis, horizon, marks, replaced);
  }

  /// With nothing to pin before a snapshot, which this spec governs.
  Timeline from(long snapshot, ActiveSpec spec) {
    return new Timeline(timeMillis, snapshot, List.of(), List.of(spec));
  }

  /// From format level 8, where no pin ends early. Past twice [#MAX_SPECS] it takes one roll-back
  /// for each [Sample], so they add at most [#SAMPLES_PER_PERIOD] specs.
  Timeline withKeepingPins(ActiveSpec spec) {
    requireRoomFor(spec, true);
    if (specs.size() >= 2 * MAX_SPECS
        && !marks.isEmpty()
        && marks.getLast().snapshot() < specs.getLast().sinceSnapshot()) {
      throw new Refusal(
          Reason.STALE,
          "%d sketch specs can still be pinned, so only %d roll-backs are taken in a pin period"
              .formatted(specs.size(), SAMPLES_PER_PERIOD));
    }
    var more = Stream.concat(specs.stream(), Stream.of(spec)).toList();
    return new Timeline(timeMillis, horizon, marks, more, pushedOut);
  }

  /// Below format level 8.
  ///
  /// @param mayRollBack whether a spec that is kept already may come back past [#MAX_SPECS]. At
  ///   twice that many, the oldest spec's pins expire to make room.
  Timeline with(ActiveSpec spec, boolean mayRollBack) {
    requireRoomFor(spec, mayRollBack);
    var more = new ArrayList<>(specs);
    more.add(spec);
    if (more.size() <= 2 * MAX_SPECS) {
      return new Timeline(timeMillis, horizon, marks, List.copyOf(more), pushedOut);
    }
    var allGone =
        Stream.concat(gone().stream(), Stream.of(more.removeFirst().spec())).distinct().toList();
    long oldest = Math.max(horizon, more.getFirst().sinceSnapshot());
    var later = marks.stream().filter(sample -> sample.snapshot() >= oldest).toList();
    return new Timeline(timeMillis, oldest, later, List.copyOf(more), allGone);
  }

  private void requireRoomFor(ActiveSpec spec, boolean mayRollBack) {
    boolean rollsBack =
        mayRollBack
            && (gone().contains(spec.spec())
                || specs.stream().anyMatch(s -> s.spec().equals(spec.spec())));
    if (specs.size() >= MAX_SPECS && !rollsBack) {
      throw new Refusal(
          Reason.OVERLOADED,
          MAX_SPECS
              + " sketch specs can still be pinned; wait for one to expire, or roll back to one of them");
    }
  }

  private List<SketchSpec> gone() {
    return pushedOut == null ? List.of() : pushedOut;
  }
}
