package reach.gateway.admin;

import java.io.IOException;
import java.util.Map;
import reach.api.PinPeriod;
import reach.cluster.NodeConfig;
import reach.gateway.change.Idempotency;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.Reply;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Outcome;

/// Serves `/v1/pin-period`.
public record PinRoutes(Backend backend, NodeConfig config) {
  public static final Fields PERIOD =
      new Fields(
          Map.of("pin_seconds", new JsonBody.Whole(PinPeriod.MIN_SECONDS, PinPeriod.MAX_SECONDS)));

  public Reply show(Exchange exchange) {
    Outcome read = backend.manifest().submit(new Command.ReadPinPeriod(), exchange.deadline());
    int seconds = read.number() == 0 ? config.pinSeconds() : (int) read.number();
    return Reply.ok(new PinPeriod(seconds, read.progress().horizon()));
  }

  public Reply set(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    JsonBody body = idempotency.readJson(PERIOD);
    body.require("pin_seconds");
    var period = new ChangeRequest.SetPinPeriod((int) body.whole("pin_seconds", 0));
    return Idempotency.reply(
        idempotency.append(
            BlockParts.sharing(config.sharding().groups()),
            idempotency.request(period, ChangeRequest.Kind.SETS),
            exchange.deadline()));
  }
}
