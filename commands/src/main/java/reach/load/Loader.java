package reach.load;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import java.io.InputStream;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.load.folder.Inputs;
import reach.load.input.BadInput;
import reach.load.input.Input;
import reach.load.input.Pipe;
import reach.load.input.ReadOptions;
import reach.load.row.Ids;
import reach.load.row.ListSigns;
import reach.load.row.Partitions;
import reach.load.row.Schema;
import reach.load.row.UuidSpellings;

/// Loads files, folders and pipes.
///
/// The smallest inputs are read through once before anything is sent, so a small load with a bad
/// row saves nothing. Any other that is compressed is searched for damage before its own rows are
/// sent. After that, a bad input stops only itself, unless the order of rows matters. Then one
/// thread reads the inputs in turn, and stops at a bad one.
public final class Loader {

  private static final int MOST_READERS = 4;

  @FunctionalInterface
  public interface Save {
    /// Saves a batch of CSV, and returns a snapshot that holds it.
    ///
    /// @param day from a day column
    long save(byte[] csv, @Nullable LocalDate day);
  }

  private final ReadOptions options;
  private final Ids ids;
  private final List<Input> inputs;
  private final List<String> notes = new ArrayList<>();
  private final Map<String, Reading.Export> exports = new HashMap<>();

  /// @param paths files, folders, or `-` for `stdin`
  public Loader(List<Path> paths, InputStream stdin, ReadOptions options) {
    options.check();
    this.options = options;
    this.ids = new Ids(options);
    this.inputs = Inputs.of(lastOfEach(paths), stdin, options, notes::add);
    inputs.stream()
        .collect(groupingBy(ListSigns::exportOf))
        .forEach(
            (name, parts) ->
                exports.put(name, new Reading.Export(new ListSigns(), Partitions.valuesIn(parts))));
    if (options.segmentFromName && !options.mergeFiles) {
      refuseNamesakes();
    }
  }

  private void refuseNamesakes() {
    Map<String, Input.Stored> bySegment = new HashMap<>();
    for (Input input : inputs) {
      if (input instanceof Input.Stored file && file.size() > 0) {
        String segment = segmentOf(file).orElseThrow();
        Input.Stored other = bySegment.putIfAbsent(segment, file);
        if (other != null && !absolute(other).equals(absolute(file))) {
          throw Inputs.refusal(
              "%s and %s would both be the segment %s; rename one, or pass --merge-files if that is meant"
                  .formatted(other.name(), file.name(), BadInput.quote(segment)));
        }
      }
    }
  }

  private static Path absolute(Input.Stored file) {
    return file.path().toAbsolutePath().normalize();
  }

  /// The segments that an option or a path gives only to inputs with no pairs.
  ///
  /// @param pass over every input, which succeeded
  List<String> segmentsWithoutPairs(LoadReport pass) {
    Map<String, Long> pairs = new TreeMap<>();
    for (int at = 0; at < inputs.size(); at++) {
      long count = pass.inputs().get(at).pairs();
      segmentOf(inputs.get(at)).ifPresent(segment -> pairs.merge(segment, count, Long::sum));
    }
    pairs.values().removeIf(count -> count > 0);
    return List.copyOf(pairs.keySet());
  }

  List<Input.Stored> files() {
    return inputs.stream()
        .flatMap(input -> input instanceof Input.Stored file ? Stream.of(file) : Stream.of())
        .toList();
  }

  private Optional<String> segmentOf(Input input) {
    return new Schema(input, options).suppliedSegment();
  }

  /// A path that is named twice is read in its last place, which gives the same result.
  private static List<Path> lastOfEach(List<Path> paths) {
    return paths.reversed().stream().distinct().toList().reversed();
  }

  /// Reads everything and saves nothing.
  public LoadReport check(Census census, Progress progress) {
    Lanes.Chooser counting =
        (segment, household) -> {
          census.add(segment, household);
          return 0;
        };
    return check(inputs, new Lanes(1, options.isOrdered(), counting), progress);
  }

  /// @param parallel the most batches to have in flight
  public LoadReport load(Save save, int parallel, Progress progress) {
    LoadReport checked =
        options.isOrdered()
            ? check(
                inputs.stream().filter(smallestByIdentity()::contains).toList(),
                Lanes.byHousehold(1),
                Progress.NONE)
            : check(smallest(), Lanes.ONE, Progress.NONE);
    if (checked.succeeded()) {
      checked = check(partsThatMayContradictCommas(), Lanes.ONE, Progress.NONE);
    }
    Lanes lanes = options.isOrdered() ? Lanes.byHousehold(parallel) : Lanes.ONE;
    return checked.succeeded()
        ? read(
            inputs,
            new Uploader((_, csv, day) -> save.save(csv, day), lanes, parallel),
            true,
            progress)
        : checked;
  }

  /// Copies each long pipe into a temporary file, so that [#send] can be called more than once.
  void spoolPipes() {
    inputs.replaceAll(input -> input.size() == Input.UNKNOWN_SIZE ? spool(input) : input);
  }

  private static Input spool(Input pipe) {
    try {
      return Input.Spooled.of(pipe);
    } catch (BadInput e) {
      throw Inputs.refusal(pipe.name() + ": " + e.getMessage());
    }
  }

  /// One pass over every input, whose batches take no effect by themselves.
  LoadReport send(Uploader uploader, Progress progress) {
    return read(inputs, uploader, false, progress);
  }

  private LoadReport check(List<Input> some, Lanes lanes, Progress progress) {
    return read(some, new Uploader((_, _, _) -> 0, lanes, MOST_READERS), false, progress);
  }

  private List<Input> smallest() {
    List<Input> smallest = new ArrayList<>();
    long bytes = 0;
    for (Input input : bySize()) {
      if (input.size() != Input.UNKNOWN_SIZE && bytes + input.size() <= Inputs.CHECKED_BYTES) {
        bytes += input.size();
        smallest.add(input);
      }
    }
    return smallest;
  }

  /// A part in which no household has two segments is likely to be small. So if the small ones were
  /// split at commas, one larger part of their export is heard before they are saved.
  private List<Input> partsThatMayContradictCommas() {
    Set<Input> checked = smallestByIdentity();
    Set<String> heard = new HashSet<>();
    List<Input> parts = new ArrayList<>();
    for (Input input : bySize()) {
      if (input.size() != Input.UNKNOWN_SIZE
          && !checked.contains(input)
          && exportOf(input).listSigns().splitsAt(',')
          && heard.add(ListSigns.exportOf(input))) {
        parts.add(input);
      }
    }
    return parts;
  }

  private List<Input> bySize() {
    return inputs.stream().sorted(Comparator.comparingLong(Input::size)).toList();
  }

  private Set<Input> smallestByIdentity() {
    Set<Input> smallest = Collections.newSetFromMap(new IdentityHashMap<>());
    smallest.addAll(smallest());
    return smallest;
  }

  private Reading.Export exportOf(Input input) {
    return requireNonNull(exports.get(ListSigns.exportOf(input)));
  }

  private LoadReport read(List<Input> some, Uploader uploader, boolean sent, Progress progress) {
    boolean piped = some.stream().anyMatch(input -> input.size() == Input.UNKNOWN_SIZE);
    progress.start(piped ? Input.UNKNOWN_SIZE : some.stream().mapToLong(Input::size).sum());
    Set<Input> checked = smallestByIdentity();
    var uuids = new UuidSpellings(options);
    List<Reading> readings =
        some.stream()
            .map(
                input ->
                    new Reading(
                        input,
                        sent && !checked.contains(input),
                        ids,
                        uuids,
                        exportOf(input),
                        uploader,
                        progress))
            .toList();
    try {
      if (uploader.lanes().serial()) {
        readInTurn(readings);
      } else {
        readTogether(readings);
      }
    } finally {
      uploader.drain();
    }
    if (some.size() == inputs.size()) {
      readings.stream()
          .collect(groupingBy(Reading::exportName))
          .values()
          .forEach(Reading::judgeTogether);
    }
    List<LoadReport.Outcome> outcomes = readings.stream().map(Reading::outcome).toList();
    List<String> allNotes = new ArrayList<>(notes);
    outcomes.forEach(outcome -> allNotes.addAll(outcome.notes()));
    return new LoadReport(
        outcomes, uploader.snapshot(), sent, uploader.failure(), uploader.inDoubt(), allNotes);
  }

  private void readInTurn(List<Reading> readings) {
    var commits = new DeltaCommits();
    for (Reading reading : readings) {
      if (!reading.run(options, commits)) {
        return;
      }
    }
  }

  /// A pipe may never end, so each has a thread of its own, and a bad one ends the others.
  private void readTogether(List<Reading> readings) {
    int readers = Math.min(MOST_READERS, Runtime.getRuntime().availableProcessors());
    try (ExecutorService pool = Executors.newFixedThreadPool(readers)) {
      readings.stream()
          .map(
              reading ->
                  CompletableFuture.runAsync(
                      () -> readBeside(reading, readings),
                      reading.isOfPipe() ? Pipe.THREADS : pool))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void readBeside(Reading reading, List<Reading> all) {
    if (!reading.run(options, new DeltaCommits()) && reading.isOfPipe()) {
      all.stream().filter(Reading::isOfPipe).forEach(Reading::abandon);
    }
  }
}
