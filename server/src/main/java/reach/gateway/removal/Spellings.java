package reach.gateway.removal;

import java.util.List;
import java.util.stream.Stream;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.DigestText;
import reach.api.FormSetting;
import reach.base.DigestCases;
import reach.base.IdRules;
import reach.base.Uuids;
import reach.manifest.DigestUse;
import reach.sketch.Household;

/// The households that an erased ID stands for. A digest or UUID is erased in both cases and every
/// form, so that no setting of the cluster's, then or later, can bring it back. Each takes room for
/// good, so its twin, with dashes or without, is erased only as this cluster would store it.
///
/// @param verbatim whether case is meant as written. Where the cluster folds it, both cases are
///   still one household, and a backup or an older segment may have the other.
record Spellings(DigestSettings settings, boolean verbatim) {
  List<Household> of(String id) {
    return Stream.of(casesOf(id), otherFormsOf(id), Uuids.twinOf(id).stream().flatMap(this::stored))
        .flatMap(spellings -> spellings)
        .distinct()
        .map(Household::of)
        .toList();
  }

  private Stream<String> casesOf(String id) {
    return verbatim && foldedCaseOf(id) == 0
        ? Stream.of(id)
        : Stream.of(id, IdRules.foldDigest(id), IdRules.raiseDigest(id));
  }

  private int foldedCaseOf(String id) {
    return DigestUse.foldedBy(settings.caseOf(DigestCases.rounded(id.length())));
  }

  /// Base64 does not say in which case a digest is.
  private static Stream<String> otherFormsOf(String id) {
    return DigestText.everyFormOf(id)
        .filter(form -> !form.equals(id))
        .flatMap(
            form ->
                IdRules.isHexDigest(form)
                    ? Stream.of(form, IdRules.raiseDigest(form))
                    : Stream.of(form));
  }

  private Stream<String> stored(String twin) {
    if (twin.length() == Uuids.DASHED) {
      return storedCasesOf(twin);
    }
    FormSetting setting = settings.formOf(Uuids.BARE);
    return Stream.concat(Stream.of(setting.form()), setting.earlier().stream())
        .flatMap(
            form ->
                form.converts() && form != DigestForm.HEX
                    ? Stream.of(DigestText.converted(twin, form))
                    : storedCasesOf(twin));
  }

  /// A length that is in use may have had another case before.
  private Stream<String> storedCasesOf(String twin) {
    int folded = foldedCaseOf(twin);
    if (folded == 0 || settings.lists(twin.length())) {
      return casesOf(twin);
    }
    return Stream.of(
        folded == DigestCases.UPPER ? IdRules.raiseDigest(twin) : IdRules.foldDigest(twin));
  }
}
