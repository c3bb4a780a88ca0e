package reach.catalog.recovery.history;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import reach.catalog.recovery.CommitMarks.Summary;
import reach.catalog.recovery.Witness;
import reach.cluster.Member;
import reach.manifest.View;

/// Gives the model of recovery the real rules for whom a voter asks, and whose word counts.
public final class MarkReplies {
  /// @param view the newest that the node knows
  /// @param vouches whether it does so for that view
  public record Answer(Witness witness, View view, boolean vouches) {}

  private MarkReplies() {}

  /// Nothing is awaited, so that only the rules themselves can hold the voters back.
  ///
  /// @param answers of the nodes that are not silent, the reader among them
  /// @param forAnyView whether a node's word counts whichever view it is for, which is a flaw
  public static Summary read(
      String reader, Map<String, Answer> answers, List<Member> founders, boolean forAnyView) {
    var replies = new LinkedHashMap<String, CommitMarkQuery.Reply>();
    Membership known = Membership.of(answers.get(reader).view());
    Membership asked;
    do {
      asked = known;
      for (Member node : asked.all(founders)) {
        Answer answer = answers.get(node.name());
        if (answer != null) {
          replies.put(node.name(), reply(answer));
          known = known.union(Membership.of(answer.view()));
        }
      }
    } while (!asked.equals(known));
    String history = answers.get(reader).witness().history();
    return new Summary(
        forAnyView
            ? replies.values().stream().map(CommitMarkQuery.Reply::witness).toList()
            : CommitMarkQuery.witnesses(replies.values(), history, known, founders),
        0,
        List.of(),
        known.active(founders).stream()
            .map(Member::name)
            .filter(node -> !replies.containsKey(node))
            .toList());
  }

  private static CommitMarkQuery.Reply reply(Answer answer) {
    Membership members = Membership.of(answer.view());
    return answer.vouches()
        ? new CommitMarkQuery.Reply(answer.witness().vouching(), 0, false, members, members)
        : new CommitMarkQuery.Reply(answer.witness(), 0, false, members, null);
  }
}
