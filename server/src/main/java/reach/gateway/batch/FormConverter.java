package reach.gateway.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static reach.api.DigestForm.HEX;

import java.util.List;
import java.util.stream.Stream;
import reach.api.DigestForm;
import reach.api.DigestText;
import reach.api.FormSetting;
import reach.base.IdRules;
import reach.manifest.FormUse;
import reach.sketch.Household;

/// Converts those of a batch's digests that have one length and come in one form. Not thread-safe.
public final class FormConverter {
  /// Takes the text to hash for a row, which is valid only during the call.
  @FunctionalInterface
  public interface Target {
    void pair(byte[] bytes, int from, int length, boolean removes);
  }

  private final FormUse use;
  private final DigestForm written;
  private final DigestForm stored;

  /// The other forms in which such a digest may have been stored or erased.
  private final DigestForm[] earlier;

  private final DigestText digest;
  private final int hexCase;
  private final boolean checksErasures;

  /// @param hexCase that of the hexadecimal that it writes, as for [IdRules#putInCase]
  /// @param refolded see [reach.api.DigestSettings#refolded]
  FormConverter(FormSetting setting, DigestForm written, int hexCase, boolean refolded) {
    this.written = written;
    this.hexCase = hexCase;
    use = new FormUse(setting, written);
    stored = setting.storedFormOf(written);
    earlier =
        setting.earlier().stream()
            .map(form -> form.converts() ? form : written)
            .filter(form -> form != stored)
            .distinct()
            .toArray(DigestForm[]::new);
    digest = new DigestText(setting.length());
    checksErasures = refolded || setting.erasedAsWritten() != null;
  }

  FormUse use() {
    return use;
  }

  DigestForm stored() {
    return stored;
  }

  /// Whether [#pass] would only hand the ID on.
  boolean isIdle() {
    return stored == written && earlier.length == 0;
  }

  /// Notes the spellings under which an added digest may be erased, if erasures may have missed the
  /// stored one. Call it before the ID's case is folded.
  void noteSpellings(byte[] bytes, int from, int length, OtherSpellings spellings) {
    if (!checksErasures) {
      return;
    }
    String id = new String(bytes, from, length, US_ASCII);
    List<Household> others =
        Stream.concat(Stream.of(written, stored), Stream.of(earlier))
            .flatMap(form -> OtherSpellings.everyCaseOf(DigestText.converted(id, form)).stream())
            .distinct()
            .toList();
    if (stored != written) {
      digest.read(bytes, from, written);
      spellings.add(others, Household.of(digest.text(), 0, write(stored)));
    } else if (written != HEX) {
      spellings.add(others, Household.of(id));
    } else {
      spellings.add(others, Household.of(OtherSpellings.inCase(hexCase, id)));
    }
  }

  /// Hands on a row in the cluster's form, and a removal in each earlier one too.
  void pass(byte[] bytes, int from, int length, boolean removes, Target target) {
    digest.read(bytes, from, written);
    passAs(stored, bytes, from, length, removes, target);
    if (removes) {
      for (DigestForm form : earlier) {
        passAs(form, bytes, from, length, /* removes= */ true, target);
      }
    }
  }

  private void passAs(
      DigestForm form, byte[] bytes, int from, int length, boolean removes, Target target) {
    if (form == written) {
      target.pair(bytes, from, length, removes);
    } else {
      target.pair(digest.text(), 0, write(form), removes);
    }
  }

  private int write(DigestForm form) {
    int length = digest.write(form);
    if (form == HEX) {
      IdRules.putInCase(hexCase, digest.text(), 0, length);
    }
    return length;
  }
}
