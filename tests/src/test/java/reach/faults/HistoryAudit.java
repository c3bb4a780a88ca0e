package reach.faults;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.faults.Event.Committed;
import reach.faults.Event.Step;
import reach.faults.Recorder.NoProgress;
import tools.jackson.databind.JsonNode;

/// Reads the cluster's history of changes after a run, and checks that it has one entry for each
/// change that took effect and none for any other. Plain batches and sweeps of expiry are left out.
///
/// Changes with keys are all acknowledged in the end, so they are matched by their snapshots. Those
/// of tokens, voters and specs may stay unanswered, so their entries are replayed instead.
final class HistoryAudit {
  private static final Set<String> OF_DATA =
      Set.of("replace", "delete", "revert", "erase", "details");
  private static final String RULE = "rule";
  private static final String REPEATED_RULE = "repeated rule";
  private static final String FIRST_LEVEL = "format level 9";

  record Entry(
      String action, long snapshot, @Nullable List<String> prefixes, @Nullable String detail) {}

  /// @param entries the oldest first
  record State(List<Entry> entries, Set<String> tokens, Set<String> voters, int spec) {}

  private final Http http;
  private final String url;

  HistoryAudit(Http http, String url) {
    this.http = http;
    this.url = url;
  }

  /// Null while the cluster's release or format level keeps no history.
  @Nullable State read() throws InterruptedException {
    if (Set.of(404, 409).contains(insist("/v1/history?limit=1").status())) {
      return null;
    }
    List<Entry> entries = new ArrayList<>();
    for (String after = ""; after != null; ) {
      JsonNode page = get("/v1/history?limit=1000" + after);
      page.required("entries")
          .valueStream()
          .map(entry -> Http.JSON.treeToValue(entry, Entry.class))
          .filter(entry -> !entry.action.equals("batches"))
          .forEach(entries::add);
      after = page.has("next") ? "&after=" + page.required("next").asString() : null;
    }
    JsonNode voters = get("/v1/voters").required("voters");
    return new State(
        entries.reversed(),
        Set.copyOf(get("/v1/tokens").findValuesAsString("name")),
        Set.copyOf(voters.valueStream().map(JsonNode::asString).toList()),
        get("/v1/sketch-specs/current").required("spec").asInt());
  }

  /// Call it once no change is under way.
  void finish(@Nullable State before, History history) throws InterruptedException {
    try {
      State after = read();
      if (after != null) {
        history.add(new Event.Listed(before, after));
      } else if (before != null) {
        history.add(new Event.Stuck("the history of changes is gone"));
      }
    } catch (NoProgress e) {
      history.add(new Event.Stuck(e.getMessage()));
    }
  }

  private JsonNode get(String path) throws InterruptedException {
    Http.Raw raw = insist(path);
    if (raw.status() != 200) {
      throw new NoProgress(path + " gave " + raw);
    }
    return Http.JSON.readTree(raw.body());
  }

  private Http.Raw insist(String path) throws InterruptedException {
    return Recorder.insist(() -> http.read(url + path), raw -> Reply.problem(raw.status(), ""));
  }

  /// The entry that an acknowledged `POST` to this path must have, if any.
  static Optional<Committed> entryFor(String path, JsonNode answer) {
    String action =
        switch (path.replaceAll("\\?.*", "").replaceAll(".*/", "")) {
          case "commit" -> "replace";
          case "reverts" -> "revert";
          case "erasures" -> "erase";
          case "expiry" -> RULE;
          default -> null;
        };
    return Optional.ofNullable(action)
        .map(name -> new Committed(name, answer.required("snapshot").asLong()));
  }

  /// Such a rule changes nothing, so it must have no entry, as it had below format level 10.
  static Committed asRepeatedRule(Committed rule) {
    return new Committed(REPEATED_RULE, rule.snapshot());
  }

  static void check(List<Event> events, Verdict verdict) {
    for (Event.Listed listed : Checker.only(Event.Listed.class, events)) {
      State before = listed.before();
      List<Entry> all = listed.after().entries;
      List<Entry> earlier = before == null ? List.of() : before.entries;
      if (all.size() < earlier.size() || !all.subList(0, earlier.size()).equals(earlier)) {
        verdict.broke(Promise.HISTORY, "entries from before the run have changed");
        continue;
      }
      List<Entry> entries = all.subList(earlier.size(), all.size());
      if (before != null) {
        checkData(entries, events, 0, verdict);
        checkTokens(entries, before, listed.after(), events, verdict);
        checkVoters(entries, before, listed.after(), verdict);
        checkSpecs(entries, before, listed.after(), verdict);
      } else if (!entries.isEmpty() && FIRST_LEVEL.equals(entries.getFirst().detail)) {
        checkData(entries, events, entries.getFirst().snapshot, verdict);
      } else {
        verdict.broke(Promise.HISTORY, "it does not begin with the upgrade");
      }
      Map<String, Integer> counts = new TreeMap<>();
      entries.forEach(entry -> counts.merge(entry.action, 1, Integer::sum));
      verdict.note("entries in the history of changes: " + counts);
    }
  }

  /// @param since the snapshot after which the cluster has kept a history
  private static void checkData(
      List<Entry> entries, List<Event> events, long since, Verdict verdict) {
    List<Committed> unmatched = new ArrayList<>();
    for (Entry entry : entries) {
      if (OF_DATA.contains(entry.action)) {
        unmatched.add(new Committed(entry.action, entry.snapshot));
      } else if (entry.action.equals("settings") && entry.prefixes != null) {
        unmatched.add(new Committed(RULE, entry.snapshot));
      }
    }
    long upgrade =
        entries.stream()
            .filter(entry -> "format level 10".equals(entry.detail))
            .mapToLong(Entry::snapshot)
            .findFirst()
            .orElse(0);
    Stream.of(
            new ChangeChecker(events).corrections(),
            Checker.only(Committed.class, events).stream(),
            Checker.only(Event.Described.class, events).stream()
                .map(edition -> new Committed("details", edition.snapshot())))
        .flatMap(each -> each)
        .filter(change -> change.snapshot() > since)
        .filter(change -> !change.action().equals(REPEATED_RULE) || change.snapshot() <= upgrade)
        .map(
            change ->
                change.action().equals(REPEATED_RULE)
                    ? new Committed(RULE, change.snapshot())
                    : change)
        .forEach(
            change -> {
              if (!unmatched.remove(change)) {
                verdict.broke(Promise.HISTORY, "no entry for " + change);
              }
            });
    unmatched.forEach(entry -> verdict.broke(Promise.HISTORY, "no change for the entry " + entry));
  }

  /// Each token is issued once and revoked at most once, under a name of its own.
  private static void checkTokens(
      List<Entry> entries, State before, State after, List<Event> events, Verdict verdict) {
    Set<String> live = new HashSet<>(before.tokens);
    Set<String> listed = new HashSet<>();
    for (String detail : details(entries, "tokens")) {
      String[] words = detail.split(" ", -1);
      boolean issued = words[0].equals("issued");
      if (!listed.add((issued ? Step.ISSUE : Step.REVOKE) + " " + words[1])
          || !(issued ? live.add(words[1]) : live.remove(words[1]))) {
        verdict.broke(Promise.HISTORY, "no change for the entry " + detail);
      }
    }
    expect("tokens", live, after.tokens, verdict);
    for (Event.TokenCall call : Checker.only(Event.TokenCall.class, events)) {
      String change = call.step() + " " + call.name();
      if (call.step() != Step.USE && call.status() / 100 == 2 && !listed.remove(change)) {
        verdict.broke(Promise.HISTORY, "no entry for " + call);
      } else if (call.status() == Reply.SILENCE || call.status() == 503) {
        listed.remove(change);
      }
    }
    listed.forEach(entry -> verdict.broke(Promise.HISTORY, "no change for the entry " + entry));
  }

  private static void checkVoters(List<Entry> entries, State before, State after, Verdict verdict) {
    Set<String> voters = new HashSet<>(before.voters);
    for (String detail : details(entries, "voters")) {
      String[] words = detail.split(" ", -1);
      for (int at = 0; at < words.length; at += 2) {
        if (!(words[at].equals("add") ? voters.add(words[at + 1]) : voters.remove(words[at + 1]))) {
          verdict.broke(Promise.HISTORY, "no change for the entry " + detail);
        }
      }
    }
    expect("voters", voters, after.voters, verdict);
  }

  private static void checkSpecs(List<Entry> entries, State before, State after, Verdict verdict) {
    List<String> listed =
        details(entries, "settings").stream().filter(each -> each.startsWith("sketch")).toList();
    List<String> made =
        IntStream.rangeClosed(before.spec + 1, after.spec)
            .mapToObj(spec -> "sketch spec " + spec)
            .toList();
    if (!listed.equals(made)) {
      verdict.broke(Promise.HISTORY, "it lists %s, and not %s".formatted(listed, made));
    }
  }

  private static void expect(String what, Set<String> replayed, Set<String> real, Verdict verdict) {
    if (!replayed.equals(real)) {
      verdict.broke(
          Promise.HISTORY,
          "its entries give the %s %s, and not %s"
              .formatted(what, new TreeSet<>(replayed), new TreeSet<>(real)));
    }
  }

  private static List<String> details(List<Entry> entries, String action) {
    return entries.stream()
        .filter(entry -> entry.action.equals(action))
        .map(entry -> requireNonNullElse(entry.detail, ""))
        .toList();
  }
}
