package reach.sim;

import java.time.Duration;
import reach.manifest.ManifestReader;
import reach.manifest.client.Administration;
import reach.sketch.SketchSpec;

/// An operator's requests.
final class Operator {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private Operator() {}

  static void drain(Cluster cluster, SimNode node) {
    cluster.onGateway(
        gateway -> {
          new Administration(gateway.manifest)
              .drain(node.member.name(), gateway.process.after(TIMEOUT));
          return node;
        });
  }

  static void undrain(Cluster cluster, SimNode node) {
    cluster.onGateway(
        gateway -> {
          new Administration(gateway.manifest)
              .undrain(node.member.name(), gateway.process.after(TIMEOUT));
          return node;
        });
  }

  static void regroup(Cluster cluster, int groups) {
    cluster.onGateway(
        gateway -> {
          new Administration(gateway.manifest).regroup(groups, gateway.process.after(TIMEOUT));
          return groups;
        });
  }

  static void cancelRegrouping(Cluster cluster) {
    cluster.onGateway(
        gateway -> {
          new Administration(gateway.manifest).cancelRegrouping(gateway.process.after(TIMEOUT));
          return gateway;
        });
  }

  static ManifestReader.ActiveSpec rollOut(Cluster cluster, long seed) {
    var usual = SketchSpec.DEFAULT;
    var spec =
        new SketchSpec(
            seed,
            usual.coveredHouseholds(),
            usual.degreeCap(),
            usual.sketchPairs(),
            usual.solver());
    return cluster.onGateway(
        gateway ->
            new Administration(gateway.manifest)
                .changeSpec(_ -> spec, gateway.process.after(TIMEOUT)));
  }
}
