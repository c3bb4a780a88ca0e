package reach.catalog.storage;

import java.util.List;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.cluster.Address;
import reach.wire.Checksum;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The catalog's state after one entry. It counts the name log's entries, and does not copy them.
///
///     bytes  field
///         4  magic "RCKP"
///    varint  format version
///      text  cluster id
///       8+8  term and index of the last entry applied
///    varint  earlier eras, and then 8+8 for the last entry of each; absent in version 1, which an upgraded cluster may still have
///         8  entries in the name log
///     bytes  the machine's state
///    varint  voters, and then for each its host, 4 for its port, and its name; absent before version 3
///         4  CRC32C of everything above
///
/// @param voters where Raft reaches those that it went by at that entry; none stands for the founders
@SuppressWarnings("ArrayRecordComponent")
public record Checkpoint(Lineage lineage, long names, byte[] state, List<Address> voters) {
  private static final int MAGIC = 0x504B4352;
  private static final int VERSION = 3;

  /// With the founders as voters.
  public Checkpoint(Lineage lineage, long names, byte[] state) {
    this(lineage, names, state, List.of());
  }

  /// The entry that the state follows.
  public LogPosition position() {
    return lineage.head();
  }

  public byte[] encode(String clusterId) {
    WireWriter out = new WireWriter(state.length + 128);
    out.writeInt(MAGIC);
    out.writeVarint(VERSION);
    out.writeText(clusterId);
    write(position(), out);
    out.writeVarint(lineage.ends().size());
    lineage.ends().forEach(end -> write(end, out));
    out.writeLong(names);
    out.writeBytes(state);
    out.writeVarint(voters.size());
    for (Address voter : voters) {
      out.writeText(voter.host());
      out.writeInt(voter.port());
      out.writeText(voter.node());
    }
    return Checksum.seal(out.toBytes());
  }

  /// Refuses as `DAMAGED`, or as `MISMATCH` for a whole file of another version or cluster.
  public static Checkpoint decode(byte[] file, String clusterId) {
    Start start = Start.of(file);
    if (!start.owner.equals(clusterId)) {
      throw new Refusal(
          Reason.MISMATCH,
          "the catalog's checkpoint is of cluster %s, not %s".formatted(start.owner, clusterId));
    }
    return decode(start.rest, start.version);
  }

  /// The ID of the cluster that a file is of. It refuses as [#decode] does.
  public static String ownerOf(byte[] file) {
    return Start.of(file).owner;
  }

  private record Start(long version, String owner, WireReader rest) {
    static Start of(byte[] file) {
      WireReader in = new WireReader(Checksum.unseal(file, "the catalog's checkpoint"));
      if (file.length < 2 * Integer.BYTES || in.readInt() != MAGIC) {
        throw new Refusal(Reason.DAMAGED, "the catalog's checkpoint is another kind of file");
      }
      long version = in.readVarint();
      if (version < 1 || version > VERSION) {
        throw new Refusal(
            Reason.MISMATCH,
            "the catalog's checkpoint has format version %d; this build reads 1 to %d"
                .formatted(version, VERSION));
      }
      return new Start(version, in.readText(), in);
    }
  }

  private static Checkpoint decode(WireReader in, long version) {
    LogPosition head = read(in);
    int eras = version == 1 ? 0 : in.readCount(2 * Long.BYTES);
    List<LogPosition> ends = Stream.generate(() -> read(in)).limit(eras).toList();
    long names = in.readLong();
    byte[] state = in.readBytes();
    int count = version < 3 ? 0 : in.readCount(Integer.BYTES);
    List<Address> voters =
        Stream.generate(() -> new Address(in.readText(), in.readInt(), in.readText()))
            .limit(count)
            .toList();
    return new Checkpoint(new Lineage(ends, head), names, state, voters);
  }

  private static void write(LogPosition position, WireWriter out) {
    out.writeLong(position.term());
    out.writeLong(position.index());
  }

  private static LogPosition read(WireReader in) {
    return new LogPosition(in.readLong(), in.readLong());
  }
}
