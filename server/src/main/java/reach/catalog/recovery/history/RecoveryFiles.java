package reach.catalog.recovery.history;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.LogPosition;
import reach.cluster.VoterSet;
import reach.io.SafeFiles;
import reach.wire.Checksum;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The files of a node's [CommitMark] and [Membership], beside its [FlagFiles]. Each is a varint version, a body, and the CRC32C of
/// both. A file that is missing or damaged reads as blank.
///
///     seen    the term and index seen, and the term promised: 8 bytes each, little-endian
///     spare   the same, written a moment later; it stands in if `seen` is missing or damaged
///     roster  a [Membership] as length-prefixed JSON
///     voters  the same for a [VoterSet], once the voters have changed
///
/// `seen` fits in a sector and is overwritten in place, which costs one write and needs no space.
record RecoveryFiles(Path folder) {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryFiles.class);
  private static final int VERSION = 1;
  private static final String SEEN = "seen";
  private static final String SPARE = "spare";
  private static final int SEEN_BYTES = 1 + 3 * Long.BYTES + Integer.BYTES;
  private static final String MEMBERSHIP = "roster";
  private static final String VOTERS = "voters";

  CommitMark readMark() {
    return readMark(SEEN);
  }

  CommitMark readSpare() {
    return readMark(SPARE);
  }

  private CommitMark readMark(String name) {
    return readOr(
        name,
        CommitMark.BLANK,
        in -> new CommitMark(new LogPosition(in.readLong(), in.readLong()), in.readLong()));
  }

  Membership readMembership() {
    return readOr(
        MEMBERSHIP, Membership.FOUNDERS, in -> Json.read(in.readBytes(), Membership.class));
  }

  Optional<VoterSet> readVoters() {
    return readOr(
        VOTERS, Optional.empty(), in -> Optional.of(Json.read(in.readBytes(), VoterSet.class)));
  }

  void write(CommitMark mark) throws IOException {
    write(SEEN, mark);
  }

  void writeSpare(CommitMark mark) throws IOException {
    write(SPARE, mark);
  }

  private void write(String name, CommitMark mark) throws IOException {
    WireWriter out = begin();
    out.writeLong(mark.seen().term());
    out.writeLong(mark.seen().index());
    out.writeLong(mark.promised());
    byte[] content = Checksum.seal(out.toBytes());
    Path file = folder.resolve(name);
    if (file.toFile().length() != content.length) {
      replace(file, content);
      return;
    }
    try (var synced = new RandomAccessFile(file.toFile(), "rwd")) {
      synced.write(content);
    }
  }

  void write(Membership membership) throws IOException {
    writeJson(MEMBERSHIP, membership);
  }

  void write(VoterSet voters) throws IOException {
    writeJson(VOTERS, voters);
  }

  private void writeJson(String name, Object content) throws IOException {
    WireWriter out = begin();
    out.writeBytes(Json.write(content));
    replace(folder.resolve(name), Checksum.seal(out.toBytes()));
  }

  /// Changes nothing. Refuses as `DAMAGED`, naming the file.
  void verify() throws IOException {
    var _ = body(SEEN);
    var _ = body(SPARE);
    var _ = body(MEMBERSHIP);
    var _ = body(VOTERS);
  }

  private void replace(Path file, byte[] content) throws IOException {
    Files.createDirectories(folder);
    SafeFiles.replace(file, content);
    SafeFiles.sync(folder.resolve(".."));
    SafeFiles.sync(folder.resolve("../.."));
  }

  private <T> T readOr(String name, T blank, Function<WireReader, T> parse) {
    try {
      return body(name).map(parse).orElse(blank);
    } catch (IOException | Refusal e) {
      if (e instanceof Refusal refusal && refusal.reason() == Reason.MISMATCH) {
        throw refusal;
      }
      LOG.warn("{} is taken for blank: {}", folder.resolve(name), e.toString());
      return blank;
    }
  }

  private Optional<WireReader> body(String name) throws IOException {
    Path file = folder.resolve(name);
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    var in = new WireReader(Checksum.unseal(bytes, file.toString()));
    in.expectVersion(file.toString(), VERSION);
    // The checksum does not say which file this is. But JSON is always longer than a mark.
    if ((name.equals(MEMBERSHIP) || name.equals(VOTERS)) == (bytes.length == SEEN_BYTES)) {
      throw new Refusal(Reason.DAMAGED, file + " holds another file's contents");
    }
    return Optional.of(in);
  }

  private static WireWriter begin() {
    var out = new WireWriter();
    out.writeVarint(VERSION);
    return out;
  }
}
