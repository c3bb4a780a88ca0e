package reach.gateway.removal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import reach.api.BatchOption;
import reach.api.Erasure;
import reach.api.ErasureStatus;
import reach.base.Deadline;
import reach.base.IdRules;
import reach.base.IdRules.Artifact;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.ErasureSlices;
import reach.gateway.change.BatchOptions;
import reach.gateway.change.ChangeIds;
import reach.gateway.change.Idempotency;
import reach.gateway.change.RemovalRoom;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.Reply;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.BackupPlaces;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeSummary;
import reach.manifest.Command;
import reach.manifest.Outcome;
import reach.sketch.Household;
import reach.sketch.Sharding;

/// Erases households, and tells when their pairs have left every disk.
public record ErasureRoutes(Backend backend, RemovalRoom room, Sharding sharding, ChangeIds ids) {
  public static final Fields ERASURE =
      new Fields(Map.of("households", new JsonBody.Ids(0), "repeats", new JsonBody.Text()));

  /// The answer to a committed erasure waits this long for the shards' count.
  private static final Duration FINDING_TIME = Duration.ofSeconds(10);

  private static final long UNKNOWN = -1;

  /// A digest has about ten spellings, and each is an object in a list.
  private static final int BYTES_AN_ID = 320;

  /// Each spelling is then in a few hash sets, in a block, and in two questions and their replies.
  private static final int BYTES_A_SPELLING = 160;

  /// The shards' replies are held for so many at a time.
  private static final int IDS_A_QUESTION = 25_000;

  /// The catalog keeps one figure for a replay, which three counts share.
  private static final int COUNT_BITS = 20;

  /// IDs are held to a batch's rules, with the same waivers, so any that was loaded can be erased.
  public Reply erase(Exchange exchange) {
    var idempotency =
        new Idempotency(
            exchange,
            backend,
            BatchOption.VERBATIM_IDS.parameter(),
            BatchOption.PADDED_IDS.parameter());
    IdRules rules = BatchOptions.idRules(exchange);
    JsonBody body = idempotency.parseLists(ERASURE);
    List<String> households = body.ids("households");
    long repeated =
        body.has("repeats")
            ? ids.snapshotOf(body.text("repeats"), exchange.deadline())
            : Long.MAX_VALUE;
    require(!households.isEmpty(), "households must list at least one ID");
    exchange.holdMore((long) BYTES_AN_ID * households.size());
    if (rules != null) {
      refuseChanged(households, rules);
    }
    List<String> distinct = households.stream().distinct().toList();
    var speller = new Spellings(backend.manifest().digests(exchange.deadline()), rules == null);
    List<List<Household>> spellings = distinct.stream().map(speller::of).toList();
    exchange.holdMore(BYTES_A_SPELLING * spellings.stream().mapToLong(List::size).sum());
    ChangeRequest request = idempotency.request(new ChangeRequest.Erase());
    idempotency.sumUp(new ChangeSummary("erase", "households: " + spellings.size()));
    BlockParts parts = BlockParts.of(ErasureSlices.of(allOf(spellings), sharding));
    Saved saved =
        room.admitErasure(
            request,
            households.size(),
            exchange.deadline(),
            () -> idempotency.append(parts, request, exchange.deadline()));
    long snapshot = saved.snapshot();
    Deadline finding = exchange.deadline().atMost(FINDING_TIME);
    SavedForRestore now = SavedForRestore.save(backend, snapshot, finding);
    Count count = count(distinct, speller, spellings, Math.min(snapshot, repeated) - 1, finding);
    long figure = idempotency.agreed(now.flip(count.figure()));
    SavedForRestore forRestore = SavedForRestore.in(figure);
    long agreed = forRestore.flip(figure);
    int before = countAt(1, agreed);
    int twins = countAt(2, agreed);
    return Idempotency.reply(
        saved,
        new Erasure(
            ids.idOf(snapshot),
            snapshot,
            agreed == UNKNOWN ? null : countAt(0, agreed),
            before > 0 ? before - 1 : null,
            twins > 0 ? twins : null,
            count.withZeros() > 0 ? count.withZeros() : null,
            forRestore.answer()));
  }

  private static int countAt(int place, long figure) {
    return figure == UNKNOWN ? 0 : (int) (figure >> (place * COUNT_BITS)) & ((1 << COUNT_BITS) - 1);
  }

  /// @param figure has how many of the IDs had pairs, in any spelling, and then one more than the
  ///   number that were erased already. Only 0.8.0 noted a third, [Erasure#inOtherEncoding].
  private record Count(long figure, int withZeros) {}

  /// It is asked after the erasure, so that shards which are away never hold that up.
  ///
  /// @param spellings those of each of `distinct`
  private Count count(
      List<String> distinct,
      Spellings speller,
      List<List<Household>> spellings,
      long before,
      Deadline deadline) {
    try {
      long either = 0;
      List<String> missed = new ArrayList<>();
      for (int from = 0; from < spellings.size(); from += IDS_A_QUESTION) {
        int to = Math.min(spellings.size(), from + IDS_A_QUESTION);
        List<Household> asked = allOf(spellings.subList(from, to));
        Set<Household> known = backend.queries().known(asked, before, deadline);
        either += countAmong(known, spellings.subList(from, to));
        Set<Household> withPairs = new HashSet<>(known);
        withPairs.removeAll(backend.queries().erased(asked, before, deadline));
        IntStream.range(from, to)
            .filter(at -> spellings.get(at).stream().noneMatch(withPairs::contains))
            .forEach(at -> missed.add(distinct.get(at)));
      }
      int found = distinct.size() - missed.size();
      return new Count(
          ((either - found + 1) << COUNT_BITS) | found,
          withPairs(LostZeros.guessesFor(missed, distinct), speller, before, deadline));
    } catch (Refusal _) {
      return new Count(UNKNOWN, 0);
    }
  }

  private int withPairs(List<List<String>> ids, Spellings speller, long before, Deadline deadline) {
    List<List<Household>> guesses =
        ids.stream()
            .filter(each -> !each.isEmpty())
            .map(each -> each.stream().flatMap(id -> speller.of(id).stream()).toList())
            .toList();
    if (guesses.isEmpty()) {
      return 0;
    }
    return (int) countAmong(backend.queries().withPairs(allOf(guesses), before, deadline), guesses);
  }

  private static List<Household> allOf(List<List<Household>> spellings) {
    return spellings.stream().flatMap(List::stream).distinct().toList();
  }

  private static long countAmong(Set<Household> some, List<List<Household>> spellings) {
    return spellings.stream().filter(id -> id.stream().anyMatch(some::contains)).count();
  }

  /// An ID that a tool seems to have changed would erase nobody.
  private static void refuseChanged(List<String> ids, IdRules rules) {
    for (int at = 0; at < ids.size(); at++) {
      byte[] bytes = ids.get(at).getBytes(UTF_8);
      Artifact artifact = rules.inHousehold(bytes, 0, bytes.length);
      if (artifact != null) {
        throw new Refusal(
            Reason.MALFORMED,
            "households[%d]: %s; if it was loaded like that, add verbatim_ids=true to the request"
                .formatted(at, artifact.describe("household", ids.get(at))));
      }
    }
  }

  public Reply status(Exchange exchange) {
    String id = exchange.context().pathParam("id");
    Deadline deadline = exchange.deadline();
    long snapshot = ids.snapshotOf(id, deadline);
    Outcome purged = backend.manifest().submit(new Command.ReadPurged(), deadline);
    if (snapshot > purged.progress().snapshot()) {
      throw ids.notFound(id);
    }
    BackupPlaces places = backend.manifest().backupPlaces(deadline);
    return Reply.ok(
        new ErasureStatus(
            snapshot <= purged.number(),
            places.names(true, snapshot),
            places.names(false, snapshot)));
  }
}
