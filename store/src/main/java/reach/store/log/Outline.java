package reach.store.log;

import static java.util.function.Predicate.not;

import java.util.List;
import java.util.stream.Stream;
import reach.sketch.Households;

/// A frame's entries but for its [LogEntry.Changed]. Copies that cut a snapshot into other parts
/// have the same outline of the whole, [apart from the days][#withoutDays].
///
/// @param entries those that follow the changes, each in [LogFormat]
public record Outline(Households numbered, List<byte[]> entries) {
  public static final Outline EMPTY = new Outline(Households.NONE, List.of());

  /// The [LogEntry.Dated] among the entries. A frame has at most one, as its last.
  public Stream<byte[]> days() {
    return entries.stream().filter(LogFormat::isDated);
  }

  public Outline withoutDays() {
    return new Outline(numbered, entries.stream().filter(not(LogFormat::isDated)).toList());
  }

  public static Outline concatenate(List<Outline> parts) {
    return new Outline(
        Households.concatenate(parts.stream().map(Outline::numbered).toList()),
        parts.stream().flatMap(part -> part.entries.stream()).toList());
  }
}
