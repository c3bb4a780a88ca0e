package reach.gateway.http;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reach.base.Json;
import reach.base.Scope;
import reach.cluster.Secrets;
import reach.gateway.http.Access.Right;
import reach.gateway.signon.Identity;
import reach.manifest.SignOn;
import reach.manifest.SignOn.Grant;

/// Whose a request's keys and loads are: its token's, or its JWT's subject's.
///
/// Below format level 10 a subject signs by its prefixes, as the gateways of release 0.9.0 do. What
/// it signed so stays its own after the upgrade.
///
/// @param signer for all that is new
/// @param former those that it may have had before the upgrade
/// @param formerKeysEndMillis by the catalog's time. No key of theirs is remembered after it.
public record Owner(Signer signer, Supplier<List<Signer>> former, long formerKeysEndMillis) {
  /// Each is one more key to look up.
  private static final int MOST_MOVES = 1_000;

  static Owner of(Signer signer) {
    return new Owner(signer, List::of, 0);
  }

  /// @param scope what its present grants give it, for this right
  static Owner of(Identity identity, Right right, Scope scope) {
    SignOn.Former former = identity.former();
    return former == null
        ? of(byPrefixes(identity, scope))
        : new Owner(
            new Signer(Secrets.derive(identity.salt(), "keys and loads")),
            () -> formerSigners(identity, former.grants().stream().filter(right::heldBy).toList()),
            former.keysEndMillis());
  }

  /// Those under which one of its keys may be remembered at a time of the catalog's, newest first.
  public List<Signer> signersOfKeysAt(long millis) {
    return millis < formerKeysEndMillis
        ? Stream.concat(Stream.of(signer), former.get().stream()).toList()
        : List.of(signer);
  }

  /// An ID with no signature shows nothing of who made it.
  public boolean hasSigned(String id, String signedId) {
    Predicate<Signer> fits = own -> own.salt() != null && Secrets.match(signedId, own.sign(id));
    return fits.test(signer) || former.get().stream().anyMatch(fits);
  }

  /// Nothing records which groups it was in, so it may have joined one since, left one, or both.
  /// But the shared keys are its own only if one of its present groups had no prefixes.
  private static List<Signer> formerSigners(Identity identity, List<Grant> grants) {
    Predicate<Grant> held = grant -> identity.groups().contains(grant.group());
    Stream<Predicate<Grant>> butForOneGroup = grants.stream().map(changed -> butFor(changed, held));
    Stream<Predicate<Grant>> beforeAMove =
        grants.stream()
            .filter(held)
            .flatMap(
                joined ->
                    grants.stream()
                        .filter(held.negate())
                        .map(left -> butFor(left, butFor(joined, held))))
            .limit(MOST_MOVES);
    boolean hadAll = grants.stream().filter(held).anyMatch(grant -> grant.prefixes() == null);
    return Stream.concat(Stream.concat(Stream.of(held), butForOneGroup), beforeAMove)
        .map(had -> grants.stream().filter(had).toList())
        .filter(had -> !had.isEmpty())
        .map(Grant::scopeOf)
        .filter(scope -> hadAll || !scope.isAll())
        .map(scope -> byPrefixes(identity, scope))
        .distinct()
        .toList();
  }

  private static Predicate<Grant> butFor(Grant changed, Predicate<Grant> held) {
    return grant -> held.test(grant) != grant.group().equals(changed.group());
  }

  private static Signer byPrefixes(Identity identity, Scope scope) {
    return scope.isAll()
        ? Signer.SHARED
        : new Signer(
            Secrets.derive(identity.salt(), Json.MAPPER.writeValueAsString(scope.prefixes())));
  }
}
