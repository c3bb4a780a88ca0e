package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// The form of one length of digest. The catalog and backups store it under these names, from
/// format level 9 on. Only the first two are given over HTTP.
///
/// @param length one of [DigestText#LENGTHS]
/// @param earlier the forms under which pairs may have been added before, and so may be removed
/// @param erasedAsWritten present if households may have been erased in one form alone, as releases
///   before 0.9.0 did
public record FormSetting(
    int length,
    DigestForm form,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<DigestForm> earlier,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean erasedAsWritten) {
  public FormSetting {
    earlier = List.copyOf(Objects.requireNonNullElse(earlier, List.of()));
  }

  public FormSetting(int length, DigestForm form) {
    this(length, form, List.of(), null);
  }

  /// The form in which a digest is hashed. Base64 with no padding is left alone where it once was,
  /// since ordinary IDs that look like it may have pairs, and no operator can know of those.
  public DigestForm storedFormOf(DigestForm written) {
    boolean mayBeOrdinary =
        written.lacksPadding() && !form.lacksPadding() && earlier.contains(DigestForm.AS_WRITTEN);
    return form.converts() && !mayBeOrdinary ? form : written;
  }

  /// Whether digests that are written so are hashed as they are, and always were.
  public boolean neverConverts(DigestForm written) {
    if (storedFormOf(written) != written) {
      return false;
    }
    for (DigestForm before : earlier) {
      if (before.converts() && before != written) {
        return false;
      }
    }
    return true;
  }
}
