package reach.gateway.signon;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.manifest.SignOn;

/// What a genuine JWT says of its bearer.
///
/// @param id a digest of the issuer and the subject, which is the same in all its JWTs
/// @param name as in [reach.manifest.Subject]
/// @param groups as the JWT lists them
/// @param grants those of its groups, which may be none
/// @param salt known only to the nodes, and its own
/// @param former the setting's
public record Identity(
    String id,
    String name,
    List<?> groups,
    List<SignOn.Grant> grants,
    String salt,
    long endMillis,
    SignOn.@Nullable Former former) {}
