package reach.density;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.cluster.Sharding;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Segments;
import reach.question.Tally;
import reach.sketch.Arc;
import reach.sketch.Sketch;
import reach.solver.Gather;
import reach.store.Store;

/// One store standing in for every shard, for one plan. Each copy has its circle turned, so a low
/// threshold samples different households in each, and sizes and thresholds are those of the whole.
///
/// A group's cost is the sum of its shards' costs. That overstates a sketch that stops at its
/// share, because each shard is given the group's share.
final class Copies implements Gather.Caller {
  /// One group's work on one question.
  record Work(int round, int group, String kind, long nanos, int replyBytes) {}

  private record Timed(Reply reply, long nanos) {}

  private final Store store;
  private final Sharding sharding;
  private final Executor workers;
  private final List<Work> work = new ArrayList<>();
  private final List<byte[]> firstGroupRequests = new ArrayList<>();

  /// Answers that are the same in every copy, by round and question.
  private final Map<List<Integer>, Timed> shared = new ConcurrentHashMap<>();

  private long sentBytes;
  private Request request = new Request(0, List.of());
  private long digest;

  Copies(Store store, Sharding sharding, Executor workers) {
    this.store = store;
    this.sharding = sharding;
    this.workers = workers;
  }

  synchronized List<Work> work() {
    return List.copyOf(work);
  }

  /// What one shard was asked in each round.
  List<byte[]> requests() {
    return firstGroupRequests;
  }

  long sentBytes() {
    return sentBytes;
  }

  @Override
  public CompletableFuture<byte[]> call(int group, byte[] bytes, Deadline deadline) {
    sentBytes += bytes.length;
    if (group == 0) {
      firstGroupRequests.add(bytes);
      request = Request.read(bytes);
      digest = Request.digestOf(bytes);
    }
    int round = firstGroupRequests.size();
    Reply reply =
        new Reply("/" + group, request.snapshot(), digest, 0, new ArrayList<>(), new ArrayList<>());
    List<Question> questions = request.questions();
    return CompletableFuture.supplyAsync(
        () -> {
          for (int index = 0; index < questions.size(); index++) {
            answer(questions.get(index), round, index, group, reply);
          }
          return reply.toBytes();
        },
        workers);
  }

  private void answer(Question question, int round, int index, int group, Reply reply) {
    List<Timed> parts = new ArrayList<>();
    int each = sharding.shards() / sharding.groups();
    for (int shard = group * each; shard < (group + 1) * each; shard++) {
      // One step more than there are shards keeps the quarters of the circle apart.
      Question turned = turned(question, Arc.CIRCLE / (sharding.shards() + 1) * shard);
      Supplier<Timed> ask = () -> timed(turned, reply.snapshot());
      parts.add(
          turned.equals(question) && !(question instanceof Question.Sample)
              ? shared.computeIfAbsent(List.of(round, index), _ -> ask.get())
              : ask.get());
    }
    int before = reply.toBytes().length;
    if (question instanceof Question.Sample sample) {
      reply.sketches().add(merged(sample, parts));
    } else {
      reply.tallies().add(summed(parts));
    }
    long nanos = parts.stream().mapToLong(Timed::nanos).sum();
    Work done = new Work(round, group, kindOf(question), nanos, reply.toBytes().length - before);
    synchronized (this) {
      work.add(done);
    }
  }

  private Timed timed(Question question, long snapshot) {
    byte[] bytes = new Request(snapshot, List.of(question)).toBytes();
    long before = Meter.cpuNanos();
    byte[] answer = store.answer(bytes);
    long nanos = Meter.cpuNanos() - before;
    return new Timed(Reply.read(answer), nanos);
  }

  private static Question turned(Question question, long distance) {
    return switch (question) {
      case Question.Sample(var audience, var segments, Arc arc, int cap, int budget, int share) ->
          new Question.Sample(audience, segments, arc.turned(distance), cap, budget, share);
      case Question.Count(var audience, var segments, Arc arc) when !arc.isWhole() ->
          new Question.Count(audience, segments, arc.turned(distance));
      case Question.Count _, Question.Growth _ -> question;
    };
  }

  private static Sketch merged(Question.Sample question, List<Timed> parts) {
    List<Sketch> sketches = parts.stream().map(part -> part.reply.sketches().getFirst()).toList();
    long length = sketches.stream().mapToLong(part -> part.arc().length()).min().orElseThrow();
    var terms =
        new Sketch.Terms(
            question.arc().withLength(length), question.cap(), parts.getFirst().reply.snapshot());
    return Sketch.merge(
            sketches.stream()
                .map(part -> Sketch.concatenate(terms, List.of(part.below(length))))
                .toList())
        .justOver(question.share(), question.budget());
  }

  private static Tally summed(List<Timed> parts) {
    Map<Integer, Integer> sums = new TreeMap<>();
    for (Timed part : parts) {
      part.reply.tallies().getFirst().forEach((label, n) -> sums.merge(label, n, Integer::sum));
    }
    Tally.Builder tally = new Tally.Builder();
    sums.forEach(tally::add);
    return tally.build();
  }

  private static String kindOf(Question question) {
    return switch (question) {
      case Question.Sample sample when sample.segments() instanceof Segments.Ranked ->
          "shortlist sketch";
      case Question.Sample sample ->
          sample.segments() instanceof Segments.Pool(var pool) && pool.getCardinality() < 100_000
              ? "pilot or probe, small pool"
              : "pilot or probe, large pool";
      case Question.Count count -> count.arc().isWhole() ? "exact count" : "sampled count";
      case Question.Growth _ -> "sizes";
    };
  }
}
