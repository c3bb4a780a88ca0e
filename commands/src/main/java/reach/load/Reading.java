package reach.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import reach.client.FileErrors;
import reach.load.input.BadInput;
import reach.load.input.Input;
import reach.load.input.ReadOptions;
import reach.load.row.ChangeCodes;
import reach.load.row.IdShapes;
import reach.load.row.Ids;
import reach.load.row.ListSigns;
import reach.load.row.RowChange;
import reach.load.row.RowSink;
import reach.load.row.Schema;
import reach.load.row.UuidSpellings;

/// One pass over one input, and the account of what came of it.
final class Reading {
  private static final String ABANDONED = "it was not read to its end, since another pipe was bad";

  /// What the parts of one export share.
  ///
  /// @param partitions see [reach.load.row.Partitions#valuesIn]
  record Export(ListSigns listSigns, Map<String, Set<String>> partitions) {}

  private final Input input;
  private final boolean verifiesFirst;
  private final Ids ids;
  private final UuidSpellings uuids;
  private final Export export;
  private final Uploader uploader;
  private final Progress progress;
  private final List<String> notes = new ArrayList<>();
  private final AtomicLong savedPairs = new AtomicLong();
  private ChangeCodes codes = new ChangeCodes();
  private long sentPairs;
  private boolean whole;
  private String savedThrough = "";
  private @Nullable String problem;
  private volatile boolean abandoned;

  /// @param verifiesFirst whether to look for damage before any row is sent
  Reading(
      Input input,
      boolean verifiesFirst,
      Ids ids,
      UuidSpellings uuids,
      Export export,
      Uploader uploader,
      Progress progress) {
    this.input = input;
    this.verifiesFirst = verifiesFirst;
    this.ids = ids;
    this.uuids = uuids;
    this.export = export;
    this.uploader = uploader;
    this.progress = progress;
  }

  /// Judges the codes of all the parts of an export as one file's. The last part takes the blame.
  static void judgeTogether(List<Reading> parts) {
    if (parts.stream().allMatch(part -> part.whole)) {
      var all = new ChangeCodes();
      parts.forEach(part -> all.addAll(part.codes));
      try {
        all.finish();
      } catch (BadInput e) {
        Reading last = parts.getLast();
        last.problem = last.input.name() + " and the other parts: " + e.getMessage();
        last.whole = false;
      }
    }
  }

  String exportName() {
    return ListSigns.exportOf(input);
  }

  boolean isOfPipe() {
    return input.size() == Input.UNKNOWN_SIZE;
  }

  /// Makes the reading of a pipe end soon, with its whole rows so far saved. Any thread may call
  /// it.
  void abandon() {
    abandoned = true;
    if (input instanceof Input.Awaited pipe) {
      pipe.start().completeExceptionally(new UncheckedIOException(new IOException(ABANDONED)));
    }
  }

  /// Returns whether the whole input was read.
  boolean run(ReadOptions options, DeltaCommits commits) {
    if (uploader.failure() != null) {
      return false;
    }
    var rows = new Rows(options, commits);
    try {
      String cause = read(options, rows);
      if (rows.stopped) {
        throw new RowSink.Stopped();
      }
      problem = rows.cutOff ? input.name() + ": " + ABANDONED : cause;
      whole = problem == null;
      // Once part of a bad input is saved, saving every good row gives a boundary that is easy to
      // state. Until then, saving nothing is better, except from a pipe that cannot be read again.
      if (whole || sentPairs > 0 || rows.streaming) {
        savedThrough = rows.unit + " " + rows.lastTaken;
        rows.batcher.finish();
      }
      rows.progress(input.size());
    } catch (RowSink.Stopped e) {
      whole = false;
    }
    return whole;
  }

  /// Call it only after the uploader has drained.
  LoadReport.Outcome outcome() {
    long saved = savedPairs.get();
    return new LoadReport.Outcome(
        input.name(), saved, whole && saved == sentPairs, savedThrough, problem, notes);
  }

  /// Returns what is wrong with the input, if anything.
  private @Nullable String read(ReadOptions options, Rows rows) {
    try {
      Input ready = verifiesFirst ? RowReader.verified(input.settled(), options) : input.settled();
      rows.streaming = ready.size() == Input.UNKNOWN_SIZE;
      var schema = new Schema(ready, options, export.partitions());
      RowReader.read(ready, schema, rows);
      codes = schema.finish();
      rows.shapes.end();
      rows.batcher.checkEnd();
      return null;
    } catch (BadInput e) {
      String place = rows.position == 0 ? "" : ", %s %d".formatted(rows.unit, rows.position);
      return input.name() + place + ": " + e.getMessage();
    } catch (OutOfMemoryError e) {
      return input.name()
          + ": a row or Parquet page is too large for the heap; allow more, as with REACH_JAVA_OPTIONS=-Xmx4g";
    } catch (IOException e) {
      return FileErrors.cannotRead(input.name(), e).detail();
    } catch (UncheckedIOException e) {
      return FileErrors.cannotRead(input.name(), Objects.requireNonNull(e.getCause())).detail();
    }
  }

  private void send(int lane, byte[] csv, @Nullable LocalDate day, int pairs) {
    uploader.send(
        lane,
        csv,
        day,
        () -> {
          savedPairs.addAndGet(pairs);
          progress.saved(pairs);
        });
    sentPairs += pairs;
  }

  /// Apart from its `Reading`, so that the batch buffer goes once the input has been read.
  private final class Rows implements RowSink {
    private final Batcher batcher;
    private final IdShapes shapes;
    private String unit = "line";
    private long position;
    private long lastTaken;
    private long bytesRead;
    private boolean streaming;

    /// A parser may report what [#flush] throws as a fault of its input.
    private boolean stopped;

    private boolean cutOff;

    Rows(ReadOptions options, DeltaCommits commits) {
      batcher = new Batcher(ids, options, uploader.lanes(), commits, Reading.this::send);
      shapes = new IdShapes(options, ids, uuids);
    }

    @Override
    public void atLine(long line) {
      position = line;
    }

    @Override
    public void atRow(long row) {
      unit = "row";
      position = row;
    }

    @Override
    public void row(String household, List<String> segments, RowChange change) {
      shapes.add(household, segments);
      batcher.add(household, segments, change);
      lastTaken = position;
    }

    @Override
    public void flush() {
      try {
        batcher.flush();
      } finally {
        stopped = uploader.failure() != null;
      }
      if (stopped) {
        throw new RowSink.Stopped();
      }
      if (abandoned) {
        cutOff = true;
        throw new BadInput(ABANDONED);
      }
    }

    @Override
    public ListSigns listSigns() {
      return export.listSigns();
    }

    @Override
    public void note(String text) {
      notes.add(input.name() + ": " + text);
    }

    @Override
    public void progress(long bytes) {
      if (bytes > bytesRead) {
        progress.read(bytes - bytesRead);
        bytesRead = bytes;
      }
    }
  }
}
