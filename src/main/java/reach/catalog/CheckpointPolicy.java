package reach.catalog;

/// A checkpoint is written after this many entries or bytes, whichever comes first. The Raft log
/// keeps up to twice as much, and a restart replays up to as much.
record CheckpointPolicy(long entries, long bytes) {
  static final CheckpointPolicy DEFAULT = new CheckpointPolicy(20_000, 64 << 20);
}
