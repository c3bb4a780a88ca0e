package reach.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/// A batch of pages that are read together and past the page cache, by Linux's asynchronous I/O.
/// That takes under half the CPU of reading them through a mapping, and pushes nothing out of the
/// cache. Any read may fail, so the caller needs another way to its pages. For one thread.
public final class DirectReads implements AutoCloseable {
  public static final int PAGE_BYTES = 4096;
  public static final int MOST_PAGES = 256;

  private static final long LOWEST_BITS = 0x0101_0101_0101_0101L;
  private static final long CURRENT_FOLDER = -100;
  private static final long O_CLOEXEC = 0x80000;
  private static final long O_DIRECT = Linux.ON_X86 ? 0x4000 : 0x10000;

  // The size of a `struct iocb`, and its fields after the caller's own. Zeros make it a read.
  private static final long REQUEST_BYTES = 64;
  private static final long DESCRIPTOR = 20;
  private static final long BUFFER = 24;
  private static final long LENGTH = 32;
  private static final long OFFSET = 40;

  // The same for a `struct io_event`.
  private static final long EVENT_BYTES = 32;
  private static final long RESULT = 16;

  /// A signal ends a wait early. So many in one batch mean that waiting is not allowed at all.
  private static final int MOST_FAILED_WAITS = 1000;

  /// The system takes many milliseconds to end a context, so they are kept for good.
  private static final Queue<DirectReads> IDLE = new ConcurrentLinkedQueue<>();

  private final long context;
  private final MemorySegment pages = allocate(PAGE_BYTES);
  private final MemorySegment requests = allocate(REQUEST_BYTES);
  private final MemorySegment pointers = allocate(Long.BYTES);
  private final MemorySegment events = allocate(EVENT_BYTES);
  private final BitSet read = new BitSet();
  private int count;

  /// Reads that were begun and not seen to end. They may yet write to the pages.
  private long unfinished;

  private DirectReads(long context) {
    this.context = context;
    for (long ticket = 0; ticket < MOST_PAGES; ticket++) {
      MemorySegment request = requests.asSlice(ticket * REQUEST_BYTES);
      request.set(JAVA_LONG, 0, ticket);
      request.set(JAVA_LONG, BUFFER, pages.address() + ticket * PAGE_BYTES);
      request.set(JAVA_LONG, LENGTH, PAGE_BYTES);
      pointers.setAtIndex(JAVA_LONG, ticket, request.address());
    }
  }

  private static MemorySegment allocate(long bytesEach) {
    return Arena.global().allocate(MOST_PAGES * bytesEach, bytesEach);
  }

  /// An empty batch, unless the system has no such reads.
  public static Optional<DirectReads> borrow() {
    return Optional.ofNullable(IDLE.poll()).or(DirectReads::create);
  }

  private static Optional<DirectReads> create() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment context = arena.allocate(JAVA_LONG);
      return Linux.IO_SETUP.call(MOST_PAGES, context.address(), 0, 0, 0) < 0
          ? Optional.empty()
          : Optional.of(new DirectReads(context.get(JAVA_LONG, 0)));
    }
  }

  /// A descriptor for [#add], or -1 if the file is gone or cannot be read directly.
  public static int openFile(Path file) {
    try (var arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(file.toString()).address();
      return (int) Linux.OPENAT.call(CURRENT_FOLDER, name, O_DIRECT | O_CLOEXEC, 0, 0);
    }
  }

  public static void closeFile(int descriptor) {
    long _ = Linux.CLOSE.call(descriptor, 0, 0, 0, 0);
  }

  /// Which pages of a mapping the cache has now. It is only a hint, and a poor one where the
  /// system's own pages are larger.
  public static BitSet cachedPages(MemorySegment mapped) {
    long[] words = new long[(int) Math.ceilDiv(mapped.byteSize(), PAGE_BYTES * Long.SIZE)];
    try (var arena = Arena.ofConfined()) {
      // It gives a byte for each page, whose lowest bit counts.
      MemorySegment flags = arena.allocate((long) words.length * Long.SIZE, Long.BYTES);
      long _ = Linux.MINCORE.call(mapped.address(), mapped.byteSize(), flags.address(), 0, 0);
      for (int page = 0; page < flags.byteSize(); page += Long.BYTES) {
        words[page / Long.SIZE] |= Long.compress(flags.get(JAVA_LONG, page), LOWEST_BITS) << page;
      }
    }
    return BitSet.valueOf(words);
  }

  /// Adds a page of a file to the batch, and returns its ticket.
  public int add(int descriptor, long page) {
    requests.set(JAVA_INT, count * REQUEST_BYTES + DESCRIPTOR, descriptor);
    requests.set(JAVA_LONG, count * REQUEST_BYTES + OFFSET, page * PAGE_BYTES);
    return count++;
  }

  /// Reads the pages that were added since the last call, and waits for them all.
  public void readAll() {
    read.clear();
    if (count > 0 && unfinished == 0) {
      unfinished = Math.max(0, Linux.IO_SUBMIT.call(context, count, pointers.address(), 0, 0));
      for (int failed = 0; unfinished > 0 && failed < MOST_FAILED_WAITS; ) {
        failed += awaitSome() ? 0 : 1;
      }
    }
    count = 0;
  }

  private boolean awaitSome() {
    long ended = Linux.IO_GETEVENTS.call(context, unfinished, unfinished, events.address(), 0);
    for (long event = 0; event < ended; event++) {
      unfinished--;
      if (events.get(JAVA_LONG, event * EVENT_BYTES + RESULT) == PAGE_BYTES) {
        read.set((int) events.get(JAVA_LONG, event * EVENT_BYTES));
      }
    }
    return ended > 0;
  }

  /// A ticket's page until the next [#readAll], unless its read failed.
  public Optional<MemorySegment> page(int ticket) {
    return read.get(ticket)
        ? Optional.of(pages.asSlice((long) ticket * PAGE_BYTES, PAGE_BYTES))
        : Optional.empty();
  }

  /// Gives the batch back.
  @Override
  public void close() {
    count = 0;
    IDLE.add(this);
  }
}
