package reach.rpc;

/// Bounds the bytes that messages hold at once, across all links.
final class Budget {
  private final long limitBytes;
  private long heldBytes;

  Budget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /// Takes room for a message, if there is any. Messages of one frame may go a quarter over the
  /// limit, so that bulk transfers cannot shut out heartbeats and queries.
  synchronized boolean take(int bytes) {
    long limit = bytes <= Frame.CHUNK_BYTES ? limitBytes + limitBytes / 4 : limitBytes;
    if (heldBytes + bytes > limit) {
      return false;
    }
    heldBytes += bytes;
    return true;
  }

  synchronized void giveBack(int bytes) {
    heldBytes -= bytes;
  }

  synchronized long heldBytes() {
    return heldBytes;
  }
}
