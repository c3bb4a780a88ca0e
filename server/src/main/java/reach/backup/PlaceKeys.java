package reach.backup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import reach.archive.Location;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.io.s3.S3Access;
import reach.manifest.BackupPlaces;
import reach.manifest.BackupPlaces.Place;
import reach.runtime.Host;
import reach.runtime.Versioned;

/// The S3 keys with which a gateway writes erasures. None is ever stored. Those of a place's last
/// backup stay in the gateways' memory, and one that restarts gets them from the others. After
/// those come the keys in the gateway's own environment.
final class PlaceKeys {
  private static final String METHOD = "backup.keys";

  record Request(String place, long run) {}

  private record Held(long run, S3Access access) {}

  private final Host host;
  private final Optional<S3Access> own;
  private final Map<String, Held> held = new ConcurrentHashMap<>();

  PlaceKeys(Host host, Map<String, String> environment) {
    this.host = host;
    own = Optional.ofNullable(keysIn(environment));
    host.serve(METHOD, Request.class, this::give);
  }

  private static @Nullable S3Access keysIn(Map<String, String> environment) {
    try {
      return S3Access.of(environment);
    } catch (Refusal _) {
      return null;
    }
  }

  private S3Access give(Request request) {
    Held keys = held.get(request.place());
    if (keys == null || keys.run() != request.run()) {
      throw new Refusal(Reason.UNAVAILABLE, "this gateway lacks those keys");
    }
    return keys.access();
  }

  void keep(Place place, S3Access access) {
    held.put(place.id(), new Held(place.run(), access));
  }

  void keepOnly(BackupPlaces places) {
    held.keySet().removeIf(id -> places.find(id).isEmpty());
  }

  /// Gets the keys of a place's last backup from another gateway, if it lacks them and one has
  /// them.
  void fetch(Place place, List<Member> gateways, Duration patience) {
    Held keys = held.get(place.id());
    if (!place.namesBucket() || (keys != null && keys.run() == place.run())) {
      return;
    }
    Deadline deadline = host.scheduler().after(patience);
    byte[] request = Versioned.write(new Request(place.id(), place.run()));
    var replies =
        gateways.stream()
            .map(gateway -> host.transport().call(gateway.rpc(), METHOD, request, deadline))
            .toList();
    for (var reply : replies) {
      if (host.scheduler().await(reply, deadline) && !reply.isCompletedExceptionally()) {
        var fetched = new Held(place.run(), Versioned.read(reply.resultNow(), S3Access.class));
        // A backup may have brought newer ones meanwhile.
        held.compute(place.id(), (_, now) -> Objects.equals(now, keys) ? fetched : now);
        return;
      }
    }
  }

  /// The ways to reach a place, best first. The gateway's own keys go only to their own endpoint.
  List<Location> locations(Place place) {
    if (!place.namesBucket()) {
      return List.of(new Location(place.name(), null));
    }
    List<S3Access> keys = new ArrayList<>();
    Optional.ofNullable(held.get(place.id())).map(Held::access).ifPresent(keys::add);
    own.filter(access -> access.endpoint().equals(place.endpoint()))
        .map(
            access ->
                new S3Access(
                    place.endpoint(),
                    place.region(),
                    access.accessKeyId(),
                    access.secretAccessKey(),
                    access.sessionToken()))
        .ifPresent(keys::add);
    return keys.stream().distinct().map(access -> new Location(place.name(), access)).toList();
  }
}
