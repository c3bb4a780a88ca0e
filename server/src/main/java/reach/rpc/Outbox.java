package reach.rpc;

import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;

/// The messages waiting for one link. Those of one piece go first. Long ones take turns a piece at
/// a time, as far as the [Window] allows. Bytes leave the heap only as the socket takes them.
final class Outbox {
  /// Is told how much of a call's long message has yet to cross, or 0 once all is sent.
  @FunctionalInterface
  interface Listener {
    void moved(long call, int leftBytes);
  }

  private final Budget budget;
  private final Listener listener;
  private final Window window = new Window(System.nanoTime());
  private final ArrayDeque<Queued> small = new ArrayDeque<>();
  private final ArrayDeque<Queued> bulk = new ArrayDeque<>();

  private static final class Queued {
    final Frame first;
    final Message bytes;
    int sent;

    Queued(Frame first, Message bytes) {
      this.first = first;
      this.bytes = bytes;
    }

    int left() {
      return bytes.length() - sent;
    }
  }

  Outbox(Budget budget, Listener listener) {
    this.budget = budget;
    this.listener = listener;
  }

  /// Queues a message, unless the node already holds too many bytes.
  boolean offer(Frame first, Message bytes) {
    if (!budget.take(bytes.length())) {
      return false;
    }
    (bytes.length() <= window.pieceBytes() ? small : bulk).add(new Queued(first, bytes));
    return true;
  }

  /// Drops what is left of a call's message, and says whether none of it had been sent.
  boolean withdraw(long call) {
    for (ArrayDeque<Queued> queue : List.of(small, bulk)) {
      for (Iterator<Queued> messages = queue.iterator(); messages.hasNext(); ) {
        Queued message = messages.next();
        if (message.first.call() == call) {
          messages.remove();
          budget.giveBack(message.bytes.length());
          return message.sent == 0;
        }
      }
    }
    return false;
  }

  /// Writes frames until the channel's buffer or the window is full, without flushing.
  void writeTo(Channel channel) {
    long now = System.nanoTime();
    window.age(now);
    while (channel.isWritable()) {
      // The first probe goes ahead of any long message, and so measures the empty link.
      if (window.isProbeDue() || (!bulk.isEmpty() && !window.wasProbed())) {
        write(channel, probe(now), Message.EMPTY, 0, 0);
      } else if (!small.isEmpty()) {
        writePiece(channel, small.remove(), Frame.CHUNK_BYTES);
      } else if (!bulk.isEmpty() && window.isOpen()) {
        Queued message = bulk.remove();
        writePiece(channel, message, window.pieceBytes());
        report(message);
      } else {
        return;
      }
    }
  }

  private void writePiece(Channel channel, Queued message, int mostBytes) {
    int offset = message.sent;
    int length = Math.min(mostBytes, message.left());
    message.sent += length;
    window.sent(length);
    if (message.left() > 0) {
      bulk.add(message);
    } else {
      budget.giveBack(message.bytes.length());
    }
    Frame frame = offset == 0 ? message.first : Frame.signal(Frame.Kind.MORE, message.first.call());
    write(channel, frame, message.bytes, offset, length);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches the pipeline's handler.
  private static void write(Channel channel, Frame frame, Message bytes, int offset, int length) {
    channel.write(frame.write(channel.alloc(), bytes, offset, length), channel.voidPromise());
  }

  /// A probe, which must be sent next.
  Frame probe(long now) {
    return Frame.signal(Frame.Kind.PROBE, window.probe(now));
  }

  /// Takes the answer to a probe, and says whether a message waits for the window.
  boolean answered(long probe) {
    window.answered(probe, System.nanoTime());
    bulk.forEach(this::report);
    return !bulk.isEmpty();
  }

  /// What the socket has taken has not crossed yet, or a new link would seem the fastest.
  private void report(Queued message) {
    int underWay = message.left() == 0 ? 0 : (int) Math.min(message.sent, window.underWayBytes());
    listener.moved(message.first.call(), message.left() + underWay);
  }

  boolean waitsForWindow() {
    return !bulk.isEmpty() && !window.isOpen();
  }

  boolean isEmpty() {
    return small.isEmpty() && bulk.isEmpty();
  }

  void clear() {
    for (ArrayDeque<Queued> queue : List.of(small, bulk)) {
      queue.forEach(message -> budget.giveBack(message.bytes.length()));
      queue.clear();
    }
  }
}
