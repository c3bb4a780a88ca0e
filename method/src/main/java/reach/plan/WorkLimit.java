package reach.plan;

/// The memory and time that a query may use. Call it on the query's own thread.
///
/// Any method may throw to end the query, which must let that pass.
public interface WorkLimit {
  /// The most that any query may hold, beside the sets of segments that it [keeps][#keepBytes].
  long MAX_BYTES = 512L << 20;

  /// For a query that shares its process with no other.
  WorkLimit NONE =
      new WorkLimit() {
        @Override
        public void holdBytes(long total) {}

        @Override
        public void checkpoint() {}
      };

  /// Says how much the query is about to hold in all, before it allocates or asks the shards. It
  /// may wait for other queries to end, so the caller must hold no lock.
  void holdBytes(long total);

  /// Adds to what the query holds until it ends, beside any total of [#holdBytes]. It may wait too.
  default void keepBytes(long more) {}

  /// Called between steps. It throws once the deadline has passed or the client has gone.
  void checkpoint();

  /// Says that the query may now run until its deadline, so others must not wait for it. The first
  /// call may wait for other such queries to end.
  default void moveToBackground() {}
}
