package reach.expiry;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import reach.change.Change;
import reach.change.Days;
import reach.manifest.Expiry;

/// The day that most voters' clocks show, and the catalog's state at that time.
///
/// @param day which pairs are given. It is past the state's, by which they expire, only after a
///   [jump][Expiry#isJump] that no operator has confirmed.
public record VotedDate(int day, Expiry state) {
  int unconfirmedDays() {
    return day - state.today();
  }

  /// Removes what a rule makes due by the catalog's date, and gives this day to pairs with none.
  Change.Expire expire(int ruleDays, RoaringBitmap segments) {
    return new Change.Expire(day, ruleDays + unconfirmedDays(), segments);
  }

  /// For the cluster's status.
  public List<String> warnings() {
    return unconfirmedDays() == 0
        ? List.of()
        : List.of(
            "Expiry waits, because the date has jumped from %1$s to %2$s. If today is %2$s in UTC, run `reach expire --confirm-date %2$s`, which removes what is due by then for good. If the clocks were behind until now, first send that time's batches again. If the date is wrong, mend the voters' clocks."
                .formatted(Days.dateOf(state.today()), Days.dateOf(day)));
  }
}
