package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/// The segments listed, and those whose ID starts with a prefix.
///
/// @param words [words][SearchWords] that narrow the prefixes, or all segments if there are none,
///   to those with each word in the ID or the name. Only a plan takes any.
public record Selection(
    List<String> prefixes,
    List<String> segments,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY) String words) {
  public static final Selection NONE = new Selection(List.of(), List.of());

  /// With no words.
  public Selection(List<String> prefixes, List<String> segments) {
    this(prefixes, segments, "");
  }
}
