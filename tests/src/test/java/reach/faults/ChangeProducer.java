package reach.faults;

import static java.util.stream.Gatherers.windowFixed;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import reach.faults.Change.Operation;
import reach.faults.Change.Row;
import reach.faults.ChangeSender.Request;
import reach.faults.Event.ChangeCall;
import reach.faults.Event.Purpose;
import reach.faults.Question.Selection;

/// Makes the changes to one owner's segments, one at a time, and repeats old requests.
final class ChangeProducer {
  private static final String BATCHES = "/v1/batches";
  private static final Selection NONE = new Selection(List.of(), List.of());

  /// Few enough that each is added and removed again and again.
  private static final int SMALL_BATCHES = 150;

  private static final int RECENT_REQUESTS = 6;
  private static final int LOAD_BATCHES = 3;

  /// A key is kept for an hour.
  private static final long KEY_MICROS = Duration.ofMinutes(50).toNanos() / 1_000;

  private record Acknowledged(Request request, long start) {}

  private final int owner;
  private final Dataset data;
  private final List<Operation> types;
  private final History history;
  private final ChangeSender sender;
  private final ChangeReader reader;
  private final SplittableRandom random;
  private final List<String> segments;
  private final List<Acknowledged> acknowledged = new ArrayList<>();
  private int changes;

  ChangeProducer(
      int owner,
      Dataset data,
      List<Operation> types,
      History history,
      ChangeSender sender,
      ChangeReader reader,
      SplittableRandom random) {
    this.owner = owner;
    this.data = data;
    this.types = types;
    this.history = history;
    this.sender = sender;
    this.reader = reader;
    this.random = random;
    segments =
        IntStream.range(0, Dataset.SEGMENTS)
            .filter(segment -> Change.ownerOf(segment) == owner)
            .mapToObj(data::segment)
            .toList();
  }

  /// Sends a base batch once. An older build ignores its key, so it gets no hedge.
  void load(int batch) throws InterruptedException {
    Change change = intend(Operation.ADD, batch, NONE);
    Request request = batch(change, change.rows(data));
    Recorder.insist(() -> sender.send(request, random).call());
  }

  void step() throws InterruptedException {
    if (random.nextInt(5) == 0 && !acknowledged.isEmpty()) {
      retryLate();
      return;
    }
    Change change = draw();
    make(change);
    if (change.type() == Operation.ADD
        && types.contains(Operation.REMOVE)
        && random.nextInt(4) == 0) {
      // The case that keys exist for: the add comes again after its pairs were removed.
      Request add = acknowledged.getLast().request;
      make(intend(Operation.REMOVE, change.batch(), NONE));
      sender.send(add, random);
      reader.countNow(touched(change), random);
    }
  }

  /// Replaces some segments by a load that stays open for this long, while other changes go on.
  void replaceSlowly(Duration open) throws InterruptedException {
    int batch = Dataset.BASE_BATCHES + random.nextInt(SMALL_BATCHES);
    make(intend(Operation.REPLACE, batch, new Selection(List.of(), someOf(segments))), open);
  }

  /// Corrections are rarer than batches, which refill what they take away.
  private Change draw() {
    Operation type = types.get(random.nextInt(types.size()));
    if (type.compareTo(Operation.MIX) > 0 && random.nextInt(3) > 0) {
      type = Operation.ADD;
    }
    int batch =
        random.nextInt(20) == 0
            ? random.nextInt(Dataset.BASE_BATCHES)
            : Dataset.BASE_BATCHES + random.nextInt(SMALL_BATCHES);
    if (type != Operation.REPLACE && type != Operation.DELETE) {
      return intend(type, batch, NONE);
    }
    List<String> chosen = someOf(segments);
    String first = chosen.getFirst();
    boolean wholeTopic =
        type == Operation.DELETE && first.contains("/topic/") && random.nextBoolean();
    return intend(
        type,
        batch,
        wholeTopic
            ? new Selection(
                List.of(first.substring(0, first.lastIndexOf('/') + 1)),
                chosen.subList(1, chosen.size()))
            : new Selection(List.of(), chosen));
  }

  private Change intend(Operation type, int batch, Selection chosen) {
    int number = changes++ * (Change.OWNERS + 1) + owner + 1;
    Change change = new Change(number, type, owner, batch, chosen);
    history.add(new Event.Intent(change));
    return change;
  }

  private void make(Change change) throws InterruptedException {
    make(change, Duration.ZERO);
  }

  /// @param open how long a replacement's load waits for its commit
  private void make(Change change, Duration open) throws InterruptedException {
    ChangeCall last =
        switch (change.type()) {
          case ADD, REMOVE, MIX -> deliver(batch(change, change.rows(data)));
          case REPLACE -> replace(change, open);
          case DELETE ->
              deliver(commit(change, "/v1/deletions?known_only=false", json(change.segments())));
          case ERASE -> {
            List<String> ids = change.erased(data).mapToObj(h -> data.prefix() + h).toList();
            yield deliver(commit(change, "/v1/erasures", json(Map.of("households", ids))));
          }
        };
    if (random.nextInt(3) == 0 || change.type().compareTo(Operation.MIX) > 0) {
      reader.countAround(touched(change), last.call().snapshot(), random);
    }
    if (change.type() == Operation.REMOVE && random.nextInt(20) == 0) {
      // Other pairs than the change's, so that it would show if they were removed.
      Change other = new Change(change.number(), Operation.REMOVE, owner, change.batch() + 1, NONE);
      var keyless = new Http.Keyed("POST", BATCHES, csv(other.rows(data), true), null);
      sender.send(new Request(change.number(), "", Purpose.NO_KEY, keyless), random);
    }
  }

  private ChangeCall replace(Change change, Duration open) throws InterruptedException {
    String opening = json(Map.of("mode", "replace"));
    ChangeCall opened =
        deliver(request(change, "open", Purpose.STAGE, "POST", "/v1/loads", opening));
    String load = Http.JSON.readTree(opened.answer()).required("load").asString();
    String path = BATCHES + "?load=" + load;
    List<Row> rows = change.rows(data);
    int part = 0;
    for (List<Row> some :
        rows.stream().gather(windowFixed(Math.ceilDiv(rows.size(), LOAD_BATCHES))).toList()) {
      deliver(request(change, "part" + part++, Purpose.STAGE, "POST", path, csv(some, false)));
    }
    for (long end = System.nanoTime() + open.toNanos(); System.nanoTime() - end < 0; ) {
      step();
      Thread.sleep(ChangeWorkload.PAUSE);
    }
    if (random.nextInt(3) == 0) {
      // The commit must override what changes in its segments meanwhile.
      make(intend(Operation.ADD, Dataset.BASE_BATCHES + random.nextInt(SMALL_BATCHES), NONE));
    }
    if (random.nextInt(6) == 0) {
      return deliver(request(change, "abandon", Purpose.STAGE, "DELETE", "/v1/loads/" + load, ""));
    }
    ChangeCall committed =
        deliver(commit(change, "/v1/loads/" + load + "/commit?allow_shrink=true", ""));
    String late = csv(List.of(new Row(rows.getFirst().segment(), 0, false)), false);
    sender.send(request(change, "late", Purpose.CLOSED_LOAD, "POST", path, late), random);
    return committed;
  }

  private void retryLate() throws InterruptedException {
    int size = acknowledged.size();
    int span = random.nextBoolean() ? size : Math.min(size, RECENT_REQUESTS);
    Acknowledged earlier = acknowledged.get(size - 1 - random.nextInt(span));
    Request request = earlier.request;
    if (history.now() - earlier.start > KEY_MICROS) {
      return;
    }
    if (request.http().path().equals(BATCHES) && random.nextInt(4) == 0) {
      Row stray = new Row(data.prefix() + "batch/stray", 0, false);
      var other = new Http.Keyed("POST", BATCHES, csv(List.of(stray), false), request.name());
      request = new Request(request.change(), request.name(), Purpose.REUSED_KEY, other);
    }
    sender.send(request, random);
  }

  private ChangeCall deliver(Request request) throws InterruptedException {
    long start = history.now();
    ChangeCall answered = sender.deliver(request, random);
    acknowledged.add(new Acknowledged(request, start));
    return answered;
  }

  private List<String> touched(Change change) {
    List<Row> rows = change.rows(data);
    if (!rows.isEmpty()) {
      // The last row is often of a segment that the change makes or empties.
      List<Row> some = random.nextInt(4) == 0 ? List.of(rows.getLast()) : someOf(rows);
      return some.stream().map(Row::segment).distinct().toList();
    }
    List<String> deleted = segments.stream().filter(change.segments()::matches).toList();
    return deleted.isEmpty() ? List.of(data.segment(0), data.segment(1)) : someOf(deleted);
  }

  private <T> List<T> someOf(List<T> all) {
    return random.ints(1 + random.nextInt(3), 0, all.size()).distinct().mapToObj(all::get).toList();
  }

  private Request batch(Change change, List<Row> rows) {
    return commit(change, BATCHES, csv(rows, change.type() != Operation.ADD));
  }

  private Request commit(Change change, String path, String body) {
    return request(change, "commit", Purpose.COMMIT, "POST", path, body);
  }

  private Request request(
      Change change, String part, Purpose purpose, String method, String path, String body) {
    String key = data.prefix().replace('/', '-') + change.number() + "-" + part;
    return new Request(change.number(), key, purpose, new Http.Keyed(method, path, body, key));
  }

  private String csv(List<Row> rows, boolean withOp) {
    StringBuilder text =
        new StringBuilder(withOp ? "segment,household,op\n" : "segment,household\n");
    for (Row row : rows) {
      text.append(row.segment()).append(',').append(data.prefix()).append(row.household());
      text.append(!withOp ? "\n" : row.removal() ? ",remove\n" : ",add\n");
    }
    return text.toString();
  }

  private static String json(Object body) {
    return Http.JSON.writeValueAsString(body);
  }
}
