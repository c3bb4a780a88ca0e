package reach.faults;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The body of a plan, which has `k`, or of a count, which has `segments`, as it is sent.
record Question(
    @Nullable Integer k,
    @Nullable List<String> segments,
    @Nullable Selection candidates,
    @Nullable Selection exclude,
    @Nullable List<String> include,
    @Nullable Target target,
    boolean exact,
    @Nullable Long snapshot,
    @Nullable Long minSnapshot,
    @Nullable Boolean compare) {

  record Selection(List<String> prefixes, List<String> segments) {
    boolean matches(String segment) {
      return segments.contains(segment) || prefixes.stream().anyMatch(segment::startsWith);
    }
  }

  /// @param allOf each item is a segment, or a list of alternatives
  record Target(List<?> allOf, List<String> anyOf, List<String> noneOf) {
    /// A household must be in some segment of each.
    List<List<String>> clauses() {
      return Stream.concat(allOf.stream(), anyOf.isEmpty() ? Stream.empty() : Stream.of(anyOf))
          .map(item -> item instanceof List<?> list ? list : List.of(item))
          .map(list -> list.stream().map(String::valueOf).toList())
          .toList();
    }

    Stream<String> segments() {
      return Stream.concat(clauses().stream().flatMap(List::stream), noneOf.stream());
    }

    boolean names(String segment) {
      return segments().anyMatch(segment::equals);
    }
  }

  static Question plan(
      int k,
      @Nullable Selection candidates,
      @Nullable Selection exclude,
      @Nullable List<String> include,
      @Nullable Target target) {
    return new Question(k, null, candidates, exclude, include, target, false, null, null, null);
  }

  static Question count(List<String> segments, @Nullable Target target) {
    return new Question(null, segments, null, null, null, target, false, null, null, null);
  }

  static Question exactCount(List<String> segments) {
    return count(segments, null).exactly(true);
  }

  Question exactly(boolean value) {
    return new Question(
        k, segments, candidates, exclude, include, target, value, snapshot, minSnapshot, compare);
  }

  Question pinned(long value) {
    return new Question(
        k, segments, candidates, exclude, include, target, exact, value, null, compare);
  }

  Question atLeast(long value) {
    return new Question(
        k, segments, candidates, exclude, include, target, exact, null, value, compare);
  }

  Question compared() {
    return new Question(
        k, segments, candidates, exclude, include, target, exact, snapshot, minSnapshot, true);
  }

  String path() {
    return k == null ? "/v1/reach" : "/v1/plans";
  }

  List<String> included() {
    return include == null ? List.of() : include;
  }

  /// The segments that must have pairs for the question to be answered.
  Stream<String> named() {
    Target audience = target == null ? new Target(List.of(), List.of(), List.of()) : target;
    return Stream.of(
            segments == null ? included() : segments,
            candidates == null ? List.<String>of() : candidates.segments,
            audience.segments().toList())
        .flatMap(List::stream);
  }

  boolean mayPick(String segment) {
    return (candidates == null || candidates.matches(segment))
        && (exclude == null || !exclude.matches(segment))
        && (target == null || !target.names(segment));
  }
}
