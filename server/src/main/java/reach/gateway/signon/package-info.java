/// Sign-on: the JWTs of one OpenID Connect issuer count as tokens.
///
/// A JWT is judged by the catalog's [reach.manifest.SignOn] and the clock alone, so it needs no
/// call to the issuer. No address in a JWT is ever fetched. Each gateway has one thread that asks
/// the issuer for its keys, and tells the catalog if they have changed.
///
/// It asks each minute, and when a JWT matches no key. The issuer's clock may be a minute ahead,
/// but `exp` is exact. For each request, a subject has the prefixes of all its grants that allow
/// it, and with none it gets 403. Retries, open loads and turns go by the subject.
@NullMarked
package reach.gateway.signon;

import org.jspecify.annotations.NullMarked;
