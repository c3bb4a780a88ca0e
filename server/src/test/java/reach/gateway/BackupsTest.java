package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.archive.Location;
import reach.backup.JobStatus;
import reach.backup.Order;
import reach.base.Reason;
import reach.io.s3.S3Access;
import reach.manifest.BackupPlaces;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

class BackupsTest extends WithGateway {
  private static final String TO_FOLDER = "{\"id\": \"1\", \"place\": \"/backups\"}";

  private void apply(Command command) {
    server.machine.apply(Versioned.write(new Envelope(0, command)));
  }

  @Test
  void anOrderIsUnderWayThenDoneOrRefusedForGood() {
    assertThat(json(server.post("/v1/backups", TO_FOLDER), 202).has("progress")).isTrue();
    String result = "{\"snapshot\":9,\"backup_snapshot\":8,\"pairs\":7}";
    server.backups = _ -> new JobStatus("", result.getBytes(UTF_8), null);
    assertThat(server.post("/v1/restores", TO_FOLDER).body()).isEqualTo(result);
    server.backups = _ -> new JobStatus("n1 is down", null, Reason.UNAVAILABLE);
    assertThat(problem(server.post("/v1/backups", TO_FOLDER), 409)).contains("n1 is down");
  }

  @Test
  void anOrderNeedsAnIdAndAUsablePlace() {
    List<Order> orders = new ArrayList<>();
    server.backups =
        order -> {
          orders.add(order);
          return new JobStatus("starting", null, null);
        };
    assertThat(problem(server.post("/v1/backups", "{\"place\": \"/a\"}"), 400)).contains("id");
    problem(server.post("/v1/backups", "{\"id\": \"1\", \"place\": \"a\"}"), 400);
    problem(server.post("/v1/backups", "{\"id\": \"1\", \"place\": \"s3://a\"}"), 400);
    server.post(
        "/v1/restores",
        """
        {"id": "1", "place": "s3://a/b", "snapshot": 4, "series": 2,
         "s3": {"access_key_id": "key", "secret_access_key": "secret"}}""");
    var location = new Location("s3://a/b", new S3Access("", "us-east-1", "key", "secret", ""));
    assertThat(orders)
        .containsExactly(new Order(Order.Kind.RESTORE, "1", location, 4L, 2L, false, false, null));
    server.post("/v1/backups", "{\"id\": \"1\", \"place\": \"/a\", \"take_over\": true}");
    assertThat(orders.getLast()).returns(true, Order::insist).returns(false, Order::newPlace);
    server.post("/v1/backups", "{\"id\": \"1\", \"place\": \"/a\", \"new_place\": true}");
    assertThat(orders.getLast()).returns(false, Order::insist).returns(true, Order::newPlace);
  }

  @Test
  void anOrderNamesASenderThatMayEndAndForgettingAPlaceIsInTheHistory() {
    server.found(FormatLevel.FOURTH);
    List<Order> orders = new ArrayList<>();
    server.backups =
        order -> {
          orders.add(order);
          return new JobStatus("starting", null, null);
        };
    json(sendAs("nightly", "backup", TO_FOLDER), 202);
    json(sendAs("ann", "operator", TO_FOLDER), 202);
    assertThat(orders).extracting("sender.name").containsExactly("nightly", null);

    var saved = new BackupPlaces.Saved(0, 0, List.of());
    apply(
        new Command.NoteBackupPlace(
            new BackupPlaces.Place("/backups", "", "", 7, 1, 0, "c", saved, List.of())));
    json(sendAs("olga", "operator", TO_FOLDER.replace("}", ", \"forget\": true}")), 200);
    assertThat(json(server.get("/v1/history"), 200).at("/entries/0").toString())
        .contains("olga", "forgot the backups' place /backups");
  }

  private HttpResponse<String> sendAs(String name, String role, String order) {
    String wanted = "{\"name\": \"%s\", \"role\": \"%s\"}".formatted(name, role);
    String token = json(server.post("/v1/tokens", wanted), 201).get("token").asString();
    return server.send(
        server
            .anonymous("/v1/backups")
            .header("Authorization", "Bearer " + token)
            .POST(BodyPublishers.ofString(order)));
  }

  @Test
  void aGatewayThatHasNotHeardOfARestoreStillAnswersNothingFromIt() {
    apply(new Command.BeginRestore(0, "a backup", 815, 1, SketchSpec.DEFAULT));
    assertThat(problem(server.get("/v1/snapshot"), 503)).contains("being restored from a backup");
    problem(server.post("/v1/plans", "{\"k\": 1}"), 503);
    problem(server.post("/v1/sketch-specs", "{\"seed\": 1}"), 503);
    problem(server.post("/v1/backups", TO_FOLDER), 503);
    assertThat(server.asked).isEmpty();
    json(server.get("/v1/tokens"), 200);
    json(server.get("/v1/voters"), 200);
    assertThat(server.post("/v1/upgrade?timeout_ms=100", "{}").body())
        .doesNotContain("being restored");
    json(server.post("/v1/restores", TO_FOLDER), 202);

    apply(new Command.FinishRestore(1L << 40));
    assertThat(json(server.get("/v1/snapshot"), 200).get("snapshot").asLong()).isEqualTo(1L << 40);
  }
}
