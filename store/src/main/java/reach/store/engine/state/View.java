package reach.store.engine.state;

/// A whole state of a store: its files and its memory, which hold no change twice between them. Its
/// runs stay mapped until it is closed.
public record View(Index index, Memory memory, Runnable release) implements AutoCloseable {
  /// The oldest snapshot that can be read.
  public long oldest() {
    return Math.max(index.trimmed(), memory.totals().imported());
  }

  @Override
  public void close() {
    release.run();
  }
}
