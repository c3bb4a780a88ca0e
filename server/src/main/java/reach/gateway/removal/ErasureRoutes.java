package reach.gateway.removal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import reach.api.BatchOption;
import reach.api.DigestSettings;
import reach.api.DigestText;
import reach.api.Erasure;
import reach.api.ErasureStatus;
import reach.base.Deadline;
import reach.base.DigestCases;
import reach.base.IdRules;
import reach.base.IdRules.Artifact;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Uuids;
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
import reach.manifest.DigestUse;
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
    List<List<Household>> spellings =
        rules == null
            ? verbatim(households, backend.manifest().digests(exchange.deadline()))
            : spellings(households, rules);
    exchange.holdMore(BYTES_A_SPELLING * spellings.stream().mapToLong(List::size).sum());
    List<Household> all = spellings.stream().flatMap(List::stream).distinct().toList();
    ChangeRequest request = idempotency.request(new ChangeRequest.Erase());
    idempotency.sumUp(new ChangeSummary("erase", "households: " + spellings.size()));
    BlockParts parts = BlockParts.of(ErasureSlices.of(all, sharding));
    Saved saved =
        room.admitErasure(
            request,
            households.size(),
            exchange.deadline(),
            () -> idempotency.append(parts, request, exchange.deadline()));
    long snapshot = saved.snapshot();
    Deadline finding = exchange.deadline().atMost(FINDING_TIME);
    SavedForRestore now = SavedForRestore.save(backend, snapshot, finding);
    long figure =
        idempotency.agreed(now.flip(found(spellings, all, Math.min(snapshot, repeated), finding)));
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
            forRestore.answer()));
  }

  private static int countAt(int place, long figure) {
    return figure == UNKNOWN ? 0 : (int) (figure >> (place * COUNT_BITS)) & ((1 << COUNT_BITS) - 1);
  }

  /// How many of the IDs had pairs just before an erasure, in any spelling. It is asked afterwards,
  /// so that shards which are away never hold an erasure up. The second count is one more than the
  /// number that were erased already. Only 0.8.0 noted a third, [Erasure#inOtherEncoding].
  private long found(
      List<List<Household>> spellings, List<Household> all, long erasure, Deadline deadline) {
    try {
      Set<Household> known = backend.queries().known(all, erasure - 1, deadline);
      long either = countAmong(known, spellings);
      Set<Household> withPairs = new HashSet<>(known);
      withPairs.removeAll(backend.queries().erased(all, erasure - 1, deadline));
      long found = countAmong(withPairs, spellings);
      return ((either - found + 1) << COUNT_BITS) | found;
    } catch (Refusal _) {
      return UNKNOWN;
    }
  }

  private static long countAmong(Set<Household> some, List<List<Household>> spellings) {
    return spellings.stream().filter(id -> id.stream().anyMatch(some::contains)).count();
  }

  /// The households that each distinct ID stands for. A digest or UUID is erased in both cases and
  /// every form, with dashes and without, so that no setting of the cluster's, then or later, can
  /// bring it back. An ID that a tool seems to have changed is refused, as it would erase nobody.
  private static List<List<Household>> spellings(List<String> ids, IdRules rules) {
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
    return ids.stream().distinct().map(id -> withTwin(id, ErasureRoutes::bothCasesOf)).toList();
  }

  private static List<Household> withTwin(String id, Function<String, Stream<String>> otherCases) {
    return Stream.concat(Stream.of(id), Uuids.twinOf(id).stream())
        .flatMap(each -> inEveryForm(each, otherCases.apply(each)).stream())
        .toList();
  }

  /// @param otherCases of the ID as it is written. Base64 does not say in which case a digest is.
  private static List<Household> inEveryForm(String id, Stream<String> otherCases) {
    Stream<String> otherForms =
        DigestText.everyFormOf(id)
            .filter(form -> !form.equals(id))
            .flatMap(
                form ->
                    IdRules.isHexDigest(form)
                        ? Stream.of(form, IdRules.raiseDigest(form))
                        : Stream.of(form));
    return Stream.concat(Stream.concat(Stream.of(id), otherCases), otherForms)
        .distinct()
        .map(Household::of)
        .toList();
  }

  /// The same for IDs whose case is meant as written. Where the cluster folds it, both cases are
  /// one household, and a backup or an older segment may have the other.
  private static List<List<Household>> verbatim(List<String> ids, DigestSettings settings) {
    return ids.stream()
        .distinct()
        .map(
            id ->
                withTwin(id, each -> isFolded(each, settings) ? bothCasesOf(each) : Stream.empty()))
        .toList();
  }

  private static boolean isFolded(String id, DigestSettings settings) {
    return DigestUse.foldedBy(settings.caseOf(DigestCases.rounded(id.length()))) != 0;
  }

  private static Stream<String> bothCasesOf(String id) {
    return Stream.of(IdRules.foldDigest(id), IdRules.raiseDigest(id));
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
