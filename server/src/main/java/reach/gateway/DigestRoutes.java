package reach.gateway;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Map;
import java.util.stream.Stream;
import reach.api.DigestCase;
import reach.api.DigestSettings;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.JsonBody.Fields;
import reach.gateway.JsonBody.Flag;
import reach.gateway.JsonBody.Text;
import reach.gateway.JsonBody.Whole;
import reach.log.Saved;
import reach.manifest.Command;
import reach.manifest.DigestUse;
import reach.manifest.Outcome;
import reach.wire.FormatLevel;

/// Serves `/v1/digests`: the cluster's lengths of digest, and the case of each.
record DigestRoutes(Backend backend) {
  static final Fields SETTING =
      new Fields(
          Map.of(
              "length", new Whole(0, Integer.MAX_VALUE), "case", new Text(), "force", new Flag()));

  Reply show(Exchange exchange) {
    DigestSettings settings = exchange.solve(When.NOW, backend.manifest()::digests);
    return Reply.ok(new DigestSettings(settings.lengths(), settings.otherLengths()));
  }

  Reply set(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    JsonBody body = idempotency.readJson(SETTING);
    String label = body.text("case");
    DigestCase chosen =
        Stream.of(DigestCase.LOWER, DigestCase.UPPER, DigestCase.AS_WRITTEN)
            .filter(candidate -> candidate.label().equals(label))
            .findAny()
            .orElseThrow(
                () -> new Refusal(Reason.MALFORMED, "case must be lower, upper or as_written"));
    var setting = new DigestSettings.Length((int) body.whole("length", 0), chosen);
    Saved saved =
        idempotency.settled(
            () -> {
              requireErasuresCanFollow(setting, exchange.deadline());
              idempotency
                  .administration()
                  .setDigestCase(setting, body.flag("force"), exchange.deadline());
              return new Saved(0, false);
            });
    return Idempotency.reply(saved, setting);
  }

  /// The older formats cannot say that the settings are [DigestSettings#refolded].
  private void requireErasuresCanFollow(DigestSettings.Length setting, Deadline deadline) {
    if (FormatLevel.current() >= FormatLevel.SECOND) {
      return;
    }
    Outcome read = backend.manifest().submit(new Command.ReadDigests(), deadline);
    DigestCase current = requireNonNull(read.digests()).caseOf(setting.length());
    // That read may have told of a rise.
    if (FormatLevel.current() < FormatLevel.SECOND
        && DigestUse.foldsAnew(current, setting.letterCase())
        && read.number() == 0) {
      throw new Refusal(
          Reason.CONFLICT,
          "households that were erased in another case could come back; finish the upgrade with `reach upgrade`, and then set the case");
    }
  }
}
