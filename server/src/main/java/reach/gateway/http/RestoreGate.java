package reach.gateway.http;

import java.io.IOException;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Restore;
import reach.manifest.client.ManifestClient;

/// Refuses requests while the cluster is being restored, so that no answer comes from a part of a
/// backup. It reads the catalog only while it believes a restore to be under way.
record RestoreGate(ManifestClient manifest) {
  /// What an operator needs meanwhile. None of it shows or changes pairs.
  private static final Pattern EXEMPT =
      Pattern.compile(
          "/metrics|/v1/(status|fence|init|tokens|sign-on|nodes|voters|upgrade|restores)(/.*)?");

  Router.Action guard(String path, Router.Action action) {
    return EXEMPT.matcher(path).matches() ? action : exchange -> answer(exchange, action);
  }

  private Reply answer(Exchange exchange, Router.Action action) throws IOException {
    Restore before = lastHeard();
    if (before != null && !before.whole()) {
      var _ = manifest.head(exchange.statedDeadline());
      before = lastHeard();
      Restore.requireWhole(before);
    }
    Reply reply = action.answer(exchange);
    // Whatever told this node of the answer's snapshot has told it of any restore before that.
    Restore after = lastHeard();
    if (!Objects.equals(before, after)) {
      Restore.requireWhole(after);
      throw new Refusal(Reason.UNAVAILABLE, "this gateway has only now heard of a restore");
    }
    return reply;
  }

  private @Nullable Restore lastHeard() {
    return manifest.layout().view().restore();
  }
}
