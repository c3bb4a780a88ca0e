package reach.manifest;

import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.FormSetting;

/// Says that some of a change's digests came in one form, and by which setting a gateway hashed
/// them. The names are a stored format, from level 9 on.
public record FormUse(FormSetting setting, DigestForm written) {
  /// Whether these settings would have given the same rows.
  boolean holdsUnder(DigestSettings settings) {
    FormSetting current = settings.formOf(setting.length());
    return current.equals(setting)
        || (current.neverConverts(written) && setting.neverConverts(written));
  }
}
