package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.DigestCases;

/// A cluster's lengths of digest or UUID, and the case and form of each. The catalog and backups
/// store it under these names.
///
/// @param lengths those that were added, or that an operator has allowed, shortest first
/// @param otherLengths the case of any other, which it keeps once it is listed
/// @param refolded present if a length began to be folded in a new way after households were
///   erased, perhaps in another case alone. It is not given over HTTP.
/// @param lookAlikes the lengths of added IDs that are only about as long as a hash. Their case is
///   in use, though no hash of that length need be allowed. It is not given over HTTP.
/// @param forms those that are not [DigestForm#UNKNOWN], shortest first; none below format level 9
public record DigestSettings(
    List<Length> lengths,
    DigestCase otherLengths,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean refolded,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> lookAlikes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<FormSetting> forms) {
  /// Those of a cluster that has yet to be founded.
  public static final DigestSettings NEW = new DigestSettings(List.of(), DigestCase.LOWER);

  /// @param length in characters, as [DigestCases#rounded] gives it
  public record Length(int length, @JsonProperty("case") DigestCase letterCase) {}

  public DigestSettings {
    lengths = List.copyOf(lengths);
    lookAlikes = List.copyOf(Objects.requireNonNullElse(lookAlikes, List.of()));
    forms = List.copyOf(Objects.requireNonNullElse(forms, List.of()));
  }

  public DigestSettings(List<Length> lengths, DigestCase otherLengths) {
    this(lengths, otherLengths, null, List.of(), List.of());
  }

  /// The settings for digests that an earlier release stored. They are never folded unasked, since
  /// it may also have stored a feed in the other case.
  ///
  /// @param settled the cases that it was sure of
  public static DigestSettings inherited(DigestCases settled, DigestCase otherLengths) {
    var settings = new DigestSettings(List.of(), otherLengths);
    for (int length : settled.lengths()) {
      boolean isLower = settled.at(length) == DigestCases.LOWER;
      settings = settings.with(length, isLower ? DigestCase.ONLY_LOWER : DigestCase.ONLY_UPPER);
    }
    return settings;
  }

  /// The same, after erasures that were made under another case.
  public DigestSettings asRefolded() {
    return new DigestSettings(lengths, otherLengths, true, lookAlikes, forms);
  }

  /// Whether an erasure under some other settings may lack the fingerprint that these give its ID.
  public boolean mayMissErasuresOf(DigestSettings other) {
    return other.refolded != null
        || other.otherLengths != otherLengths
        || Stream.concat(lengths.stream(), other.lengths.stream())
            .anyMatch(listed -> caseOf(listed.length) != other.caseOf(listed.length))
        || forms.stream()
            .anyMatch(
                own ->
                    own.form().converts()
                        && own.erasedAsWritten() == null
                        && other.mayHaveErasedAsWritten(own.length()));
  }

  private boolean mayHaveErasedAsWritten(int length) {
    return formOf(length).form() == DigestForm.UNKNOWN || formOf(length).erasedAsWritten() != null;
  }

  /// @param length one of [DigestText#LENGTHS]
  public FormSetting formOf(int length) {
    return forms.stream()
        .filter(listed -> listed.length() == length)
        .findAny()
        .orElse(new FormSetting(length, DigestForm.UNKNOWN));
  }

  public DigestSettings with(FormSetting setting) {
    Stream<FormSetting> others = forms.stream().filter(each -> each.length() != setting.length());
    return new DigestSettings(
        lengths,
        otherLengths,
        refolded,
        lookAlikes,
        Stream.concat(others, Stream.of(setting))
            .sorted(Comparator.comparingInt(FormSetting::length))
            .toList());
  }

  public DigestSettings withLookAlikes(List<Integer> more) {
    List<Integer> all =
        Stream.concat(lookAlikes.stream(), more.stream()).distinct().sorted().toList();
    return new DigestSettings(lengths, otherLengths, refolded, all, forms);
  }

  /// The part that is given over HTTP.
  public DigestSettings shown() {
    return new DigestSettings(
        lengths,
        otherLengths,
        null,
        List.of(),
        forms.stream().map(each -> new FormSetting(each.length(), each.form())).toList());
  }

  public boolean lists(int length) {
    return lengths.stream().anyMatch(listed -> listed.length == length);
  }

  public DigestCase caseOf(int length) {
    return lengths.stream()
        .filter(listed -> listed.length == length)
        .map(Length::letterCase)
        .findAny()
        .orElse(otherLengths);
  }

  public DigestSettings with(int length, DigestCase letterCase) {
    Stream<Length> others = lengths.stream().filter(listed -> listed.length != length);
    return new DigestSettings(
        Stream.concat(others, Stream.of(new Length(length, letterCase)))
            .sorted(Comparator.comparingInt(Length::length))
            .toList(),
        otherLengths,
        refolded,
        lookAlikes,
        forms);
  }
}
