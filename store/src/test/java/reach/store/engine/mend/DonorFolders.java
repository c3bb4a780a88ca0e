package reach.store.engine.mend;

import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import org.apache.commons.io.function.Uncheck;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.details.DetailMender;
import reach.store.engine.Stores;

/// Other copies on the same disk.
public record DonorFolders(List<Path> folders, boolean allAreLost) implements Donors {
  @Override
  public Optional<byte[]> find(Wanted wanted) {
    return folders.stream()
        .flatMap(folder -> Uncheck.get(() -> Mender.findFrame(folder, wanted)).stream())
        .findFirst();
  }

  @Override
  public List<NavigableMap<Long, byte[]>> logged(Stretch stretch) {
    return folders.stream().map(at -> Uncheck.get(() -> Mender.logged(at, stretch))).toList();
  }

  @Override
  public List<byte[]> findDamaged(Wanted wanted) {
    return folders.stream()
        .flatMap(folder -> Uncheck.get(() -> Mender.findDamagedFrame(folder, wanted)).stream())
        .toList();
  }

  @Override
  public List<List<byte[]>> parts(Stretch stretch) {
    return folders.stream()
        .map(at -> Uncheck.get(() -> Mender.parts(at, Stores.IDENTITY, stretch)))
        .toList();
  }

  @Override
  public List<byte[]> outlines(long snapshot, boolean damagedToo) {
    return folders.stream()
        .map(at -> Uncheck.get(() -> Mender.outline(at, Stores.IDENTITY, snapshot, damagedToo)))
        .toList();
  }

  @Override
  public List<Households> households(Buckets wanted) {
    return folders.stream()
        .map(at -> Uncheck.get(() -> Mender.households(at, Stores.IDENTITY, wanted)))
        .toList();
  }

  /// It asks for few at a time, so that small loads take several replies too.
  @Override
  public List<Staged> staged(WantedLoad lost) {
    var few = new WantedLoad(lost.era(), lost.atLeast(), lost.load(), lost.day(), lost.from(), 100);
    return folders.stream()
        .flatMap(at -> Mender.staged(at, Stores.IDENTITY, few).stream())
        .toList();
  }

  @Override
  public List<Roster> rosters(long era, Buckets wanted) {
    return folders.stream()
        .flatMap(at -> Mender.roster(at, Stores.IDENTITY, era, wanted).stream())
        .toList();
  }

  /// It asks for few at a time, as [#pairs] does.
  @Override
  public List<Pairs> guessedPairs(Lost lost) {
    var few = new Lost(lost.era(), lost.oldest(), lost.newest(), lost.region(), 100);
    return folders.stream()
        .flatMap(at -> Mender.guessedPairs(at, Stores.IDENTITY, few).stream())
        .toList();
  }

  @Override
  public boolean know(Household household) {
    return folders.stream().anyMatch(at -> Uncheck.get(() -> Mender.knows(at, household)));
  }

  @Override
  public List<byte[]> details(DetailMender.Wanted wanted) {
    return folders.stream()
        .flatMap(at -> Mender.details(at, Stores.IDENTITY, wanted).stream())
        .toList();
  }

  @Override
  public List<GivenDays> days(WantedDays lost) {
    return folders.stream().flatMap(at -> Mender.days(at, Stores.IDENTITY, lost).stream()).toList();
  }

  /// It asks for few at a time, so that small stores have their regions halved too.
  @Override
  public List<Pairs> pairs(Lost lost) {
    var few = new Lost(lost.era(), lost.oldest(), lost.newest(), lost.region(), 8);
    return folders.stream()
        .flatMap(at -> Mender.pairs(at, Stores.IDENTITY, few).stream())
        .map(pairs -> Pairs.fromBytes(pairs.toBytes()))
        .toList();
  }
}
