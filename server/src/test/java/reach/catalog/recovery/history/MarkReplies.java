package reach.catalog.recovery.history;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reach.catalog.recovery.CommitMarks.Summary;
import reach.catalog.recovery.Witness;
import reach.cluster.Member;
import reach.manifest.Layout;

/// Gives the model of recovery the real rules for whom a voter asks, and whose word counts.
public final class MarkReplies {
  /// What a node that answers knows.
  public static final class Answer {
    private final Layout known;
    private final CommitMarkQuery.Reply reply;

    /// @param known the newest that it has read, or else has on its disk
    /// @param restarted whether it has yet to read the catalog
    /// @param noticed the newest that it has had notice of
    public Answer(Witness witness, Layout known, boolean restarted, @Nullable Layout noticed) {
      this.known = known;
      var vouching = new Vouching();
      if (noticed != null) {
        vouching.take(Vouching.Notice.of(noticed, witness.seen()));
      }
      Membership among = vouching.among(Optional.of(known).filter(_ -> !restarted)).orElse(null);
      reply =
          CommitMarkQuery.Reply.of(
              among == null ? witness : witness.vouching(),
              0,
              false,
              Membership.of(known.view()),
              among);
    }

    public Layout known() {
      return known;
    }

    public Witness witness() {
      return reply.witness();
    }

    /// Whether it vouches for a view before this version.
    public boolean vouchesBefore(long version) {
      return reply.vouchesAmong() != null && reply.vouchesAmong().version() < version;
    }
  }

  private MarkReplies() {}

  /// Nothing is awaited, so that only the rules themselves can hold the voters back.
  ///
  /// @param answers of the nodes that are not silent, the reader among them
  /// @param forAnyView whether a node's word counts whichever view it is for, which is a flaw
  public static Summary read(
      String reader, Map<String, Answer> answers, List<Member> founders, boolean forAnyView) {
    var replies = new LinkedHashMap<String, CommitMarkQuery.Reply>();
    Membership known = answers.get(reader).reply.membership();
    Membership asked;
    do {
      asked = known;
      for (Member node : asked.all(founders)) {
        Answer answer = answers.get(node.name());
        if (answer != null) {
          replies.put(node.name(), answer.reply);
          known = known.union(answer.reply.membership());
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
}
