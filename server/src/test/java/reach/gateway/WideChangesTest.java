package reach.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.admission.AdmissionQueue;
import reach.api.ChangeLimits;
import reach.base.Deadline;
import reach.gateway.TestGateway.Pair;
import reach.names.NameList;
import reach.question.Question;
import reach.question.Segments;

/// Changes whose short bodies stand for much memory.
class WideChangesTest extends WithStores {
  private static final int PAGE = 2 * ChangeLimits.SEGMENTS;

  /// Every second one is under `a/`, so its set takes a bit for each.
  private static final int SCATTERED = 400_000;

  private static final int SET_BYTES = SCATTERED / Byte.SIZE;

  private void name(int count, IntFunction<String> id) {
    for (int next = 0; next < count; ) {
      var list = new NameList();
      while (next < count && !list.full()) {
        list.add(id.apply(next++));
      }
      server.dictionary.intern(list, Deadline.after(Duration.ofMinutes(1)));
    }
  }

  private List<Long> noteAskedSizes() {
    List<Long> asked = new CopyOnWriteArrayList<>();
    beforeAnswer =
        question -> {
          if (question instanceof Question.Growth(_, Segments.Pool(var pool))) {
            asked.add(pool.getLongCardinality());
          }
        };
    return asked;
  }

  private HttpResponse<String> revert(String key) {
    return server.send(keyed(key, "/v1/reverts", "{'snapshot': 1, 'prefixes': ['a/']}"));
  }

  @Test
  void aRevertOfAnyNumberOfSegmentsAsksTheShardsForAPageAtATimeOrNotAtAll() throws IOException {
    name(PAGE + 2, number -> "a/" + number);
    String last = "a/" + (PAGE + 1);
    json(server.upload("segment,household\na/0,x\n" + last + ",y\n"), 200);
    json(server.upload("segment,household\na/0,late\n"), 200);
    List<Long> asked = noteAskedSizes();

    assertThat(problem(revert("over"), 413)).contains("split it by segment");
    assertThat(asked).isEmpty();

    server.empty.add(1L, PAGE + 1);
    assertThat(json(revert("under"), 200).get("removed").asInt()).isEqualTo(1);
    assertThat(asked).containsExactly((long) PAGE, 2L);
    assertThat(contents(stores)).containsOnlyKeys(Pair.of("a/0", "x"), Pair.of(last, "y"));
  }

  /// What a queue holds when a request of it is about to be saved.
  private long heldBy(AdmissionQueue queue, String path, String body) {
    var held = new AtomicLong();
    server.beforeAppend = () -> held.set(queue.heldBytes());
    change(path, body);
    return held.get();
  }

  @Test
  void aChangeByPrefixReservesItsSets() {
    json(server.upload("segment,household\nb/0,x\n"), 200);
    name(SCATTERED, number -> (number % 2 == 0 ? "a/" : "c/") + number);
    server.empty.add(0L, SCATTERED + 1);
    String load = change("/v1/loads", "{'mode': 'replace', 'prefix': 'a/'}").get("load").asString();
    AdmissionQueue batches = server.queues.batches();
    AdmissionQueue control = server.queues.control();

    assertThat(
            List.of(
                heldBy(batches, "/v1/deletions", "{'prefixes': ['a/']}"),
                heldBy(batches, "/v1/reverts", "{'snapshot': 1, 'prefixes': ['a/']}"),
                heldBy(control, "/v1/loads/" + load + "/commit", ""),
                heldBy(control, "/v1/expiry", "{'prefix': 'a/', 'days': 30}")))
        .allSatisfy(bytes -> assertThat(bytes).isGreaterThan(4L * SET_BYTES));
  }

  @Test
  void anErasureReservesEverySpellingOfItsDigests() {
    int digests = 1_000;
    var random = new Random(1);
    String ids =
        Stream.generate(
                () -> {
                  byte[] digest = new byte[32];
                  random.nextBytes(digest);
                  return "'" + HexFormat.of().formatHex(digest) + "'";
                })
            .limit(digests)
            .collect(joining(","));

    assertThat(heldBy(server.queues.batches(), "/v1/erasures", "{'households': [" + ids + "]}"))
        .isGreaterThan(digests * 800L);
  }
}
