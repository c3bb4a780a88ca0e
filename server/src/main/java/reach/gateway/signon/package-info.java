/// Sign-on: the JWTs of one OpenID Connect issuer count as tokens.
///
/// A JWT is judged by the catalog's [reach.manifest.SignOn] and the clock alone, so it needs no
/// call to the issuer. No address in a JWT is ever fetched. Each gateway has one thread that asks
/// the issuer for its keys, and tells the catalog if they have changed.
@NullMarked
package reach.gateway.signon;

import org.jspecify.annotations.NullMarked;
