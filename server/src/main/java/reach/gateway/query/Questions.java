package reach.gateway.query;

import static java.util.stream.Collectors.toSet;
import static reach.base.Checks.require;
import static reach.base.Words.grouped;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import reach.api.Billing;
import reach.api.Likeness;
import reach.api.PlanRequest;
import reach.api.Pricing;
import reach.api.ReachRequest;
import reach.api.SearchWords;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Decimal;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.JsonBody.Flag;
import reach.gateway.http.JsonBody.Ids;
import reach.gateway.http.JsonBody.Shape;
import reach.gateway.http.JsonBody.Text;
import reach.gateway.http.JsonBody.Whole;
import reach.gateway.http.Limits;
import reach.question.Question.Overlaps;

/// Reads the bodies of `/v1/plans` and `/v1/reach`, and refuses those that contradict themselves.
public final class Questions {
  private static final Shape IDS = new Ids(0);
  private static final Shape ALL_OF = new Ids(Limits.ALTERNATIVE_LISTS);
  private static final Shape TARGET =
      new Fields(Map.of("all_of", ALL_OF, "any_of", IDS, "none_of", IDS));
  private static final Shape CANDIDATES =
      selections(
          Map.of(
              "like",
              TARGET,
              "min_index",
              new Decimal(),
              "min_overlap",
              new Whole(1, Integer.MAX_VALUE)));
  private static final Shape SNAPSHOT = new Whole(0, Long.MAX_VALUE);

  public static final Fields PLAN =
      withCommonFields(
          Map.of(
              "k",
              new Whole(1, Limits.K),
              "candidates",
              CANDIDATES,
              "exclude",
              selections(Map.of()),
              "include",
              IDS,
              "compare",
              new Flag(),
              "max_cpm",
              new Decimal(),
              "budget",
              new Decimal(),
              "prove",
              new Flag()));
  public static final Fields REACH =
      withCommonFields(
          Map.of(
              "segments",
              IDS,
              "skip_unknown",
              new Flag(),
              "breakdown",
              new Flag(),
              "compare",
              new Flag()));

  private Questions() {}

  public static PlanRequest plan(InputStream json, Scope scope, LongConsumer charge)
      throws IOException {
    JsonBody body = JsonBody.read(json, PLAN, scope, charge);
    body.require("k");
    Selection candidates = body.has("candidates") ? selection(body, "candidates") : null;
    for (String path : body.objects("candidates")) {
      requireSome(part(body, path), path);
    }
    requireSome(candidates, "candidates");
    var request =
        new PlanRequest(
            (int) body.whole("k", 0),
            candidates,
            selection(body, "exclude"),
            body.ids("include"),
            target(body, "target"),
            body.flag("exact"),
            body.flag("compare"),
            body.flag("prove"),
            pricing(body),
            when(body));
    require(
        !(request.prove() && body.has("budget")),
        "prove and budget cannot be given together, since a proof follows greedy without costs");
    checkInclude(request);
    return request;
  }

  static ReachRequest reach(InputStream json, Scope scope, LongConsumer charge) throws IOException {
    JsonBody body = JsonBody.read(json, REACH, scope, charge);
    body.require("segments");
    List<String> segments = body.ids("segments");
    if (body.flag("breakdown") && segments.size() > Overlaps.MAX_SEGMENTS) {
      throw new Refusal(
          Reason.TOO_LARGE,
          "a breakdown takes at most %s segments, got %s"
              .formatted(grouped(Overlaps.MAX_SEGMENTS), grouped(segments.size())));
    }
    return new ReachRequest(
        segments,
        target(body, "target"),
        body.flag("exact"),
        body.flag("skip_unknown"),
        body.flag("breakdown"),
        pricing(body),
        when(body),
        body.flag("compare"));
  }

  private static void checkInclude(PlanRequest request) {
    List<String> include = request.include();
    require(
        include.size() <= request.k(),
        "include has " + include.size() + " segments, but k is " + request.k());
    Set<String> included = new HashSet<>();
    // Words narrow the prefixes, and only the solver knows which segments have them.
    Set<String> prefixes =
        request.exclude().parts().stream()
            .filter(part -> !include.isEmpty() && part.words().isEmpty())
            .flatMap(part -> part.prefixes().stream())
            .collect(toSet());
    for (String id : include) {
      if (!included.add(id)) {
        throw badInclude(id, "more than once");
      }
      for (int length = 0; length <= id.length() && !prefixes.isEmpty(); length++) {
        String prefix = id.substring(0, length);
        if (prefixes.contains(prefix)) {
          throw badInclude(id, "but exclude.prefixes has " + Limits.quoted(prefix));
        }
      }
    }
    checkApart(included, request.exclude().allSegments(), "exclude.segments");
    checkApart(included, request.target().allOf(), "target.all_of");
    request.target().allOfAny().forEach(ids -> checkApart(included, ids, "target.all_of"));
    checkApart(included, request.target().anyOf(), "target.any_of");
    checkApart(included, request.target().noneOf(), "target.none_of");
  }

  private static void checkApart(Set<String> included, List<String> ids, String field) {
    for (String id : ids) {
      if (included.contains(id)) {
        throw badInclude(id, "and so does " + field);
      }
    }
  }

  private static Refusal badInclude(String id, String complaint) {
    return new Refusal(Reason.MALFORMED, "include has " + Limits.quoted(id) + " " + complaint);
  }

  private static void requireSome(@Nullable Selection candidates, String path) {
    require(
        !Selection.NONE.equals(candidates),
        path + " is empty; give prefixes, segments or words, or leave candidates out to allow all");
  }

  private static Selection selection(JsonBody body, String field) {
    var all = Selection.anyOf(body.objects(field).stream().map(path -> part(body, path)).toList());
    if (Math.max(all.allPrefixes().size(), all.allSegments().size()) > Limits.LIST_IDS) {
      throw new Refusal(
          Reason.TOO_LARGE,
          "%s holds more than %s IDs or prefixes in all"
              .formatted(field, grouped(Limits.LIST_IDS)));
    }
    return all;
  }

  private static Selection part(JsonBody body, String path) {
    List<String> words = SearchWords.split(path + ".words", body.text(path + ".words"));
    return new Selection(
        body.ids(path + ".prefixes"),
        body.ids(path + ".segments"),
        String.join(" ", words),
        List.of(),
        likeness(body, path));
  }

  private static @Nullable Likeness likeness(JsonBody body, String path) {
    Long overlap = body.whole(path + ".min_overlap");
    if (!body.has(path + ".like")) {
      require(
          overlap == null && !body.has(path + ".min_index"),
          path + " has min_index or min_overlap, which need like");
      return null;
    }
    return new Likeness(
        target(body, path + ".like"),
        body.decimal(path + ".min_index"),
        overlap == null ? null : Math.toIntExact(overlap));
  }

  private static Target target(JsonBody body, String path) {
    return new Target(
        body.ids(path + ".all_of"),
        body.ids(path + ".any_of"),
        body.ids(path + ".none_of"),
        body.innerLists(path + ".all_of"));
  }

  private static Pricing pricing(JsonBody body) {
    return new Pricing(
        body.decimal("max_cpm"),
        body.has("impressions") ? (int) body.whole("impressions", 0) : null,
        body.has("billing") ? billing(body.text("billing")) : null,
        body.decimal("budget"));
  }

  private static Billing billing(String name) {
    return Arrays.stream(Billing.values())
        .filter(billing -> billing.toString().equals(name))
        .findAny()
        .orElseThrow(() -> new Refusal(Reason.MALFORMED, "billing must be highest or lowest"));
  }

  private static When when(JsonBody body) {
    require(
        !(body.has("snapshot") && body.has("min_snapshot")),
        "snapshot and min_snapshot cannot be given together");
    int timeoutMs =
        (int) Math.min(body.whole("timeout_ms", When.NOW.timeoutMs()), Limits.TIMEOUT_MS);
    String cluster = body.has("cluster") ? body.text("cluster") : null;
    return new When(body.whole("snapshot"), body.whole("min_snapshot"), timeoutMs, cluster);
  }

  private static Shape selections(Map<String, Shape> own) {
    Map<String, Shape> all = new HashMap<>(own);
    all.putAll(Map.of("prefixes", new JsonBody.Filter(), "segments", IDS, "words", new Text()));
    return new JsonBody.OneOrList(new Fields(Map.copyOf(all)), Selection.MAX_PARTS, "selections");
  }

  private static Fields withCommonFields(Map<String, Shape> own) {
    Map<String, Shape> all = new HashMap<>(own);
    all.put("target", TARGET);
    all.put("snapshot", SNAPSHOT);
    all.put("min_snapshot", SNAPSHOT);
    all.put("cluster", new Text());
    all.put("exact", new Flag());
    all.put("impressions", new Whole(1, Pricing.MAX_IMPRESSIONS));
    all.put("billing", new Text());
    all.put("timeout_ms", new Whole(1, Long.MAX_VALUE));
    return new Fields(Map.copyOf(all));
  }
}
