package reach.sim;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Skip;
import reach.manifest.Slot;
import reach.question.GroupCall;
import reach.question.Step;
import reach.question.Tally;
import reach.runtime.Disk;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.DayDigest;
import reach.store.Scrub;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.wire.Checksum;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A store of batch numbers on a simulated disk. A slice is a version byte and 4-byte numbers, a
/// request is a snapshot, and its answer is the set of numbers in it.
///
/// Each file holds a range of slices and is named `first-last`, by their places. A flush adds one,
/// and a compaction replaces them all. A slot is written only if it is not the one after the last.
class FakeStore implements Store {
  static final int OVERDUE_SEGMENT = 70_000;

  /// In steps, every group has one household in this segment while the batches are odd in number,
  /// and otherwise none. Batch `n` gives segment `n + 1` as many households as 2 to the power of
  /// the group, so a sum shows which groups are in it.
  static final int BLINKING = 0;

  static final int STEPS_KEPT = 30;

  private static final int MAX_FILES = 3;

  /// Begins a record that is a slot, as no slice does.
  private static final int SLOT = 127;

  private final Disk disk;
  private final Path folder;
  private final String identity;
  final List<byte[]> slices = new ArrayList<>();
  final List<Slot> slots = new ArrayList<>();
  private final List<Path> files = new ArrayList<>();
  BooleanSupplier mergesFail = () -> false;
  LongSupplier householdsPerSlice = () -> 0;
  LongSupplier householdsOnDisk = () -> 0;
  Set<Long> loads = Set.of();
  BooleanSupplier givesDigests = () -> true;
  Runnable pinning = () -> {};

  /// The pairs that it claims to have kept past their day.
  long undatedPairs;

  /// Pairs of [#OVERDUE_SEGMENT] that other copies lack.
  long overduePairs;

  boolean compares = true;
  boolean dated;

  IntConsumer applying = _ -> {};
  private int flushedSlices;
  long horizon;
  private int pins;
  private boolean compacting;
  private boolean closed;

  FakeStore(Disk disk, Path folder, String identity) throws IOException {
    this.disk = disk;
    this.folder = folder;
    this.identity = identity;
    var names = disk.list(folder).stream().filter(name -> name.matches("\\d+-\\d+")).toList();
    while (true) {
      String start = "%06d-".formatted(slices.size() + 1);
      var longest = names.stream().filter(name -> name.startsWith(start)).max(String::compareTo);
      if (longest.isEmpty()) {
        break;
      }
      files.add(folder.resolve(longest.get()));
      Slot next = slotAfter(slices.size()).next();
      for (byte[] record : read(files.getLast())) {
        if (record.length > 0 && record[0] == SLOT) {
          next = Slot.read(new WireReader(Arrays.copyOfRange(record, 1, record.length)));
        } else {
          slices.add(record);
          slots.add(next);
          next = next.next();
        }
      }
    }
    flushedSlices = slices.size();
  }

  /// Where the store is after so many slices.
  private Slot slotAfter(int count) {
    return count == 0 ? new Slot(0, 0) : slots.get(count - 1);
  }

  static byte[] slice(int batch) {
    return ByteBuffer.allocate(5).put((byte) 1).putInt(batch).array();
  }

  static byte[] query(int group, long snapshot) {
    var out = new WireWriter();
    out.writeLong(snapshot);
    return new GroupCall(group, out.toBytes()).toBytes();
  }

  private List<byte[]> read(Path file) throws IOException {
    return read(disk, file, identity);
  }

  static List<byte[]> read(Disk disk, Path file, String identity) throws IOException {
    byte[] bytes = disk.read(file, 0, (int) disk.size(file));
    int end = bytes.length - 4;
    if (end < 0 || Checksum.of(bytes, 0, end) != ByteBuffer.wrap(bytes).getInt(end)) {
      throw new Refusal(Reason.DAMAGED, file + " fails its checksum");
    }
    var in = new WireReader(Arrays.copyOf(bytes, end));
    if (!in.readText().equals(identity + file.getFileName())) {
      throw new Refusal(Reason.DAMAGED, file + " is another file");
    }
    var read = new ArrayList<byte[]>();
    while (in.hasMore()) {
      read.add(in.readBytes());
    }
    return read;
  }

  private Path write(int after, int through) throws IOException {
    Path file = folder.resolve("%06d-%06d".formatted(after + 1, through));
    var out = new WireWriter();
    out.writeText(identity + file.getFileName());
    for (int i = after; i < through; i++) {
      if (!slots.get(i).equals(slotAfter(i).next())) {
        var slot = new WireWriter();
        slot.writeVarint(SLOT);
        slots.get(i).write(slot);
        out.writeBytes(slot.toBytes());
      }
      out.writeBytes(slices.get(i));
    }
    byte[] body = out.toBytes();
    Path temporary = folder.resolve(file.getFileName() + ".tmp");
    disk.delete(temporary);
    disk.append(
        temporary,
        ByteBuffer.allocate(body.length + 4).put(body).putInt(Checksum.of(body)).array());
    disk.sync(temporary);
    disk.rename(temporary, file);
    disk.sync(folder);
    return file;
  }

  private void checkOpen() {
    if (closed) {
      throw new AssertionError("a store was used after it was closed");
    }
  }

  @Override
  public long applied() {
    return slotAfter(slices.size()).snapshot();
  }

  @Override
  public long era() {
    return slotAfter(slices.size()).era();
  }

  @Override
  public long flushed() {
    return durable();
  }

  private long durable() {
    return slotAfter(flushedSlices).snapshot();
  }

  @Override
  public void apply(List<byte[]> next) {
    apply(applied() + 1, era(), next);
  }

  @Override
  public void apply(long first, long era, List<byte[]> next) {
    checkOpen();
    if (first <= applied() || (first > applied() + 1 && first - applied() < Skip.SHORTEST)) {
      throw new AssertionError("snapshot " + first + " follows " + applied());
    }
    for (int i = 0; i < next.size(); i++) {
      applying.accept(next.get(i).length);
      slices.add(next.get(i));
      slots.add(new Slot(first + i, era));
    }
  }

  @Override
  public boolean congested() {
    return slices.size() - flushedSlices > 200;
  }

  @Override
  public boolean wantsFlush() {
    return slices.size() - flushedSlices > 20;
  }

  @Override
  public void flush() throws IOException {
    int through = slices.size();
    if (through > flushedSlices) {
      files.add(write(flushedSlices, through));
      flushedSlices = through;
    }
    checkOpen();
  }

  @Override
  public boolean compact(long oldest) throws IOException {
    if (compacting || files.size() <= MAX_FILES) {
      return false;
    }
    if (mergesFail.getAsBoolean()) {
      throw new IOException("no room for the merged file");
    }
    compacting = true;
    try {
      verify();
      int merged = files.size();
      Path whole = write(0, flushedSlices);
      var replaced = List.copyOf(files.subList(0, merged));
      files.subList(0, merged).clear();
      files.addFirst(whole);
      horizon = oldest;
      for (Path file : pins == 0 ? replaced : List.<Path>of()) {
        disk.delete(file);
      }
      checkOpen();
      return true;
    } finally {
      compacting = false;
    }
  }

  @Override
  public Set<Long> openLoads() {
    return loads;
  }

  @Override
  public void forgoLoad(long load) {
    loads.remove(load);
  }

  @Override
  public Scrub scrub() {
    return () -> {
      // Like the real store, it needs to write in order to check.
      disk.append(folder.resolve("pin"), new byte[0]);
      for (Path file : files) {
        read(file);
      }
      return Scrub.Stage.DONE;
    };
  }

  @Override
  public boolean hasDays() {
    return dated || undatedPairs != 0;
  }

  @Override
  public int lastSegmentWithin(int first, long pairs) {
    if (!compares) {
      throw new Refusal(Reason.UNAVAILABLE, "it makes no comparison of its own");
    }
    return Integer.MAX_VALUE;
  }

  @Override
  public DayDigest digest(long snapshot, int first, int last) {
    if (!givesDigests.getAsBoolean()) {
      throw new Refusal(Reason.UNAVAILABLE, "it gives no digest");
    }
    if (overduePairs > 0 && first <= OVERDUE_SEGMENT && OVERDUE_SEGMENT <= last) {
      return new DayDigest(Map.of(20_000, overduePairs), Map.of(), 0, -overduePairs);
    }
    return new DayDigest(Map.of(), Map.of(), undatedPairs, undatedPairs);
  }

  @Override
  public Checkpoint checkpoint() {
    pinning.run();
    pins++;
    return new Pinned(this, durable(), List.copyOf(files));
  }

  private record Pinned(FakeStore store, long snapshot, List<Path> files) implements Checkpoint {
    @Override
    public void close() {
      store.pins--;
    }
  }

  @Override
  public long snapshotOf(byte[] request) {
    return new WireReader(request).readLong();
  }

  @Override
  public byte[] answer(byte[] request) {
    checkOpen();
    long snapshot = snapshotOf(request);
    if (snapshot < horizon) {
      throw new Refusal(Reason.SNAPSHOT_EXPIRED, "snapshot " + snapshot + " has expired");
    }
    return batchesAt(snapshot).toByteArray();
  }

  private BitSet batchesAt(long snapshot) {
    var batches = new BitSet();
    for (byte[] slice : slices.subList(0, Slot.countThrough(slots, snapshot))) {
      for (int at = 1; at < slice.length; at += 4) {
        batches.set(ByteBuffer.wrap(slice).getInt(at));
      }
    }
    return batches;
  }

  @Override
  public SnapshotReader read(long snapshot) {
    throw new UnsupportedOperationException("the simulation reads batch numbers, not pairs");
  }

  @Override
  public List<Step> steps(long after, int maxBytes) {
    checkOpen();
    if (after < applied() - STEPS_KEPT) {
      throw new Refusal(Reason.SNAPSHOT_EXPIRED, "the steps after " + after + " are gone");
    }
    if (after >= applied()) {
      return List.of();
    }
    int group = Integer.parseInt(identity.substring(identity.lastIndexOf('/') + 1));
    BitSet added = batchesAt(after + 1);
    BitSet before = batchesAt(after);
    int blink = added.cardinality() % 2 - before.cardinality() % 2;
    added.andNot(before);
    var sums = new Tally.Builder();
    sums.add(BLINKING, blink);
    for (int batch : added.stream().toArray()) {
      sums.add(batch + 1, 1 << group);
    }
    return List.of(new Step(after + 1, sums.build()));
  }

  @Override
  public Households erased(long snapshot, Predicate<Household> wanted) {
    throw new UnsupportedOperationException("only a real store is backed up");
  }

  @Override
  public long households() {
    return householdsOnDisk.getAsLong() + slices.size() * householdsPerSlice.getAsLong();
  }

  @Override
  public long cleanThrough() {
    return durable();
  }

  @Override
  public long diskBytes() {
    return slices.subList(0, flushedSlices).stream().mapToLong(slice -> slice.length + 1).sum();
  }

  @Override
  public void close() {
    closed = true;
  }
}
