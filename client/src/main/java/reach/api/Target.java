package reach.api;

import java.util.List;
import java.util.stream.Stream;

/// The households in every `allOf`, in some `anyOf` if there are any, in no `noneOf`, and in some
/// segment of each list of `allOfAny`.
public record Target(
    List<String> allOf, List<String> anyOf, List<String> noneOf, List<List<String>> allOfAny) {
  public static final Target EVERYONE = new Target(List.of(), List.of(), List.of());

  public Target(List<String> allOf, List<String> anyOf, List<String> noneOf) {
    this(allOf, anyOf, noneOf, List.of());
  }

  /// The households that are in this target and in another.
  public Target and(Target other) {
    return new Target(
        joined(allOf, other.allOf),
        List.of(),
        joined(noneOf, other.noneOf),
        joined(alternatives(), other.alternatives()));
  }

  private static <T> List<T> joined(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  /// Every list of which a household must be in some segment, `anyOf` included.
  public List<List<String>> alternatives() {
    return anyOf.isEmpty() ? allOfAny : Stream.concat(Stream.of(anyOf), allOfAny.stream()).toList();
  }
}
