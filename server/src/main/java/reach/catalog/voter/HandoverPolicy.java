package reach.catalog.voter;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.function.IntSupplier;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Clock;

/// Decides whether one voter is slow, and whether it should give up the lead. Thread-safe.
///
/// A voter is slow if its best of the last few samples is much worse than another's worst. If the
/// lead itself makes a voter slow, the next leader is slow from the start. So after a handover a
/// leader waits for long, unless it has first been quick in office.
///
/// A voter that is cut off, by its [Links], counts as slow too. The cluster may be down for as long
/// as it leads, so its wait is short. So is that of a leader which reaches too few voters to
/// compare itself. One that only misses a few nodes is slow in the ordinary way.
final class HandoverPolicy {
  static final int SAMPLES = 4;
  static final Duration PROVEN_AFTER = Duration.ofSeconds(30);
  static final Duration HOLD_DOWN = Duration.ofMinutes(5);
  static final Duration CUT_OFF_HOLD_DOWN = Duration.ofSeconds(10);

  /// After a cut, each voter's connections come back in their own time, up to 9 s apart.
  private static final Duration FEW_MISSED_FOR = Duration.ofSeconds(10);

  /// A voter that has taken no sample for this long was paused, or out of touch. The others then
  /// measured a time that it did not, and may have been slow only because it was missing.
  private static final Duration LONGEST_GAP = Duration.ofSeconds(2);

  /// What a voter tells the others.
  ///
  /// @param votersReached the others that answered its last round
  /// @param worst of its last samples, if it has enough, they had no gap and it is not cut off
  /// @param fewest of its last samples, if it has enough and they had no gap
  /// @param slowness why it is slow, if it is
  /// @param handover its own, within the last [#HOLD_DOWN]
  record Report(
      String voter,
      List<String> votersReached,
      @Nullable Latency worst,
      @Nullable Links fewest,
      @Nullable String slowness,
      @Nullable Handover handover) {}

  record Handover(long secondsAgo, String cause) {}

  /// One round's measurements.
  record Sample(Latency latency, Links links) {}

  private final String self;
  private final IntSupplier voters;
  private final Clock clock;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private List<Report> others = List.of();
  private Optional<String> slowness = Optional.empty();
  private Optional<String> cutOff = Optional.empty();
  private List<String> votersReached = List.of();
  private long linkedNanos;
  private long missedNoneNanos;
  private int roundsWithoutMajority;
  private boolean proven;
  private long quickSinceNanos;
  private long sampleNanos;
  private int samplesSinceGap;

  /// When the latest known handover stops holding leaders down. It outlasts that voter's reports.
  private long heldUntilNanos;

  private long handoverNanos;
  private @Nullable String handoverCause;

  HandoverPolicy(String self, IntSupplier voters, Clock clock) {
    this.self = self;
    this.voters = voters;
    this.clock = clock;
    quickSinceNanos = clock.nanos();
    sampleNanos = quickSinceNanos;
    linkedNanos = quickSinceNanos;
    missedNoneNanos = quickSinceNanos;
    heldUntilNanos = quickSinceNanos;
  }

  /// Takes one round's results, and says whether this voter must hand over now.
  ///
  /// @param reached the other voters that answered at all
  /// @param heard from those of them that have caught up
  synchronized boolean update(
      Sample sample, List<String> reached, List<Report> heard, boolean leads) {
    others = heard;
    votersReached = reached;
    samplesSinceGap = isInGap() ? 1 : Math.min(SAMPLES, samplesSinceGap + 1);
    sampleNanos = clock.nanos();
    samples.addLast(sample);
    if (samples.size() > SAMPLES) {
      samples.removeFirst();
    }
    roundsWithoutMajority =
        reached.size() < voters.getAsInt() / 2 ? Math.min(SAMPLES, roundsWithoutMajority + 1) : 0;
    Optional<String> alone = findAlone().filter(_ -> leads);
    Optional<String> missed = findMissed();
    if (missed.isEmpty()) {
      missedNoneNanos = clock.nanos();
    }
    cutOff = findCutOff().or(() -> alone);
    slowness =
        cutOff
            .or(this::findSlowness)
            .or(() -> missed.filter(_ -> since(missedNoneNanos).compareTo(FEW_MISSED_FOR) >= 0));
    if (!leads || cutOff.isEmpty()) {
      linkedNanos = clock.nanos();
    }
    if (!leads || slowness.isPresent()) {
      quickSinceNanos = clock.nanos();
    }
    proven = leads && (proven || since(quickSinceNanos).compareTo(PROVEN_AFTER) >= 0);
    // One that is alone can lead only if Raft's own connections reach a majority.
    boolean othersCanElect = alone.isPresent() || heard.stream().anyMatch(this::canBeElected);
    reports().map(Report::handover).filter(Objects::nonNull).forEach(this::holdDownAfter);
    boolean heldDown =
        !proven
            && since(heldUntilNanos).isNegative()
            && since(linkedNanos).compareTo(CUT_OFF_HOLD_DOWN) < 0;
    if (!leads || slowness.isEmpty() || !othersCanElect || heldDown) {
      return false;
    }
    handoverNanos = clock.nanos();
    handoverCause = slowness.get();
    proven = false;
    return true;
  }

  synchronized Report report() {
    Duration age = since(handoverNanos);
    boolean steady = samplesSinceGap >= SAMPLES && !isInGap();
    return new Report(
        self,
        votersReached,
        steady && cutOff.isEmpty() ? latency(Math::max).orElse(null) : null,
        steady ? links(Math::min).orElse(null) : null,
        slowness.orElse(null),
        handoverCause != null && age.compareTo(HOLD_DOWN) < 0
            ? new Handover(age.toSeconds(), handoverCause)
            : null);
  }

  /// The slow voters and the recent handovers, in sentences for an operator.
  synchronized List<String> warnings() {
    List<String> lines = new ArrayList<>();
    for (Report report : reports().toList()) {
      if (report.slowness != null) {
        lines.add("%s is a slow voter: %s.".formatted(report.voter, report.slowness));
      }
      if (report.handover != null) {
        lines.add(
            "%s handed over the lead %d s ago: %s."
                .formatted(report.voter, report.handover.secondsAgo, report.handover.cause));
      }
    }
    return List.copyOf(lines);
  }

  /// Whether another voter reaches a majority without this one.
  private boolean canBeElected(Report other) {
    return other.votersReached.stream().filter(voter -> !voter.equals(self)).count()
        >= voters.getAsInt() / 2;
  }

  private boolean isInGap() {
    return since(sampleNanos).compareTo(LONGEST_GAP) > 0;
  }

  private void holdDownAfter(Handover handover) {
    long until = clock.nanos() + HOLD_DOWN.minusSeconds(handover.secondsAgo).toNanos();
    heldUntilNanos += Math.max(0, until - heldUntilNanos);
  }

  private Stream<Report> reports() {
    return Stream.concat(Stream.of(report()), others.stream());
  }

  private Optional<String> findSlowness() {
    return latency(Math::min).flatMap(best -> besideOthers(Report::worst, best::slowBeside));
  }

  /// A voter that could not take over is no standard: the lead would only go round the rest.
  private Optional<String> findCutOff() {
    Function<Report, @Nullable Links> standard = other -> canBeElected(other) ? other.fewest : null;
    return links(Math::max).flatMap(most -> besideOthers(standard, most::cutOffBeside));
  }

  /// Nodes that only this voter misses would count as dead under it. A slow voter is no standard,
  /// or each could count as slow beside the other.
  private Optional<String> findMissed() {
    Function<Report, @Nullable Links> standard =
        other -> canBeElected(other) && other.slowness == null ? other.fewest : null;
    return links(Math::max).flatMap(most -> besideOthers(standard, most::fewerBeside));
  }

  private Optional<String> findAlone() {
    return roundsWithoutMajority < SAMPLES
        ? Optional.empty()
        : Optional.of("its calls reach only %d other voters".formatted(votersReached.size()));
  }

  /// The first finding from comparing with a figure of each other voter that has it.
  private <T> Optional<String> besideOthers(
      Function<Report, @Nullable T> figure, BiFunction<String, T, Optional<String>> compare) {
    return others.stream()
        .flatMap(
            other ->
                Optional.ofNullable(figure.apply(other))
                    .flatMap(theirs -> compare.apply(other.voter, theirs))
                    .stream())
        .findFirst();
  }

  private Optional<Latency> latency(LongBinaryOperator pick) {
    return enoughSamples().map(Sample::latency).reduce((a, b) -> a.combine(b, pick));
  }

  private Optional<Links> links(IntBinaryOperator pick) {
    return enoughSamples().map(Sample::links).reduce((a, b) -> a.combine(b, pick));
  }

  private Stream<Sample> enoughSamples() {
    return samples.size() < SAMPLES ? Stream.empty() : samples.stream();
  }

  private Duration since(long nanos) {
    return Duration.ofNanos(clock.nanos() - nanos);
  }
}
