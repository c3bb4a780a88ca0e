package reach.api;

import static reach.base.Checks.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The segments listed, and those whose ID starts with a prefix. In a plan it may instead be the
/// [union][#anyOf(List)] of several selections.
///
/// @param words [words][SearchWords] that narrow the prefixes, or all segments if there are none,
///   to those with each word in the ID or the name. Only a plan takes any.
/// @param like narrows all of it, or all segments if it has nothing else. Only a plan's candidates
///   take one.
/// @param anyOf a union's selections. Its other fields are empty, so read [#parts] instead of them.
public record Selection(
    List<String> prefixes,
    List<String> segments,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY) String words,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Selection> anyOf,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Likeness like) {
  public static final Selection NONE = new Selection(List.of(), List.of());

  /// The most selections in a plan's candidates, and in its exclusions.
  public static final int MAX_PARTS = 32;

  public Selection {
    require(
        anyOf.isEmpty()
            || (prefixes.isEmpty() && segments.isEmpty() && words.isEmpty() && like == null),
        "a union of selections has no prefixes, segments, words or seed of its own");
  }

  public Selection(
      List<String> prefixes, List<String> segments, String words, List<Selection> anyOf) {
    this(prefixes, segments, words, anyOf, null);
  }

  public Selection(List<String> prefixes, List<String> segments, String words) {
    this(prefixes, segments, words, List.of());
  }

  /// With no words.
  public Selection(List<String> prefixes, List<String> segments) {
    this(prefixes, segments, "");
  }

  /// The segments that any of some selections selects. Empty and repeated ones are left out, and
  /// one that is left alone is returned as it is.
  public static Selection anyOf(List<Selection> selections) {
    List<Selection> parts =
        selections.stream().flatMap(each -> each.parts().stream()).distinct().toList();
    return parts.size() == 1 ? parts.get(0) : new Selection(List.of(), List.of(), "", parts);
  }

  /// The segments that this or another selection selects.
  public Selection or(Selection other) {
    return anyOf(List.of(this, other));
  }

  /// Those of its segments that are like a seed, in place of any seed that it had. Of [#NONE], it
  /// is all such segments.
  public Selection like(Likeness like) {
    return anyOf.isEmpty()
        ? new Selection(prefixes, segments, words, anyOf, like)
        : anyOf(parts().stream().map(part -> part.like(like)).toList());
  }

  /// The same segments, without naming some that have no household. A part goes if it listed only
  /// those, or its seed needs one.
  Selection without(Set<String> empty) {
    return anyOf(parts().stream().map(part -> part.partWithout(empty)).toList());
  }

  private Selection partWithout(Set<String> empty) {
    var left =
        new Selection(
            prefixes, segments.stream().filter(id -> !empty.contains(id)).toList(), words);
    Likeness seeded = like;
    if (seeded == null || (left.namesNothing() && !namesNothing())) {
      return left;
    }
    return seeded
        .seed()
        .without(empty)
        .filter(seed -> !seed.equals(Target.EVERYONE))
        .map(seed -> left.like(new Likeness(seed, seeded.minIndex(), seeded.minOverlap())))
        .orElse(NONE);
  }

  /// Whether it has no prefixes, segments or words.
  public boolean namesNothing() {
    return allPrefixes().isEmpty()
        && allSegments().isEmpty()
        && parts().stream().allMatch(part -> part.words.isEmpty());
  }

  /// The selections that it unites, or else itself. None is empty or a union.
  public List<Selection> parts() {
    if (anyOf.isEmpty()) {
      return equals(NONE) ? List.of() : List.of(this);
    }
    return anyOf.stream().flatMap(each -> each.parts().stream()).toList();
  }

  /// The prefixes of all its parts, in order.
  public List<String> allPrefixes() {
    return parts().stream().flatMap(part -> part.prefixes.stream()).toList();
  }

  /// The segments that its parts list, in order.
  public List<String> allSegments() {
    return parts().stream().flatMap(part -> part.segments.stream()).toList();
  }
}
