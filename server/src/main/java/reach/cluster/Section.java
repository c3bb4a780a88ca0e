package reach.cluster;

import java.util.List;
import java.util.stream.IntStream;

/// The groups from `first` up to but not including `end`.
public record Section(int first, int end) {
  public static Section of(int group) {
    return new Section(group, group + 1);
  }

  public int size() {
    return end - first;
  }

  /// This section cut into parts of nearly equal size.
  public List<Section> split(int parts) {
    return IntStream.range(0, parts)
        .mapToObj(i -> new Section(first + i * size() / parts, first + (i + 1) * size() / parts))
        .toList();
  }

  public List<Section> groups() {
    return IntStream.range(first, end).mapToObj(Section::of).toList();
  }
}
