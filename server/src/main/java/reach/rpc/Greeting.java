package reach.rpc;

import java.util.Optional;
import reach.wire.FormatLevel;

/// What one end of a new link says of its [FormatLevel].
///
/// @param writes the level of its messages
/// @param newest the highest that its build has
/// @param committed the highest that it knows the cluster to have reached, or 0
record Greeting(long writes, int newest, int committed) {
  static Greeting own() {
    return new Greeting(FormatLevel.current(), FormatLevel.NEWEST, FormatLevel.committed());
  }

  static Greeting of(Frame hello) {
    return new Greeting(hello.call(), hello.messageBytes(), hello.timeoutMs());
  }

  Frame toFrame(String clusterId) {
    return new Frame(Frame.Kind.HELLO, writes, newest, committed, clusterId);
  }

  /// Why the two ends cannot talk, even once each has taken in the level that the other knows.
  Optional<String> conflictWith(Greeting peer) {
    int known = Math.max(committed, peer.committed);
    long ours = Math.max(writes, known);
    long theirs = Math.max(peer.writes, known);
    if (known > newest) {
      return Optional.of(
          "it has been upgraded to format level %d, so this node needs the newer release"
              .formatted(known));
    }
    if (theirs > ours) {
      return Optional.of(
          "its release needs format level %d, and this node is at %d; upgrade by one release at a time"
              .formatted(theirs, ours));
    }
    if (theirs < ours || ours > Math.max(peer.writes, peer.newest)) {
      return Optional.of(
          "it speaks protocol version %d, and this node format level %d, so it needs a newer release"
              .formatted(peer.writes, ours));
    }
    return Optional.empty();
  }
}
