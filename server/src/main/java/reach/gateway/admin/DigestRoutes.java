package reach.gateway.admin;

import static java.util.stream.Collectors.joining;
import static reach.base.Checks.require;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import reach.api.DigestCase;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.FormSetting;
import reach.api.When;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.change.Idempotency;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.JsonBody.Flag;
import reach.gateway.http.JsonBody.Text;
import reach.gateway.http.JsonBody.Whole;
import reach.gateway.http.Reply;
import reach.log.Saved;

/// Serves `/v1/digests`: the cluster's lengths of digest, and the case and form of each.
public record DigestRoutes(Backend backend) {
  public static final Fields SETTING =
      new Fields(
          Map.of(
              "length",
              new Whole(0, Integer.MAX_VALUE),
              "case",
              new Text(),
              "form",
              new Text(),
              "force",
              new Flag()));

  private static final List<DigestCase> CASES =
      List.of(DigestCase.LOWER, DigestCase.UPPER, DigestCase.AS_WRITTEN);

  private static final List<DigestForm> FORMS =
      Stream.of(DigestForm.values()).filter(form -> form != DigestForm.UNKNOWN).toList();

  public Reply show(Exchange exchange) {
    DigestSettings settings = exchange.solve(When.NOW, backend.manifest()::digests);
    return Reply.ok(settings.shown());
  }

  public Reply set(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    JsonBody body = idempotency.readJson(SETTING);
    require(body.has("case") != body.has("form"), "give either case or form");
    int length = (int) body.whole("length", 0);
    boolean force = body.flag("force");
    if (body.has("form")) {
      DigestForm form = chosen(body, "form", FORMS, DigestForm::label);
      return apply(
          idempotency,
          new FormSetting(length, form),
          () ->
              idempotency.administration().setDigestForm(length, form, force, exchange.deadline()));
    }
    var setting = new DigestSettings.Length(length, chosen(body, "case", CASES, DigestCase::label));
    return apply(
        idempotency,
        setting,
        () -> idempotency.administration().setDigestCase(setting, force, exchange.deadline()));
  }

  private static <T> T chosen(
      JsonBody body, String field, List<T> choices, Function<T, String> label) {
    return choices.stream()
        .filter(choice -> label.apply(choice).equals(body.text(field)))
        .findAny()
        .orElseThrow(
            () ->
                new Refusal(
                    Reason.MALFORMED,
                    "%s must be one of %s"
                        .formatted(field, choices.stream().map(label).collect(joining(", ")))));
  }

  private static Reply apply(Idempotency idempotency, Object answer, Runnable change) {
    Saved saved =
        idempotency.settled(
            () -> {
              change.run();
              return new Saved(0, false);
            });
    return Idempotency.reply(saved, answer);
  }
}
