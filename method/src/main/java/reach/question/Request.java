package reach.question;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import reach.sketch.Households;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// One round's questions about one snapshot.
public record Request(long snapshot, List<Question> questions) {
  static final int VERSION = 6;

  /// A request on the wire: a format version, the snapshot, its [#affinityOf], each question's
  /// listed households, and then the rest of the questions. So [RequestSplitter] can cut the lists
  /// and copy the rest.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Encoded(long snapshot, long affinity, List<Households> listed, byte[] questions) {
    byte[] toBytes() {
      WireWriter out = new WireWriter(64 + questions.length);
      out.writeVarint(VERSION);
      out.writeLong(snapshot);
      out.writeLong(affinity);
      out.writeVarint(listed.size());
      listed.forEach(households -> households.write(out));
      out.writeBytes(questions);
      return out.toBytes();
    }

    static Encoded read(byte[] bytes) {
      WireReader in = new WireReader(bytes);
      long snapshot = readSnapshot(in);
      long affinity = in.readLong();
      var listed = Stream.generate(() -> Households.read(in)).limit(in.readCount(2)).toList();
      return new Encoded(snapshot, affinity, listed, in.readBytes());
    }
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter();
    questions.forEach(question -> question.write(out));
    List<Households> listed = questions.stream().map(Question::listed).toList();
    return new Encoded(snapshot, affinity(), listed, out.toBytes()).toBytes();
  }

  private long affinity() {
    if (questions.size() == 1 && questions.getFirst() instanceof Question.Growth growth) {
      return growth.since();
    }
    List<int[]> clauses =
        questions.stream().flatMap(question -> question.audience().clauses().stream()).toList();
    return clauses.isEmpty()
        ? 0
        : HashCommon.murmurHash3((long) Arrays.deepHashCode(clauses.toArray())) | 1;
  }

  /// The same for requests about one target, which are best sent to the replica that has cached its
  /// households and their rows. For growth it is the snapshot that the changes are read from.
  /// Otherwise it is 0.
  public static long affinityOf(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    readSnapshot(in);
    return in.readLong();
  }

  public static Request read(byte[] bytes) {
    Encoded encoded = Encoded.read(bytes);
    WireReader in = new WireReader(encoded.questions);
    List<Question> questions = new ArrayList<>();
    for (Households listed : encoded.listed) {
      questions.add(Question.read(in, listed));
    }
    return new Request(encoded.snapshot, questions);
  }

  public static long snapshotOf(byte[] bytes) {
    return readSnapshot(new WireReader(bytes));
  }

  /// What a reply quotes to show that it used this request's seed, thresholds, cap and query.
  public static long digestOf(byte[] bytes) {
    return Hashing.xxh3_64().hashBytesToLong(bytes);
  }

  private static long readSnapshot(WireReader in) {
    in.expectVersion("a shard request", VERSION);
    return in.readLong();
  }
}
