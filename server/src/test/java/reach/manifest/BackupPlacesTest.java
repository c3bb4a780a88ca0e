package reach.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reach.manifest.BackupPlaces.Place;
import reach.manifest.BackupPlaces.Saved;

class BackupPlacesTest {
  private static Place place(String name, long run, long snapshot, long erasures) {
    return new Place(name, "", "", run, 1, snapshot, "c", new Saved(snapshot, erasures, List.of()));
  }

  @Test
  void erasuresDuringAFirstBackupAreLackedUntilTheyAreSaved() {
    BackupPlaces places =
        BackupPlaces.NONE
            .afterErasure(4)
            .afterErasure(6)
            .afterErasure(8)
            .afterBackup(place("/a", 1, 5, 1));
    assertThat(places.warnings(false)).singleElement().asString().contains("/a lacks 2 erasures");
    assertThat(places.names(true, 4)).containsExactly("/a");
    assertThat(places.names(false, 6)).containsExactly("/a");

    places = places.afterSaving(1, new Saved(9, 3, List.of()));
    assertThat(places.warnings(false)).isEmpty();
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
    assertThat(places.warnings(false)).isEmpty();
    assertThat(places.warnings(true)).singleElement().asString().contains("1 erasure", "Back up");
    assertThat(places.afterBackup(place("/a", 1, 5, 1)).forgetting(1).warnings(true)).isEmpty();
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
