package reach.gateway.batch;

import static reach.change.Change.Pairs.LIVE;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.api.DigestSettings;
import reach.api.Selection;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.base.Scope;
import reach.gateway.change.ChosenSegments;
import reach.gateway.change.LoadCommit;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.manifest.LoadContents;
import reach.manifest.LoadDigests;
import reach.sketch.Household;

/// Asks the shards whether they have a change's digests in another encoding. A team's change is
/// compared with its own segments alone, or a refusal would tell it that another has the household.
/// The pairs that a load will take out are left aside too.
public record StoredTwins(Backend backend, Scope scope, Deadline deadline) {
  private static final Duration LOOKING_TIME = Duration.ofSeconds(3);

  /// Batches are taken while a group has no replica, so a guard against a mistake must not stop
  /// them. Every later batch of that feed is looked at too.
  Set<Household> ofBatch(
      List<Household> twins, Batch batch, long load, LoadPrefixes loads, Exchange exchange) {
    if (!scope.isAll()) {
      ChosenSegments.reserve(scope.prefixes(), backend.dictionary().names(), exchange);
    }
    return ifAnswered(
        twins,
        load == LIVE,
        soon -> {
          LoadContents replaced = load == LIVE ? null : loads.contentsOf(load, soon);
          RoaringBitmap staying = staying(replaced, soon);
          return replaced == null ? staying : RoaringBitmap.andNot(staying, batch.segments());
        });
  }

  private Set<Household> ifAnswered(
      List<Household> twins, boolean allStay, Function<Deadline, RoaringBitmap> staying) {
    Deadline soon = deadline.atMost(LOOKING_TIME);
    try {
      long snapshot = backend.manifest().head(soon).snapshot();
      if (scope.isAll()) {
        Set<Household> anywhere = backend.queries().withPairs(twins, snapshot, soon);
        if (allStay || anywhere.isEmpty()) {
          return anywhere;
        }
      }
      return backend.queries().held(twins, staying.apply(soon), snapshot, soon);
    } catch (Refusal _) {
      return Set.of();
    }
  }

  /// Refuses a commit that would leave the other form of one of the load's digests. Only one with
  /// suspects needs the shards to answer.
  public void checkCommit(LoadContents load) {
    LoadDigests digests = load.digests();
    if (digests == null) {
      return;
    }
    DigestSettings settings = backend.manifest().digests(deadline);
    Predicate<String> watched = id -> OtherEncodings.watches(OtherEncodings.lengthOf(id), settings);
    OtherEncodings.refuseFirst(
        OtherEncodings.withTwins(
            digests.suspects().stream().filter(watched).toList(),
            twins -> {
              long snapshot = backend.manifest().head(deadline).snapshot();
              return backend.queries().held(twins, staying(load, deadline), snapshot, deadline);
            }));
    OtherEncodings.refuseFirst(
        OtherEncodings.withTwins(
            digests.examples().stream()
                .filter(watched)
                .filter(id -> OtherEncodings.mayHaveTwin(id, settings))
                .toList(),
            twins -> ifAnswered(twins, /* allStay= */ false, soon -> staying(load, soon))));
  }

  private RoaringBitmap staying(@Nullable LoadContents replaced, Deadline until) {
    var own = ChosenSegments.find(new Selection(scope.prefixes(), List.of()), backend, until);
    RoaringBitmap staying = own.numbers();
    if (replaced != null) {
      staying.andNot(replaced.readSegments());
      staying.andNot(own.names().withPrefixes(LoadCommit.emptiedBy(replaced).prefixes()));
    }
    return staying;
  }
}
