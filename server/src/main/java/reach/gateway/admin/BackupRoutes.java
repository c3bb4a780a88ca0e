package reach.gateway.admin;

import static reach.base.Checks.require;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reach.archive.Location;
import reach.backup.JobStatus;
import reach.backup.Order;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Backend;
import reach.gateway.http.Caller;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.JsonBody.Text;
import reach.gateway.http.Reply;
import reach.io.s3.S3Access;
import reach.manifest.BackupPlaces;
import reach.manifest.Command;
import reach.manifest.PlaceUser;
import reach.manifest.client.ManifestClient;
import reach.wire.FormatLevel;

/// Backs up and restores. Both take long, so the client repeats its request while the answer is
/// 202.
public record BackupRoutes(Backend.Backups backups, ManifestClient manifest) {

  private static final Text TEXT = new Text();
  private static final Fields S3 =
      new Fields(
          Map.of(
              "endpoint", TEXT,
              "region", TEXT,
              "access_key_id", TEXT,
              "secret_access_key", TEXT,
              "session_token", TEXT));

  private static final String TAKE_OVER = "take_over";
  private static final String NEW_PLACE = "new_place";
  private static final String FORGET = "forget";
  private static final String SKIP_ERASURES = "skip_unreadable_erasures";

  public static final Fields BACKUP =
      new Fields(
          Map.of(
              "id",
              TEXT,
              "place",
              TEXT,
              "s3",
              S3,
              TAKE_OVER,
              new JsonBody.Flag(),
              FORGET,
              new JsonBody.Flag(),
              NEW_PLACE,
              new JsonBody.Flag()));
  public static final Fields RESTORE =
      new Fields(
          Map.of(
              "id",
              TEXT,
              "place",
              TEXT,
              "s3",
              S3,
              SKIP_ERASURES,
              new JsonBody.Flag(),
              "series",
              new JsonBody.Whole(1, Long.MAX_VALUE),
              "snapshot",
              new JsonBody.Whole(0, Long.MAX_VALUE)));

  public Reply backUp(Exchange exchange) throws IOException {
    return poll(exchange, Order.Kind.BACKUP, BACKUP);
  }

  public Reply restore(Exchange exchange) throws IOException {
    return poll(exchange, Order.Kind.RESTORE, RESTORE);
  }

  private Reply poll(Exchange exchange, Order.Kind kind, Fields shape) throws IOException {
    JsonBody body = exchange.readJson(shape);
    require(
        !body.text("id").isEmpty(), "id is required: a new one each time, such as a random UUID");
    body.require("place");
    // Either gives up backups that have been made.
    if (!exchange.caller().isOperator() && (body.flag(FORGET) || body.flag(TAKE_OVER))) {
      throw new Refusal(Reason.FORBIDDEN, "only an operator may forget a place, or take one over");
    }
    if (kind == Order.Kind.BACKUP && body.flag(FORGET)) {
      return forget(Location.canonical(body.text("place")), exchange);
    }
    var location = new Location(body.text("place"), access(body));
    boolean insist = body.flag(kind == Order.Kind.BACKUP ? TAKE_OVER : SKIP_ERASURES);
    var order =
        new Order(
            kind,
            body.text("id"),
            location,
            body.whole("snapshot"),
            body.whole("series"),
            insist,
            body.flag(NEW_PLACE),
            kind == Order.Kind.BACKUP ? senderOf(exchange) : null);
    if (exchange.senderHasGone()) {
      throw new Refusal(Reason.UNAVAILABLE, "the client closed its connection");
    }
    JobStatus status = backups.poll(order, exchange.deadline());
    if (status.refused() != null) {
      // The work has ended, so a 503 would have the client repeat this request in vain.
      throw new Refusal(Reason.CONFLICT, status.detail());
    }
    return status.result() == null
        ? Reply.json(202, Map.of("progress", status.detail()))
        : Reply.of(200, Reply.JSON, status.result());
  }

  /// Null for an operator whose token lasts, and for all below format level 10.
  private @Nullable PlaceUser senderOf(Exchange exchange) {
    Caller caller = exchange.caller();
    boolean lasts = caller.isOperator() && caller.endMillis() == Long.MAX_VALUE;
    return lasts || manifest.layout().view().level() < FormatLevel.FOURTH
        ? null
        : new PlaceUser(exchange.tokenName(), caller.bearer(), caller.subject());
  }

  /// Has no more erasures written to a place, and names the places that are left.
  private Reply forget(String place, Exchange exchange) {
    Deadline deadline = exchange.deadline();
    for (BackupPlaces.Place known : manifest.backupPlaces(deadline).places()) {
      if (known.name().equals(place)) {
        var _ =
            manifest.submitFor(
                exchange.caller().unkeyed(), new Command.ForgetBackupPlace(known.run()), deadline);
      }
    }
    List<BackupPlaces.Place> left = manifest.backupPlaces(deadline).places();
    return Reply.ok(Map.of("places", left.stream().map(BackupPlaces.Place::name).toList()));
  }

  private static @Nullable S3Access access(JsonBody body) {
    if (!body.has("s3")) {
      return null;
    }
    return new S3Access(
        body.text("s3.endpoint"),
        body.has("s3.region") ? body.text("s3.region") : S3Access.DEFAULT_REGION,
        body.text("s3.access_key_id"),
        body.text("s3.secret_access_key"),
        body.text("s3.session_token"));
  }
}
