package reach.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import reach.api.HistoryPage;
import reach.api.HistoryPage.Entry;
import reach.api.HistoryRequest;
import reach.api.Selection;
import reach.base.Refusal;
import reach.base.Scope;
import reach.client.ReachClient;

/// Says where in the history a revert stops. A change's own time or snapshot keeps that change, and
/// a time within a load keeps a part of it, and either would look like success.
final class RevertStop {
  private static final Set<String> OF_PAIRS = Set.of("batches", "replace", "delete", "revert");
  private static final int MOST_PAGES = 10;

  private RevertStop() {}

  /// It goes by the entries that the token may see, and has nothing to say if they cannot be read.
  static List<String> notes(ReachClient client, long to, Selection selection) {
    var chosen =
        new Scope(
            Stream.concat(selection.prefixes().stream(), selection.segments().stream()).toList());
    var entries = new ArrayList<Entry>();
    var request = Optional.of(new HistoryRequest(null, "", HistoryRequest.LARGEST_LIMIT, null));
    try {
      for (int pages = 0; request.isPresent() && pages < MOST_PAGES; pages++) {
        HistoryPage page = client.history(request.get());
        for (Entry entry : page.entries()) {
          if (mayTouch(entry, chosen)) {
            entries.add(entry);
            if (entry.snapshot() <= to) {
              return notes(entries, to);
            }
          }
        }
        request = request.get().following(page);
      }
    } catch (Refusal _) {
      return List.of();
    }
    return request.isPresent() ? List.of() : notes(entries, to);
  }

  private static boolean mayTouch(Entry entry, Scope chosen) {
    List<String> prefixes = entry.prefixes();
    return OF_PAIRS.contains(entry.action())
        && (prefixes == null || !chosen.narrow(prefixes).isEmpty());
  }

  /// @param entries the newest first, down to the first that the snapshot holds
  private static List<String> notes(List<Entry> entries, long to) {
    var notes = new ArrayList<String>();
    List<Entry> later = entries.reversed().stream().filter(each -> each.snapshot() > to).toList();
    if (later.size() < entries.size()) {
      Entry kept = entries.getLast();
      notes.add("it keeps the " + HistoryText.inWords(kept) + "." + remedy(kept, "that too"));
    }
    later.stream()
        .filter(entry -> entry.before() != null && entry.before() < to)
        .findFirst()
        .ifPresentOrElse(
            cut ->
                notes.add(
                    "it stops in the middle of the %s.%s"
                        .formatted(HistoryText.inWords(cut), remedy(cut, "them all"))),
            () ->
                later.stream()
                    .findFirst()
                    .ifPresent(
                        first ->
                            notes.add(
                                "the first change that it undoes is the %s."
                                    .formatted(HistoryText.inWords(first)))));
    return notes;
  }

  private static String remedy(Entry entry, String what) {
    return entry.before() == null
        ? ""
        : " To undo %s, revert to %d.".formatted(what, entry.before());
  }
}
