package reach.gateway.removal;

import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
import reach.api.ExpiryRule;
import reach.api.When;
import reach.base.Deadline;
import reach.expiry.DatedParts;
import reach.gateway.change.BatchOptions;
import reach.gateway.change.ChangeSize;
import reach.gateway.change.ChosenSegments;
import reach.gateway.change.Idempotency;
import reach.gateway.change.ListingChange;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.JsonBody.Text;
import reach.gateway.http.JsonBody.Whole;
import reach.gateway.http.Reply;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.Kind;
import reach.manifest.client.DiskRoom;
import reach.plan.SizeQuery;
import reach.sketch.Sharding;

/// Serves `/v1/expiry`: the rules by which pairs expire, and the date that they go by.
public record ExpiryRoutes(Backend backend, Sharding sharding, DiskRoom room) {
  public static final Fields RULE =
      new Fields(Map.of("prefix", new Text(), "days", new Whole(0, ExpiryRule.MAX_DAYS)));

  public static final Fields DATE = new Fields(Map.of("date", new Text()));

  record Listing(List<ExpiryRule> rules) {}

  public Reply list(Exchange exchange) {
    return Reply.ok(new Listing(exchange.solve(When.NOW, backend.dating().expiry()::read).rules()));
  }

  public Reply set(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    JsonBody body = idempotency.readJson(RULE);
    body.require("prefix");
    body.require("days");
    var rule = new ExpiryRule(body.prefix("prefix"), (int) body.whole("days", 0));
    ChosenSegments.reserve(List.of(rule.prefix()), backend, exchange);
    Deadline deadline = exchange.deadline();
    Supplier<Saved> attempt =
        () ->
            ListingChange.save(
                () -> setting(rule, idempotency, deadline), backend, idempotency, deadline);
    return Idempotency.reply(
        idempotency.settled(() -> backend.dating().expiry().onCurrentTerms(attempt, deadline)));
  }

  /// A late or repeated copy can confirm only the same date, so it takes no key or fence.
  public Reply confirmDate(Exchange exchange) throws IOException {
    JsonBody body = exchange.readJson(DATE);
    body.require("date");
    LocalDate date = BatchOptions.date(body.text("date"), "date must be such as 2027-01-05");
    backend.dating().expiry().confirm(date, exchange.caller().unkeyed(), exchange.deadline());
    return Reply.ok(Map.of("date", date.toString()));
  }

  /// A rule changes the days of pairs or removes them, so its order among adds matters.
  private ListingChange setting(ExpiryRule rule, Idempotency idempotency, Deadline deadline) {
    DatedParts dated = backend.dating().rule(rule, segments -> fit(segments, deadline), deadline);
    ChangeRequest request =
        idempotency.request(new ChangeRequest.SetRule(rule), Kind.SETS, Kind.REMOVES);
    return new ListingChange(dated.parts(), request.on(dated.terms()));
  }

  private boolean fit(RoaringBitmap segments, Deadline deadline) {
    SizeQuery.Total total = backend.queries().total(segments, deadline);
    var size =
        new ChangeSize(
            total.present().getLongCardinality(), total.pairs(), backend.largestGroups());
    boolean fits = size.fits() && room.has(size.segments(), size.pairs());
    if (fits) {
      room.take(size.segments(), size.pairs());
    }
    return fits;
  }
}
