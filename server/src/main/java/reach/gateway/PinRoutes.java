package reach.gateway;

import java.io.IOException;
import java.util.Map;
import reach.api.PinPeriod;
import reach.cluster.NodeConfig;
import reach.gateway.JsonBody.Fields;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Outcome;

/// Serves `/v1/pin-period`.
record PinRoutes(Backend backend, NodeConfig config) {
  static final Fields PERIOD =
      new Fields(
          Map.of("pin_seconds", new JsonBody.Whole(PinPeriod.MIN_SECONDS, PinPeriod.MAX_SECONDS)));

  Reply show(Exchange exchange) {
    Outcome read = backend.manifest().submit(new Command.ReadPinPeriod(), exchange.deadline());
    int seconds = read.number() == 0 ? config.pinSeconds() : (int) read.number();
    return Reply.ok(new PinPeriod(seconds, read.progress().horizon()));
  }

  Reply set(Exchange exchange) throws IOException {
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
