package reach.store.log;

import java.util.List;
import reach.sketch.Households;

/// A frame's entries but for its [LogEntry.Changed]. Copies that cut a snapshot into other parts
/// have the same outline of the whole.
///
/// @param entries those that follow the changes, each in [LogFormat]
public record Outline(Households numbered, List<byte[]> entries) {
  public static final Outline EMPTY = new Outline(Households.NONE, List.of());

  public static Outline concatenate(List<Outline> parts) {
    return new Outline(
        Households.concatenate(parts.stream().map(Outline::numbered).toList()),
        parts.stream().flatMap(part -> part.entries.stream()).toList());
  }
}
