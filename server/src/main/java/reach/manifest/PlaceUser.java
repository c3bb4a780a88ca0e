package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/// Who has backed up to one of the [BackupPlaces]. Erasures go there only while one of them could
/// do so again. A stored format, from level 10 on.
///
/// @param name its token's or its subject's
/// @param bearer as in [ChangeRequest]; absent for [#OPERATORS]
/// @param subject likewise
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PlaceUser(String name, @Nullable String bearer, @Nullable Subject subject) {
  /// All operators' tokens that do not expire. What they set up outlasts them.
  public static final PlaceUser OPERATORS = new PlaceUser("(operators)", null, null);

  public boolean isInForce(View view, long wallMillis) {
    if (subject != null) {
      SignOn signOn = view.signOn();
      return signOn != null && signOn.allows(subject) && subject.endMillis() > wallMillis;
    }
    return bearer == null
        || view.tokens().stream()
            .anyMatch(token -> token.sha256().equals(bearer) && token.endMillis() > wallMillis);
  }
}
