package reach.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.manifest.BackupPlaces.Place;
import reach.manifest.BackupPlaces.Saved;

class BackupPlacesTest {
  private static Place place(
      String name, long run, long snapshot, long erasures, PlaceUser... users) {
    return new Place(
        name,
        "",
        "",
        run,
        1,
        snapshot,
        "c",
        new Saved(snapshot, erasures, List.of()),
        List.of(users));
  }

  @Test
  void erasuresDuringAFirstBackupAreLackedUntilTheyAreSaved() {
    BackupPlaces places =
        BackupPlaces.NONE
            .afterErasure(4)
            .afterErasure(6)
            .afterErasure(8)
            .afterBackup(place("/a", 1, 5, 1));
    assertThat(places.warnings(false, _ -> true))
        .singleElement()
        .asString()
        .contains("/a lacks 2 erasures");
    assertThat(places.names(true, 4)).containsExactly("/a");
    assertThat(places.names(false, 6)).containsExactly("/a");

    places = places.afterSaving(1, new Saved(9, 3, List.of()));
    assertThat(places.warnings(false, _ -> true)).isEmpty();
    assertThat(places.afterSaving(1, new Saved(7, 2, List.of()))).isEqualTo(places);
  }

  @Test
  void whatWasSavedOrForgottenBeforeABackupSaysNothingOfItsPlace() {
    BackupPlaces places =
        BackupPlaces.NONE
            .afterBackup(place("/a", 1, 2, 0))
            .afterErasure(6)
            .afterBackup(place("/a", 2, 5, 0));
    assertThat(places.afterSaving(1, new Saved(9, 1, List.of()))).isEqualTo(places);
    assertThat(places.forgetting(1)).isEqualTo(places);
    assertThat(places.forgetting(2).places()).isEmpty();
  }

  @Test
  void aClusterWithOnlyOlderBackupsIsWarnedUntilItHasHadAPlace() {
    BackupPlaces places = BackupPlaces.NONE.afterErasure(4);
    assertThat(places.warnings(false, _ -> true)).isEmpty();
    assertThat(places.warnings(true, _ -> true))
        .singleElement()
        .asString()
        .contains("1 erasure", "Back up");
    assertThat(places.afterBackup(place("/a", 1, 5, 1)).forgetting(1).warnings(true, _ -> true))
        .isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "an operator's eleventh place pushes out the first",
      withExceptions = AssertionError.class)
  void anErasureIsOwedToEveryPlaceThatHasABackup() {
    BackupPlaces places = BackupPlaces.NONE;
    for (int run = 0; run <= BackupPlaces.MAX_PLACES; run++) {
      places = places.afterBackup(place("/" + run, run, 1, 0));
    }
    assertThat(places.afterErasure(2).names(false, 2)).contains("/0");
  }

  @Test
  void aTokenPushesOutOnlyPlacesThatNobodyElseUses() {
    var nightly = new PlaceUser("nightly", "1", null);
    var other = new PlaceUser("other", "2", null);
    BackupPlaces places =
        BackupPlaces.NONE
            .afterBackup(place("/real", 100, 1, 0))
            .afterBackup(place("/real", 101, 1, 0, other))
            .afterBackup(place("/nightly", 102, 1, 0, nightly))
            .afterBackup(place("/nightly", 103, 1, 0, other));
    for (int run = 0; run < 3 * BackupPlaces.MAX_PLACES; run++) {
      places = places.afterBackup(place("/" + run, run, 1, 0, other));
    }
    assertThat(places.names(true, 1)).hasSize(12).contains("/real", "/nightly", "/20");
  }

  @Test
  void aPlaceGetsErasuresOnlyWhileSomeoneWhoUsedItIsInForce() {
    var token = new Token("brief", Token.Role.BACKUP, "1", null, new Token.Term(60, 1_000));
    View view = View.first(List.of()).withTokens(List.of(token));
    BackupPlaces places =
        BackupPlaces.NONE
            .afterBackup(place("/a", 1, 1, 0, new PlaceUser("brief", "1", null)))
            .afterErasure(2);
    Place place = places.places().getFirst();

    assertThat(place.isOpen(view, 999)).isTrue();
    assertThat(place.isOpen(view, 1_000)).isFalse();
    assertThat(place.isOpen(view.withTokens(List.of()), 999)).isFalse();
    assertThat(places.warnings(true, _ -> false))
        .singleElement()
        .asString()
        .contains("/a lacks 1 erasure", "brief has ended");
    assertThat(places.afterBackup(place("/a", 2, 3, 1)).places().getFirst().isOpen(view, 1_000))
        .isTrue();
  }

  @Test
  void thePlaceWithTheOldestBackupMakesRoom() {
    BackupPlaces places = BackupPlaces.NONE;
    for (int run = 0; run < BackupPlaces.MAX_PLACES; run++) {
      places = places.afterBackup(place("/" + run, run, 1, 0));
    }
    places = places.afterBackup(place("/0", 20, 1, 0)).afterBackup(place("/new", 21, 1, 0));
    assertThat(places.names(true, 1)).hasSize(10).contains("/0", "/new").doesNotContain("/1");
  }
}
