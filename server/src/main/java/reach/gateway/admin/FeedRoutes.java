package reach.gateway.admin;

import static java.util.Objects.requireNonNull;
import static reach.base.Checks.require;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.Limits;
import reach.gateway.http.Reply;
import reach.manifest.Command;
import reach.manifest.Outcome;

/// Serves `/v1/feeds`, where a connector leaves signs of what it has read. They change no answer,
/// and a repeated or late note only adds them again, so it takes no key or fence.
public record FeedRoutes(Backend backend) {
  public static final Fields NOTE = new Fields(Map.of("signs", new JsonBody.Filter()));

  private static final Pattern WORD = Pattern.compile("[\\w-]{1,32}");

  record Signs(List<String> signs) {}

  /// @param withheld whether a token that had some of the caller's prefixes, and more, left others
  /// @param restored whether the cluster came from a backup, which has pairs but no signs
  record Found(List<String> signs, boolean withheld, boolean restored) {}

  public Reply show(Exchange exchange) {
    var read = new Command.ReadFeed(feed(exchange), exchange.caller().scope().prefixes());
    Outcome found = backend.manifest().submit(read, exchange.deadline());
    boolean restored = backend.manifest().layout().view().restore() != null;
    return Reply.ok(new Found(requireNonNull(found.signs()), found.number() > 0, restored));
  }

  public Reply note(Exchange exchange) throws IOException {
    String feed = feed(exchange);
    List<String> signs = exchange.readJson(NOTE).ids("signs");
    require(!signs.isEmpty(), "signs must list at least one");
    signs.forEach(sign -> requireWord("a sign", sign));
    var note = new Command.NoteFeed(feed, exchange.caller().scope().prefixes(), signs);
    var _ = backend.manifest().submit(note, exchange.deadline());
    return Reply.ok(new Signs(signs));
  }

  private static String feed(Exchange exchange) {
    String name = exchange.context().pathParam("name");
    requireWord("a feed's name", name);
    return name;
  }

  private static void requireWord(String what, String word) {
    require(
        WORD.matcher(word).matches(),
        what + " has 1 to 32 letters, digits, dashes or underscores, got " + Limits.quoted(word));
  }
}
