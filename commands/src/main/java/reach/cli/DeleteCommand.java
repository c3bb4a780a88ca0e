package reach.cli;

import static picocli.CommandLine.Help.Visibility.NEVER;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import reach.api.IdLimits;
import reach.api.ReachRequest;
import reach.api.SegmentList;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Words;
import reach.client.ReachClient;
import reach.load.SegmentParts;
import reach.load.input.BadInput;

@Command(
    name = "delete",
    description = {
      "Deletes segments with all their pairs.",
      "Needs an operator's token, or a producer's with prefixes."
    },
    sortOptions = false,
    abbreviateSynopsis = true)
public final class DeleteCommand implements Callable<Integer> {
  /// The most that one search lists.
  private static final int SEARCH_RESULTS = 1_000;

  private static final int MOST_SEARCHED = 1_000;
  private static final int UNMATCHED_SHOWN = 20;

  @Mixin private ConnectionOptions connection;

  @Mixin private SegmentOptions segments;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Delete every segment that starts with this. It may be repeated.",
      showDefaultValue = NEVER)
  private List<String> prefixes = new ArrayList<>();

  @Mixin private SegmentOptions.Reading reading;

  @Option(
      names = "--allow-unknown",
      description = "Succeed even if an ID or prefix matches no segment that the cluster ever had.")
  private boolean allowUnknown;

  /// An ID or prefix that seems misspelled.
  private @Nullable String unknown;

  /// What each prefix held, and the IDs that matched, in words.
  private final List<String> matched = new ArrayList<>();

  private int deletions;
  private long snapshot;

  @Override
  public Integer call() {
    return Terminal.run(this::deleteAndReport);
  }

  private int deleteAndReport() {
    try (ReachClient client = connection.open();
        var before = new SnapshotBefore(client::snapshot)) {
      Selection all = segments.selection(client, prefixes, reading, "delete");
      return deleteAndReport(client, all, before);
    }
  }

  private int deleteAndReport(ReachClient client, Selection all, SnapshotBefore before) {
    List<String> unmatched;
    try {
      unmatched = unmatched(client, all);
      delete(client, all);
      unmatched.stream()
          .limit(UNMATCHED_SHOWN)
          .forEach(
              text -> Terminal.note("no segment matched " + Words.quoted(text, IdLimits.BYTES)));
      if (unmatched.size() > UNMATCHED_SHOWN) {
        Terminal.note("nor %s more".formatted(Words.grouped(unmatched.size() - UNMATCHED_SHOWN)));
      }
    } catch (Refusal refusal) {
      if (deletions > 0 || refusal.inDoubt()) {
        before.note();
      }
      throw deletions == 0
          ? refusal
          : new Refusal(
              refusal.reason(),
              refusal.detail()
                  + ". Some segments are deleted, and the others whole; repeat the command to finish.");
    }
    if (unmatched.size() == prefixes.size() + Set.copyOf(all.segments()).size()) {
      Terminal.result(
          "Nothing matched. %s Snapshot %d holds no such segment."
              .formatted(before.tell(), snapshot));
      return exitCode();
    }
    String split =
        deletions == 1
            ? ""
            : " That was too much for one deletion, so it was split by segment into %d."
                .formatted(deletions);
    Terminal.result(
        "Deleted %s.%s %s Snapshot %d no longer holds them."
            .formatted(String.join(", and ", matched), split, before.tell(), snapshot));
    return exitCode();
  }

  private int exitCode() {
    if (unknown == null) {
      return 0;
    }
    Terminal.error(
        "the cluster never had a segment that matches %s; check the spelling, or pass --allow-unknown"
            .formatted(Words.quoted(unknown, IdLimits.BYTES)));
    return Terminal.FAILED;
  }

  /// A misspelled name deletes nothing, which the user must hear of.
  private List<String> unmatched(ReachClient client, Selection all) {
    List<String> unmatched = new ArrayList<>();
    try {
      for (String prefix : all.prefixes()) {
        SegmentList found = client.segments(prefix, 1);
        if (found.matches() == 0) {
          unmatched.add(prefix);
        } else {
          matched.add(
              "%s with %s under %s"
                  .formatted(
                      AnswerText.count(found.matches(), "segment"),
                      AnswerText.count(found.pairs(), "pair"),
                      BadInput.quote(prefix)));
        }
      }
      if (!all.segments().isEmpty()) {
        unmatched.addAll(unknownAmong(client, all.segments()));
      }
    } catch (Refusal refusal) {
      if (refusal.reason().retryable()) {
        throw refusal;
      }
      // The deletion itself reports any other fault of the request or the token.
      unmatched.addAll(refusal.segments());
    }
    Set<String> ids = new LinkedHashSet<>(all.segments());
    unmatched.forEach(ids::remove);
    if (!ids.isEmpty()) {
      matched.add(
          "%s by ID (%s)"
              .formatted(
                  AnswerText.count(ids.size(), "segment"), BadInput.quote(List.copyOf(ids))));
    }
    return unmatched;
  }

  /// A count names them all at once. A team's producer may only search, for one at a time, so of a
  /// long list it checks only the start, or as far as the first that matches.
  private static List<String> unknownAmong(ReachClient client, List<String> ids) {
    try {
      client.reach(new ReachRequest(ids, Target.EVERYONE, false, When.NOW));
      return List.of();
    } catch (Refusal refusal) {
      if (refusal.reason() != Reason.FORBIDDEN) {
        throw refusal;
      }
    }
    List<String> absent = new ArrayList<>();
    int searched = 0;
    for (String id : new LinkedHashSet<>(ids)) {
      if (searched >= MOST_SEARCHED && absent.size() < searched) {
        Terminal.note(
            "only the first %s IDs were checked for a match".formatted(Words.grouped(searched)));
        break;
      }
      searched++;
      SegmentList found = client.segments(id, SEARCH_RESULTS);
      if (found.matches() == found.segments().size()
          && found.segments().stream().noneMatch(each -> each.id().equals(id))) {
        absent.add(id);
      }
    }
    return absent;
  }

  /// Splits what is too much for one deletion. One segment always fits.
  private void delete(ReachClient client, Selection some) {
    while (!deleteAtOnce(client, some)) {
      List<String> ids = some.segments();
      if (some.prefixes().isEmpty()) {
        delete(client, new Selection(List.of(), ids.subList(0, ids.size() / 2)));
        delete(client, new Selection(List.of(), ids.subList(ids.size() / 2, ids.size())));
        return;
      }
      if (some.prefixes().size() > 1 || !ids.isEmpty()) {
        some.prefixes()
            .forEach(prefix -> delete(client, new Selection(List.of(prefix), List.of())));
        delete(client, new Selection(List.of(), ids));
        return;
      }
      // The largest go by name, until the rest of the prefix fits.
      SegmentList largest = client.segments(some.prefixes().getFirst(), SEARCH_RESULTS);
      delete(
          client,
          new Selection(
              List.of(), largest.segments().stream().map(SegmentList.Entry::id).toList()));
    }
  }

  /// A name that the cluster never had fails the command, but holds up no other.
  private long send(ReachClient client, Selection some) {
    if (!allowUnknown && unknown == null) {
      try {
        return client.deleteSegments(some);
      } catch (Refusal refusal) {
        if (refusal.reason() != Reason.CONFLICT
            || refusal.inDoubt()
            || refusal.segments().isEmpty()) {
          throw refusal;
        }
        unknown = refusal.segments().getFirst();
      }
    }
    return client.deleteSegments(some, true);
  }

  private boolean deleteAtOnce(ReachClient client, Selection some) {
    if (some.prefixes().isEmpty() && some.segments().isEmpty()) {
      return true;
    }
    return SegmentParts.changeIfItFits(
        some,
        fitting -> {
          snapshot = send(client, fitting);
          deletions++;
        });
  }
}
