package reach.gateway.batch;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static reach.api.DigestForm.HEX;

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

  /// The other forms in which such a digest may have been stored.
  private final DigestForm[] earlier;

  private final DigestText digest;
  private final int hexCase;
  private final boolean foldsHex;
  private final boolean checksErasures;

  /// @param hexCase that of the hexadecimal that it writes, as for [IdRules#putInCase]
  /// @param foldsHex whether hexadecimal in another case is the same household
  /// @param refolded see [reach.api.DigestSettings#refolded]
  FormConverter(
      FormSetting setting, DigestForm written, int hexCase, boolean foldsHex, boolean refolded) {
    this.written = written;
    this.hexCase = hexCase;
    this.foldsHex = foldsHex;
    use = new FormUse(setting, written);
    stored = setting.storedFormOf(written);
    // What was hashed as written may be in any form, since nothing can check an operator's word.
    boolean joinsForms = stored == setting.form();
    earlier =
        setting.earlier().stream()
            .flatMap(
                form ->
                    form.converts()
                        ? Stream.of(form)
                        : joinsForms
                            ? Stream.of(DigestForm.values()).filter(DigestForm::converts)
                            : Stream.of(written))
            .filter(form -> form != stored)
            .distinct()
            .toArray(DigestForm[]::new);
    digest = new DigestText(setting.length());
    boolean isKeptApart = written == HEX && !foldsHex;
    checksErasures =
        (refolded && setting.form().converts() && !isKeptApart)
            || setting.erasedAsWritten() != null;
  }

  FormUse use() {
    return use;
  }

  DigestForm stored() {
    return stored;
  }

  /// Whether [#pass] would only hand such a row's ID on.
  boolean isIdle(boolean removes) {
    return stored == written && (!removes || earlier.length == 0);
  }

  /// Notes an added digest, if erasures may have been made in another form alone. Call it before
  /// the ID's case is folded.
  void noteSpellings(byte[] bytes, int from, int length, OtherSpellings spellings) {
    if (checksErasures) {
      spellings.add(new Digest(new String(bytes, from, length, US_ASCII)));
    }
  }

  private final class Digest implements OtherSpellings.Id {
    private final String id;

    Digest(String id) {
      this.id = id;
    }

    @Override
    public Household stored() {
      String text = DigestText.converted(id, stored);
      boolean putsInCase = stored == HEX && (foldsHex || written != HEX);
      return Household.of(putsInCase ? OtherSpellings.inCase(hexCase, text) : text);
    }

    @Override
    public Stream<String> spellings() {
      return Stream.concat(Stream.of(id), DigestText.everyFormOf(id))
          .flatMap(
              text ->
                  !IdRules.isHexDigest(text)
                      ? Stream.of(text)
                      : foldsHex || written != HEX
                          ? OtherSpellings.everyCaseOf(text)
                          : Stream.of(id));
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
