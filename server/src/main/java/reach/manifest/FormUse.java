package reach.manifest;

import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.FormSetting;

/// Says that some of a change's digests came in one form, and by which setting a gateway hashed
/// them. The names are a stored format, from level 9 on.
public record FormUse(FormSetting setting, DigestForm written) {
  /// Whether it was read under these very settings, or is of IDs that they take for ordinary ones.
  public boolean isCurrentUnder(DigestSettings settings) {
    FormSetting current = settings.formOf(setting.length());
    return current.equals(setting)
        || (written.lacksPadding() && current.storedFormOf(written) != current.form());
  }

  /// Whether these settings would have given the same adds.
  boolean holdsUnder(DigestSettings settings) {
    FormSetting current = settings.formOf(setting.length());
    return current.equals(setting)
        || (current.neverConverts(written) && setting.neverConverts(written));
  }
}
