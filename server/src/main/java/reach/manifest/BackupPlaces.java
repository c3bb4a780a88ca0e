package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reach.base.Words;

/// The places that a cluster writes its erasures to, and how far each has them. It has no keys and
/// no households. The names of its fields are a stored format, from format level 9 on.
///
/// @param erasures how many have been committed at that level
/// @param newestErasure the snapshot of the last of those, or 0
/// @param places the one that was backed up to last comes last
/// @param hadPlace whether there has ever been one, though all may have been given up
public record BackupPlaces(
    long erasures, long newestErasure, List<Place> places, boolean hadPlace) {
  public static final BackupPlaces NONE = new BackupPlaces(0, 0, List.of(), false);

  /// Each erasure is written to all, and a script may name a new folder for every backup.
  public static final int MAX_PLACES = 10;

  /// Each [PlaceUser] has [#MAX_PLACES] of its own. Past this many, only operators get more.
  public static final int MAX_PLACES_OF_ALL = 100;

  /// @param name a folder's path, or `s3://bucket/prefix`
  /// @param endpoint that of S3; empty for Amazon's own, and for a folder
  /// @param region that of S3; empty for a folder
  /// @param run drawn at random for each run of a backup
  /// @param series with `snapshot` and `cluster`, names the cluster's last backup there
  /// @param users empty below level 10, which stands for [PlaceUser#OPERATORS]
  public record Place(
      String name,
      String endpoint,
      String region,
      long run,
      long series,
      long snapshot,
      String cluster,
      Saved saved,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<PlaceUser> users) {
    public Place {
      users = List.copyOf(Objects.requireNonNullElse(users, List.of()));
    }

    /// Whether erasures may be written there: not once all who backed up there have lost the right.
    public boolean isOpen(View view, long wallMillis) {
      return allUsers().stream().anyMatch(user -> user.isInForce(view, wallMillis));
    }

    private List<PlaceUser> allUsers() {
      return users.isEmpty() ? List.of(PlaceUser.OPERATORS) : users;
    }

    /// A token that is issued anew under its name stands in for the old one.
    private List<PlaceUser> usersBut(PlaceUser one) {
      return allUsers().stream().filter(user -> !user.name().equals(one.name())).toList();
    }

    private Place with(Saved nowSaved, List<PlaceUser> nowUsers) {
      return new Place(name, endpoint, region, run, series, snapshot, cluster, nowSaved, nowUsers);
    }

    public boolean namesBucket() {
      return !region.isEmpty();
    }

    /// Tells it from every other place.
    public String id() {
      return name + " " + endpoint;
    }
  }

  /// A place has every erasure up to a snapshot.
  ///
  /// @param erasures at most [BackupPlaces#erasures] at that snapshot
  /// @param groups each shard group's erased households at that snapshot
  public record Saved(long snapshot, long erasures, List<Prefix> groups) {}

  /// The first households of a group's list of those that are erased, which only grows.
  ///
  /// @param checksum the sum of their positions
  public record Prefix(int households, long checksum) {
    public static final Prefix EMPTY = new Prefix(0, 0);
  }

  public BackupPlaces {
    places = List.copyOf(places);
  }

  public Optional<Place> find(String id) {
    return places.stream().filter(place -> place.id().equals(id)).findAny();
  }

  /// How many erasures a place lacks.
  public long lackedBy(Place place) {
    return newestErasure > place.saved.snapshot ? erasures - place.saved.erasures : 0;
  }

  /// Whether a place has every erasure up to a snapshot that is no later than this state's.
  public boolean has(Place place, long snapshot) {
    return Math.min(snapshot, newestErasure) <= place.saved.snapshot;
  }

  /// The names of the places that have every erasure up to a snapshot, or of the others.
  public List<String> names(boolean having, long snapshot) {
    return places.stream()
        .filter(place -> has(place, snapshot) == having)
        .map(Place::name)
        .toList();
  }

  public BackupPlaces afterErasure(long snapshot) {
    return new BackupPlaces(erasures + 1, snapshot, places, hadPlace);
  }

  /// The place may be on another disk than before, so it is known to have only what this backup
  /// has. Its sender keeps only its own last places, and never ends another's use of one.
  public BackupPlaces afterBackup(Place place) {
    PlaceUser sender = place.allUsers().getFirst();
    List<Place> others = without(other -> other.id().equals(place.id())).places;
    List<Place> own =
        others.stream().filter(other -> !other.usersBut(sender).equals(other.allUsers())).toList();
    List<Place> dropped = own.subList(0, Math.max(0, own.size() + 1 - MAX_PLACES));
    Stream<Place> kept =
        others.stream()
            .filter(other -> !dropped.contains(other) || !other.usersBut(sender).isEmpty())
            .map(
                other ->
                    dropped.contains(other)
                        ? other.with(other.saved, other.usersBut(sender))
                        : other);
    List<PlaceUser> users =
        Stream.concat(
                find(place.id()).stream().flatMap(old -> old.usersBut(sender).stream()),
                Stream.of(sender))
            .toList();
    boolean namesNone = users.equals(List.of(PlaceUser.OPERATORS));
    return withPlaces(
        Stream.concat(kept, Stream.of(place.with(place.saved, namesNone ? List.of() : users))));
  }

  /// It changes nothing if another backup has gone to the place since that run.
  public BackupPlaces afterSaving(long run, Saved saved) {
    return withPlaces(
        places.stream()
            .map(
                old ->
                    old.run == run && saved.snapshot > old.saved.snapshot
                        ? old.with(saved, old.users)
                        : old));
  }

  public BackupPlaces forgetting(long run) {
    return without(place -> place.run == run);
  }

  private BackupPlaces without(Predicate<Place> gone) {
    return withPlaces(places.stream().filter(gone.negate()));
  }

  private BackupPlaces withPlaces(Stream<Place> changed) {
    List<Place> now = changed.toList();
    return new BackupPlaces(erasures, newestErasure, now, hadPlace || !now.isEmpty());
  }

  /// What `status` says.
  ///
  /// @param hasBackups whether the cluster has made a backup, or was filled from one
  public List<String> warnings(boolean hasBackups, Predicate<Place> isOpen) {
    if (hasBackups && !hadPlace && erasures > 0) {
      return List.of(
          "No place has the %s since the restore or upgrade, so a restore would undo that. Back up, after a restore with --take-over for the same place."
              .formatted(count(erasures)));
    }
    return places.stream()
        .filter(place -> lackedBy(place) > 0)
        .map(
            place ->
                "The backups' place %s lacks %s, which a restore from it would undo. %s"
                    .formatted(
                        place.name, count(lackedBy(place)), remedyFor(place, isOpen.test(place))))
        .toList();
  }

  private static String remedyFor(Place place, boolean isOpen) {
    return isOpen
        ? "Gateways write there once they can reach it%s, and their logs say why not."
            .formatted(place.namesBucket() ? " and have its keys" : "")
        : "It gets none, since the token of %s has ended. Back up there again, or run `reach backup --forget`."
            .formatted(place.allUsers().getLast().name());
  }

  private static String count(long erasures) {
    return Words.grouped(erasures) + (erasures == 1 ? " erasure" : " erasures");
  }
}
