package reach.catalog;

import static reach.base.Checks.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import reach.base.Reason;
import reach.base.Refusal;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The calls that voters serve, and their messages. Every message starts with [#VERSION].
public final class CatalogProtocol {
  static final int VERSION = 1;

  /// An [Entry] in, a [CommitReply] out.
  public static final String COMMIT = "catalog.commit";

  /// As [#COMMIT], but a follower passes the entry on, for a caller that cannot reach the leader.
  public static final String RELAY = "catalog.relay";

  /// A [NamesRequest] in, entries of the name log out.
  public static final String NAMES = "catalog.names";

  /// An index in, entries of the name log out, for a voter that is catching up.
  public static final String COPY_NAMES = "catalog.copy-names";

  /// A term to move to (or 0) in, a [reach.catalog.recovery.VoterReport] out.
  public static final String POLL = "catalog.poll";

  /// Nothing in; out, the voter's term, or 0 until it has caught up since its start.
  public static final String TERM = "catalog.term";

  /// Nothing in, the newest checkpoint out, or nothing if there is none.
  public static final String CHECKPOINT = "catalog.checkpoint";

  /// The most that one caller's commands for the [StateMachine] may take.
  public static final int MAX_COMMAND_BYTES = 3 << 20;

  /// A kind is stored as its place in this list.
  private static final List<Kind> KINDS =
      List.of(
          Kind.UNCHECKED_COMMAND,
          Kind.NAMES,
          Kind.NAME_COUNT,
          Kind.UNCHECKED_COMMANDS,
          Kind.COMMANDS);

  private CatalogProtocol() {}

  /// What an entry does.
  public enum Kind {
    /// An entry of the name log.
    NAMES,
    /// A list of commands, whose result is a [CommitResult]. Release 0.3.0 would skip a command
    /// that it cannot read, but stops at this kind, so a voter left running on it cannot diverge.
    COMMANDS,
    /// One command. This kind and the next two are only read, from logs of earlier releases.
    UNCHECKED_COMMAND,
    /// A list of commands.
    UNCHECKED_COMMANDS,
    /// A read of the name log's length, which changes nothing.
    NAME_COUNT
  }

  /// Refuses commands that are too large for one entry, and otherwise returns their size.
  static int checkSizes(List<byte[]> commands) {
    return checkSize(
        "commands", commands.stream().mapToLong(c -> c.length).sum(), MAX_COMMAND_BYTES);
  }

  public static void checkNames(byte[] entry) {
    checkSize("names", entry.length, Catalog.MAX_NAME_ENTRY_BYTES);
  }

  private static int checkSize(String content, long bytes, int limit) {
    if (bytes > limit) {
      throw new Refusal(
          Reason.TOO_LARGE,
          "a catalog entry of %s may have %d bytes, got %d".formatted(content, limit, bytes));
    }
    return (int) bytes;
  }

  /// The content of one Raft entry. Ratis stores it under a checksum.
  @SuppressWarnings("ArrayRecordComponent")
  public record Entry(Kind kind, byte[] payload) {
    public byte[] encode() {
      WireWriter out = writer(payload.length);
      out.writeVarint(KINDS.indexOf(kind));
      out.writeBytes(payload);
      return out.toBytes();
    }

    public static Entry decode(byte[] message) {
      WireReader in = reader(message);
      long kind = in.readVarint();
      require(kind >= 0 && kind < KINDS.size(), "unknown kind of catalog entry: " + kind);
      return new Entry(KINDS.get((int) kind), in.readBytes());
    }
  }

  /// @param leader the name of the leader as far as the answering voter knows, or empty
  /// @param result what applying the entry returned, if it was committed
  @SuppressWarnings("ArrayRecordComponent")
  public record CommitReply(boolean committed, String leader, byte[] result) {
    public static CommitReply redirect(String leader) {
      return new CommitReply(false, leader, new byte[0]);
    }

    public byte[] encode() {
      WireWriter out = writer(result.length + leader.length());
      out.writeBoolean(committed);
      out.writeText(leader);
      out.writeBytes(result);
      return out.toBytes();
    }

    public static CommitReply decode(byte[] message) {
      WireReader in = reader(message);
      return new CommitReply(in.readBoolean(), in.readText(), in.readBytes());
    }
  }

  /// Asks for the entries of the name log from an index on.
  ///
  /// @param hold how long the leader may wait for an entry, if it has none from that index on
  public record NamesRequest(long from, Duration hold) {
    public NamesRequest {
      require(from >= 0, "from must not be negative, got " + from);
    }

    byte[] encode() {
      WireWriter out = writer(0);
      out.writeVarint(from);
      out.writeVarint(hold.toMillis());
      return out.toBytes();
    }

    public static NamesRequest decode(byte[] message) {
      WireReader in = reader(message);
      return new NamesRequest(in.readVarint(), Duration.ofMillis(in.readVarint()));
    }
  }

  public static byte[] encodeNumber(long number) {
    WireWriter out = writer(0);
    out.writeVarint(number);
    return out.toBytes();
  }

  public static long decodeNumber(byte[] message) {
    long number = reader(message).readVarint();
    require(number >= 0, "an index or term must not be negative, got " + number);
    return number;
  }

  public static byte[] encodeList(List<byte[]> entries) {
    WireWriter out = writer(entries.stream().mapToInt(entry -> entry.length + 4).sum());
    entries.forEach(out::writeBytes);
    return out.toBytes();
  }

  public static List<byte[]> decodeList(byte[] message) {
    WireReader in = reader(message);
    List<byte[]> entries = new ArrayList<>();
    while (in.hasMore()) {
      entries.add(in.readBytes());
    }
    return entries;
  }

  private static WireWriter writer(int payloadBytes) {
    WireWriter out = new WireWriter(payloadBytes + 32);
    out.writeVarint(VERSION);
    return out;
  }

  private static WireReader reader(byte[] message) {
    WireReader in = new WireReader(message);
    in.expectVersion("a catalog message", VERSION);
    return in;
  }
}
