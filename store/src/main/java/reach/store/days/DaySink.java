package reach.store.days;

/// Takes pairs in the order of lists, each with its [day][reach.change.Days] or `NONE`.
@FunctionalInterface
public interface DaySink {
  void accept(int segment, int household, int day);

  /// @param exposedDay as in [DayLookup#exposedDay]
  default void accept(int segment, int household, int day, int exposedDay) {
    accept(segment, household, day);
  }

  /// Gives a sink the days that release 0.7.0 hid too, as a sweep recovers them.
  static DaySink recovering(DaySink sink) {
    return new DaySink() {
      @Override
      public void accept(int segment, int household, int day) {
        sink.accept(segment, household, day);
      }

      @Override
      public void accept(int segment, int household, int day, int exposedDay) {
        sink.accept(segment, household, Math.max(day, exposedDay));
      }
    };
  }
}
