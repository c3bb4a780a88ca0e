package reach.manifest.machine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.dynatrace.hash4j.hashing.Hashing;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.HistoryPage;
import reach.manifest.Activity;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeSummary;
import reach.manifest.Command;
import reach.manifest.PrefixCover;
import reach.manifest.Subject;
import reach.manifest.View;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The newest changes, with their times and senders. It is kept from format level 9 on, and stored
/// as:
///
///     the [SampledTimes]
///     8, 8     the wall clock, and the time of the last backup
///     varint   how many entries follow, each as its number and its length-prefixed bytes
///     varint   how many writers follow, each as its name and its [Writer]
///     from level 10 on, the rest of the [SnapshotTimes]
///     varint   from level 10 on, how many [#commands] follow, each in three times 8 bytes
final class ChangeHistory {
  static final int MOST_ENTRIES = 100_000;

  private static final int MOST_WRITERS = 2 * ViewChanges.MAX_TOKENS;

  /// So that a token whose every batch has a client of its own does not push out the history.
  static final int MOST_COMMANDS_IN_A_MINUTE = 16;

  /// As many tags as a URL has room for.
  private static final int MOST_OWED = 300;

  private static final long MINUTE_MILLIS = 60_000;
  private static final Set<String> WRITES =
      Set.of(ChangeSummary.BATCHES, ChangeSummary.REPLACE, ChangeSummary.DETAILS);

  /// These have no prefixes, and may touch any segment.
  private static final Set<String> OF_ANY_SEGMENT = Set.of("erase", "restore", "loss");

  /// @param id tells tokens apart that have had the same name
  record Sender(String name, long id) {
    static final Sender FOUNDING = new Sender("(founding)", 0);
    static final Sender CLUSTER = new Sender("(cluster)", 0);

    /// Only a client's request has kinds.
    static Sender of(ChangeRequest request, View view) {
      Subject subject = request.subject();
      if (subject != null) {
        return new Sender(subject.name(), idOf(String.valueOf(request.bearer())));
      }
      return view.tokens().stream()
          .filter(token -> token.sha256().equals(request.bearer()))
          .map(token -> new Sender(token.name(), idOf(token.sha256())))
          .findFirst()
          .orElse(request.kinds() == null ? CLUSTER : FOUNDING);
    }

    private static long idOf(String sha256) {
      return Hashing.xxh3_64().hashCharsToLong(sha256);
    }
  }

  /// @param batchEntry the number of its newest entry of batches, or 0
  private record Writer(long lastMillis, long batchEntry) {}

  /// What is kept of a change to pairs from format level 10 on.
  ///
  /// @param before the newest snapshot until its commit
  /// @param client its fence's sender, which tells one command or program from the next
  record Origin(long before, @Nullable Long client) {}

  private record Numbered(long number, Entry entry) {}

  private record Client(long sender, long number) {}

  /// @param before as in [Origin], of its first batch. Without it the bytes end sooner.
  /// @param client that of its batches, or 0 if it has those of several, or none
  private record Entry(
      long wallMillis,
      Sender sender,
      @Nullable Long before,
      long client,
      long snapshot,
      long batches,
      ChangeSummary summary) {
    byte[] toBytes() {
      var out = new WireWriter(64);
      out.writeLong(wallMillis);
      out.writeLong(sender.id);
      out.writeText(sender.name);
      out.writeVarint(snapshot);
      out.writeVarint(batches);
      out.writeText(summary.action());
      List<String> prefixes = requireNonNullElse(summary.prefixes(), List.of());
      out.writeVarint(prefixes.size());
      prefixes.forEach(out::writeText);
      out.writeVarint(requireNonNullElse(summary.segments(), -1L) + 1);
      out.writeVarint(requireNonNullElse(summary.pairs(), -1L) + 1);
      out.writeText(requireNonNullElse(summary.detail(), ""));
      if (before != null) {
        out.writeVarint(snapshot - before);
        out.writeLong(client);
      }
      return out.toBytes();
    }

    static Entry of(byte[] bytes) {
      var in = new WireReader(bytes);
      long wallMillis = in.readLong();
      long id = in.readLong();
      var sender = new Sender(in.readText(), id);
      long snapshot = in.readVarint();
      long batches = in.readVarint();
      String action = in.readText();
      var prefixes = new ArrayList<String>();
      for (long left = in.readVarint(); left > 0; left--) {
        prefixes.add(in.readText());
      }
      long segments = in.readVarint() - 1;
      long pairs = in.readVarint() - 1;
      String detail = in.readText();
      var summary =
          new ChangeSummary(
              action,
              prefixes.isEmpty() ? null : prefixes,
              segments < 0 ? null : segments,
              pairs < 0 ? null : pairs,
              detail.isEmpty() ? null : detail);
      Long before = in.hasMore() ? snapshot - in.readVarint() : null;
      long client = before == null ? 0 : in.readLong();
      return new Entry(wallMillis, sender, before, client, snapshot, batches, summary);
    }

    /// Reads only the start of the bytes, since the catalog waits while a page is sought.
    static boolean isFrom(byte[] bytes, long sinceMillis, @Nullable Long senderId) {
      var in = new WireReader(bytes);
      return in.readLong() >= sinceMillis && (senderId == null || senderId == in.readLong());
    }

    /// With an earlier entry of batches added in.
    Entry after(Entry earlier) {
      List<String> prefixes =
          new PrefixCover()
              .addAll(requireNonNullElse(earlier.summary.prefixes(), List.of()))
              .addAll(requireNonNullElse(summary.prefixes(), List.of()))
              .toList();
      long pairs =
          requireNonNullElse(earlier.summary.pairs(), 0L) + requireNonNullElse(summary.pairs(), 0L);
      var sum = new ChangeSummary(ChangeSummary.BATCHES, prefixes, null, pairs, null);
      return new Entry(
          wallMillis, sender, earlier.before, client, snapshot, earlier.batches + batches, sum);
    }

    /// Stays the same as an entry of batches grows.
    long tag() {
      return Hashing.xxh3_64().hashLongLongLongToLong(sender.id, requireNonNull(before), client)
          >>> Integer.SIZE;
    }

    boolean mayTouch(String prefix) {
      return prefix.isEmpty()
          || OF_ANY_SEGMENT.contains(summary.action())
          || requireNonNullElse(summary.prefixes(), List.<String>of()).stream()
              .anyMatch(own -> own.startsWith(prefix) || prefix.startsWith(own));
    }

    HistoryPage.Entry published() {
      return new HistoryPage.Entry(
          Instant.ofEpochMilli(wallMillis),
          sender.name,
          summary.action(),
          snapshot,
          summary.prefixes(),
          summary.segments(),
          summary.pairs(),
          batches == 0 ? null : batches,
          summary.detail(),
          before);
    }
  }

  /// As bytes, which take a third of the heap, and which a checkpoint only copies.
  private final TreeMap<Long, byte[]> entries = new TreeMap<>();

  private final TreeMap<String, Writer> writers = new TreeMap<>();

  /// The number of each client's entry of batches in the present minute.
  private final TreeMap<Client, Long> commands =
      new TreeMap<>(Comparator.comparingLong(Client::sender).thenComparingLong(Client::number));

  private final SnapshotTimes times;
  private long wallMillis;
  private long lastBackupMillis;

  ChangeHistory() {
    this(new SampledTimes());
  }

  private ChangeHistory(SampledTimes sampled) {
    times = new SnapshotTimes(sampled);
  }

  SnapshotTimes times() {
    return times;
  }

  long wallMillis() {
    return wallMillis;
  }

  /// Gives later changes this time. The first call also dates those that came with the upgrade.
  void stamp(long now, boolean atFourthLevel) {
    if (wallMillis == 0) {
      entries.replaceAll(
          (_, bytes) -> {
            Entry old = Entry.of(bytes);
            return new Entry(
                    now, old.sender, old.before, old.client, old.snapshot, old.batches, old.summary)
                .toBytes();
          });
      writers.replaceAll((_, writer) -> new Writer(now, writer.batchEntry));
    }
    if (atFourthLevel && now < wallMillis && wallMillis - now <= ClockSpells.JITTER_MILLIS) {
      return;
    }
    if (now / MINUTE_MILLIS != wallMillis / MINUTE_MILLIS) {
      commands.clear();
    }
    wallMillis = now;
  }

  void noteNewest(long snapshot, long horizon, boolean atFourthLevel) {
    if (wallMillis > 0) {
      times.add(new SnapshotTimes.Point(wallMillis, snapshot), horizon, atFourthLevel);
    }
  }

  void noteBackup() {
    lastBackupMillis = wallMillis;
  }

  void add(Sender sender, ChangeSummary summary, long snapshot) {
    add(sender, summary, snapshot, null);
  }

  void add(Sender sender, ChangeSummary summary, long snapshot, @Nullable Origin origin) {
    long number = entries.isEmpty() ? 1 : entries.lastKey() + 1;
    boolean isBatch = summary.action().equals(ChangeSummary.BATCHES);
    Long before = origin == null ? null : origin.before;
    long shared = writers.getOrDefault(sender.name, new Writer(0, 0)).batchEntry;
    Client client = isBatch && origin != null ? keptApart(sender, origin.client) : null;
    var entry =
        new Entry(
            wallMillis,
            sender,
            before,
            client == null ? 0 : client.number,
            snapshot,
            isBatch ? 1 : 0,
            summary);
    long open = client == null ? shared : requireNonNullElse(commands.put(client, number), 0L);
    if (isBatch && entries.containsKey(open)) {
      Entry earlier = Entry.of(requireNonNull(entries.get(open)));
      if (earlier.sender.equals(sender)
          && earlier.wallMillis / MINUTE_MILLIS == wallMillis / MINUTE_MILLIS) {
        entries.remove(open);
        entry = entry.after(earlier);
      }
    }
    entries.put(number, entry.toBytes());
    if (entries.size() > MOST_ENTRIES) {
      entries.pollFirstEntry();
    }
    if (WRITES.contains(summary.action())) {
      writers.put(sender.name, new Writer(wallMillis, isBatch && client == null ? number : shared));
      if (writers.size() > MOST_WRITERS) {
        forgetIdlestSubject();
      }
    }
  }

  /// Null if the batch is summed with all others of its token.
  private @Nullable Client keptApart(Sender sender, @Nullable Long number) {
    if (number == null) {
      return null;
    }
    var client = new Client(sender.id, number);
    var others =
        commands.subMap(
            new Client(sender.id, Long.MIN_VALUE), new Client(sender.id, Long.MAX_VALUE));
    return commands.containsKey(client) || others.size() < MOST_COMMANDS_IN_A_MINUTE
        ? client
        : null;
  }

  /// Subjects are never revoked, so their number has no other limit.
  private void forgetIdlestSubject() {
    writers.entrySet().stream()
        .filter(writer -> writer.getKey().startsWith(Subject.PREFIX))
        .min(Comparator.comparingLong(writer -> writer.getValue().lastMillis))
        .ifPresent(idlest -> writers.remove(idlest.getKey()));
  }

  /// For a token that has been revoked.
  void forgetWriter(String name) {
    writers.remove(name);
  }

  /// An entry of batches moves to the top as it grows, and so could pass a reader's place. Hence a
  /// page's `next` is that place and then the [tags][Entry#tag] of those that may yet do so.
  HistoryPage page(Command.ReadHistory asked) {
    var owed = new TreeSet<>(requireNonNullElse(asked.owed(), List.<Long>of()));
    NavigableMap<Long, byte[]> above =
        entries.tailMap(owed.isEmpty() ? Long.MAX_VALUE : asked.before(), true);
    List<Numbered> movedSince =
        matching(above, asked)
            .filter(
                each ->
                    each.entry.batches > 0
                        && each.entry.before != null
                        && owed.contains(each.entry.tag()))
            .toList();
    List<Numbered> found =
        Stream.concat(movedSince.stream(), matching(entries.headMap(asked.before(), false), asked))
            .limit(asked.limit() + 1L)
            .toList();
    List<Numbered> shown = found.subList(0, Math.min(found.size(), asked.limit()));
    List<HistoryPage.Entry> page = shown.stream().map(each -> each.entry.published()).toList();
    if (shown.size() == found.size()) {
      return new HistoryPage(page, null);
    }
    long place = Math.min(asked.before(), shown.getLast().number);
    Stream<Long> tags =
        Stream.concat(movedSince.stream().skip(shown.size()), matching(growingBelow(place), asked))
            .map(each -> each.entry.tag())
            .limit(MOST_OWED);
    return new HistoryPage(
        page, Stream.concat(Stream.of(place), tags).map(String::valueOf).collect(joining("-")));
  }

  /// The newest first.
  private static Stream<Numbered> matching(
      NavigableMap<Long, byte[]> some, Command.ReadHistory asked) {
    Long only = asked.bearer() == null ? null : Sender.idOf(asked.bearer());
    return some.descendingMap().entrySet().stream()
        .filter(each -> Entry.isFrom(each.getValue(), asked.sinceMillis(), only))
        .map(each -> new Numbered(each.getKey(), Entry.of(each.getValue())))
        .filter(each -> each.entry.mayTouch(asked.prefix()));
  }

  /// This minute's entries of batches that have a tag.
  private NavigableMap<Long, byte[]> growingBelow(long place) {
    var growing = new TreeMap<Long, byte[]>();
    Stream.concat(commands.values().stream(), writers.values().stream().map(Writer::batchEntry))
        .filter(number -> number < place && entries.containsKey(number))
        .forEach(number -> growing.put(number, requireNonNull(entries.get(number))));
    long minute = wallMillis / MINUTE_MILLIS * MINUTE_MILLIS;
    growing
        .values()
        .removeIf(bytes -> !Entry.isFrom(bytes, minute, null) || Entry.of(bytes).before == null);
    return growing;
  }

  Activity activity() {
    var lastWrites = new TreeMap<String, Long>();
    writers.forEach((name, writer) -> lastWrites.put(name, writer.lastMillis));
    return new Activity(lastWrites, lastBackupMillis);
  }

  /// Returns what writes the history as it is now, whatever changes meanwhile.
  Consumer<WireWriter> capture() {
    long now = wallMillis;
    long backup = lastBackupMillis;
    Map<Long, byte[]> kept = new TreeMap<>(entries);
    Map<String, Writer> known = new TreeMap<>(writers);
    return times
        .capture()
        .andThen(
            out -> {
              out.writeLong(now);
              out.writeLong(backup);
              out.writeVarint(kept.size());
              kept.forEach(
                  (number, bytes) -> {
                    out.writeVarint(number);
                    out.writeBytes(bytes);
                  });
              out.writeVarint(known.size());
              known.forEach(
                  (name, writer) -> {
                    out.writeText(name);
                    out.writeLong(writer.lastMillis);
                    out.writeVarint(writer.batchEntry);
                  });
            });
  }

  /// The same for what format level 10 adds.
  Consumer<WireWriter> captureRest() {
    Map<Client, Long> open = new TreeMap<>(commands);
    return times
        .captureRest()
        .andThen(
            out -> {
              out.writeVarint(open.size());
              open.forEach(
                  (client, entry) -> {
                    out.writeLong(client.sender);
                    out.writeLong(client.number);
                    out.writeLong(entry);
                  });
            });
  }

  void readRest(WireReader in) {
    times.readRest(in);
    for (int left = in.readCount(3 * Long.BYTES); left > 0; left--) {
      commands.put(new Client(in.readLong(), in.readLong()), in.readLong());
    }
  }

  static ChangeHistory read(WireReader in) {
    var history = new ChangeHistory(SampledTimes.read(in));
    history.wallMillis = in.readLong();
    history.lastBackupMillis = in.readLong();
    for (long left = in.readVarint(); left > 0; left--) {
      history.entries.put(in.readVarint(), in.readBytes());
    }
    for (long left = in.readVarint(); left > 0; left--) {
      history.writers.put(in.readText(), new Writer(in.readLong(), in.readVarint()));
    }
    return history;
  }
}
