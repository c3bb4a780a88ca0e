package reach.api;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/// The households in every `allOf`, in some `anyOf` if there are any, in no `noneOf`, and in some
/// segment of each list of `allOfAny`.
public record Target(
    List<String> allOf, List<String> anyOf, List<String> noneOf, List<List<String>> allOfAny) {
  public static final Target EVERYONE = new Target(List.of(), List.of(), List.of());

  public Target(List<String> allOf, List<String> anyOf, List<String> noneOf) {
    this(allOf, anyOf, noneOf, List.of());
  }

  /// The households of one segment.
  public static Target of(String segment) {
    return new Target(List.of(segment), List.of(), List.of());
  }

  /// The households that are in this target and in another.
  public Target and(Target other) {
    return new Target(
        joined(allOf, other.allOf),
        List.of(),
        joined(noneOf, other.noneOf),
        joined(alternatives(), other.alternatives()));
  }

  /// This target with another's entries added to each of its lists, so `anyOf` gets wider.
  public Target plus(Target other) {
    return new Target(
        joined(allOf, other.allOf),
        joined(anyOf, other.anyOf),
        joined(noneOf, other.noneOf),
        joined(allOfAny, other.allOfAny));
  }

  public boolean names(String segment) {
    return allOf.contains(segment)
        || noneOf.contains(segment)
        || alternatives().stream().anyMatch(ids -> ids.contains(segment));
  }

  /// The same households, without naming some segments that have none. It is empty if the target
  /// needs one of those, and so has no household either.
  public Optional<Target> without(Set<String> empty) {
    UnaryOperator<List<String>> left =
        ids -> ids.stream().filter(id -> !empty.contains(id)).toList();
    return allOf.stream().anyMatch(empty::contains)
            || alternatives().stream().anyMatch(empty::containsAll)
        ? Optional.empty()
        : Optional.of(
            new Target(
                allOf,
                left.apply(anyOf),
                left.apply(noneOf),
                allOfAny.stream().map(left).toList()));
  }

  private static <T> List<T> joined(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  /// Every list of which a household must be in some segment, `anyOf` included.
  public List<List<String>> alternatives() {
    return anyOf.isEmpty() ? allOfAny : Stream.concat(Stream.of(anyOf), allOfAny.stream()).toList();
  }
}
