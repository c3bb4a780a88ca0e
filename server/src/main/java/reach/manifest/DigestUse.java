package reach.manifest;

import static java.util.stream.Collectors.joining;
import static reach.base.DigestCases.BOTH;
import static reach.base.DigestCases.LOWER;
import static reach.base.DigestCases.UPPER;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.DigestCase;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.DigestText;
import reach.api.FormSetting;
import reach.base.DigestCases;
import reach.base.Reason;

/// What a gateway did with the digests and UUIDs of a batch, or of a whole load. It tells whether
/// the settings at the commit would have given the same fingerprints. The names are a stored
/// format.
///
/// @param kept the cases of those that were hashed as written. Of a verbatim batch it has only the
///   adds, under a case that an operator can choose.
/// @param folded the cases into which the others were put
/// @param added the lengths of those that are added
/// @param checked the lengths whose other spellings were looked for among the erased households, if
///   any. Settings that are [DigestSettings#refolded] need that.
/// @param lookAlikes see [DigestSettings#lookAlikes]; absent before format level 8
/// @param sample only a load has one; absent before format level 8
/// @param forms absent before format level 9
public record DigestUse(
    DigestCases kept,
    DigestCases folded,
    DigestCases added,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DigestCases checked,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DigestCases lookAlikes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LoadDigests sample,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<FormUse> forms) {
  public static final String JUST_SET =
      "the case or form of the cluster's digests has just been set; send this again";

  /// Whether the change has no digest or UUID.
  boolean hasNone() {
    return kept.union(folded).union(added).equals(DigestCases.NONE)
        && checked == null
        && lookAlikes == null
        && sample == null
        && (forms == null || forms.isEmpty());
  }

  /// The cases in which a setting takes digests without changing them.
  public static int keptBy(DigestCase setting) {
    return switch (setting) {
      case LOWER, ONLY_LOWER -> LOWER;
      case UPPER, ONLY_UPPER -> UPPER;
      case AS_WRITTEN -> BOTH;
      case UNKNOWN -> 0;
    };
  }

  /// The case into which it puts the others, or 0 if it refuses them.
  public static int foldedBy(DigestCase setting) {
    return setting == DigestCase.LOWER || setting == DigestCase.UPPER ? keptBy(setting) : 0;
  }

  /// Whether a change of setting folds some digest to a fingerprint that it did not have.
  public static boolean foldsAnew(DigestCase current, DigestCase next) {
    return foldedBy(next) != 0 && foldedBy(next) != foldedBy(current);
  }

  public DigestUse union(DigestUse other) {
    return new DigestUse(
        kept.union(other.kept),
        folded.union(other.folded),
        added.union(other.added),
        union(checked, other.checked, DigestCases::union),
        union(lookAlikes, other.lookAlikes, DigestCases::union),
        union(sample, other.sample, LoadDigests::union),
        forms == null && other.forms == null
            ? null
            : Stream.concat(formsUsed(), other.formsUsed()).distinct().toList());
  }

  public boolean addsBase64() {
    return lookAlikes != null && lookAlikes.at(LoadDigests.BASE64) != 0;
  }

  /// Below level 9 a gateway converted nothing, and did not note the length of its Base64.
  private Stream<FormUse> formsUsed() {
    if (forms != null) {
      return forms.stream();
    }
    DigestCases inHex = kept.union(folded).union(added);
    return DigestText.LENGTHS.stream()
        .flatMap(
            length ->
                Stream.of(DigestForm.HEX, DigestForm.BASE64)
                    .filter(form -> form == DigestForm.HEX ? inHex.at(length) != 0 : addsBase64())
                    .map(form -> new FormUse(new FormSetting(length, DigestForm.UNKNOWN), form)));
  }

  private static <T> @Nullable T union(@Nullable T one, @Nullable T other, BinaryOperator<T> both) {
    return one == null ? other : other == null ? one : both.apply(one, other);
  }

  public DigestUse with(LoadDigests ofLoad) {
    return new DigestUse(kept, folded, added, checked, lookAlikes, ofLoad, forms);
  }

  /// Refuses as `MALFORMED` what only an operator can allow, and as `STALE` what was hashed under
  /// other settings.
  public Verdict judge(DigestSettings settings) {
    for (int length : kept.union(folded).lengths()) {
      DigestCase setting = settings.caseOf(length);
      boolean keptOthers = (kept.at(length) & ~keptBy(setting)) != 0;
      if (keptOthers && foldedBy(setting) == 0) {
        return Verdict.refuse(Reason.MALFORMED, describeUnsettled(length, setting));
      }
      boolean unchecked =
          settings.refolded() != null
              && foldedBy(setting) != 0
              && (checked == null || checked.at(length) == 0);
      if (keptOthers || unchecked || (folded.at(length) & ~foldedBy(setting)) != 0) {
        return Verdict.refuse(Reason.STALE, JUST_SET);
      }
    }
    if (!formsUsed().allMatch(use -> use.holdsUnder(settings))) {
      return Verdict.refuse(Reason.STALE, JUST_SET);
    }
    if (sample != null && !settings.lists(LoadDigests.BASE64) && sample.hasOneInBothForms()) {
      return Verdict.refuse(
          Reason.MALFORMED, LoadDigests.countsTwice("a digest of this load", "N"));
    }
    return judgeLengths(settings);
  }

  /// A cluster that does not know what an earlier release stored cannot tell that a length is new.
  private Verdict judgeLengths(DigestSettings settings) {
    List<Integer> hashes =
        Stream.concat(
                settings.lengths().stream().map(DigestSettings.Length::length),
                added.lengths().stream())
            .filter(DigestCases::isHashLength)
            .distinct()
            .toList();
    if (hashes.size() < 2
        || settings.lists(hashes.getLast())
        || settings.otherLengths() == DigestCase.UNKNOWN) {
      return Verdict.NEW;
    }
    String others =
        hashes.subList(0, hashes.size() - 1).stream()
            .map(String::valueOf)
            .collect(joining(" and "));
    return Verdict.refuse(
        Reason.MALFORMED,
        ("this would put digests of %1$d characters beside ones of %2$s, and a household that is hashed in two ways counts twice;"
                + " hash every source in one way, or if they share no households, have an operator run `reach digests --length %1$d --case lower`")
            .formatted(hashes.getLast(), others));
  }

  private static String describeUnsettled(int length, DigestCase setting) {
    String command = "`reach digests --length " + length + " --case ";
    if (setting == DigestCase.UNKNOWN) {
      return ("the cluster does not know the case in which an earlier release stored digests or UUIDs of %d characters;"
              + " have an operator run %slower` if all were sent in lower case or none was sent, `--case upper` if all were in upper, or `--case as_written` if feeds differ")
          .formatted(length, command);
    }
    return ("the households are digests or UUIDs of %d characters in another case than the cluster's, which is %s;"
            + " have an operator run %s%2$s` to fold them, or `--case as_written` if a feed is already stored in another case")
        .formatted(length, setting == DigestCase.ONLY_LOWER ? "lower" : "upper", command);
  }
}
