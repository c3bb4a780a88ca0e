package reach.store.days;

/// Takes pairs in the order of lists, each with its [day][reach.change.Days] or `NONE`.
@FunctionalInterface
public interface DaySink {
  void accept(int segment, int household, int day);

  /// @param exposedDay as in [DayLookup#exposedDay]
  default void accept(int segment, int household, int day, int exposedDay) {
    accept(segment, household, day);
  }
}
