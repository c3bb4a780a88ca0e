package reach.log;

import static reach.base.Checks.require;

import reach.cluster.GroupSet;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.manifest.Layout;
import reach.sketch.Sharding;

/// Divides a set's groups, by their indexes, into runs of `width`: about one for each log node that
/// the cluster had when the set was made. A band has one home log node, which fetches the band's
/// share of a block once for all its replicas.
record Bands(int groups, int width) {
  /// Those of the founding set, by which blocks are stored.
  static Bands of(NodeConfig config) {
    int logs = (int) config.founders().stream().filter(member -> member.has(Role.LOG)).count();
    return over(config.sharding().groups(), logs);
  }

  private static Bands over(int groups, int logs) {
    return new Bands(groups, Math.ceilDiv(groups, Math.max(1, logs)));
  }

  /// Those of a group's set, if these are the founding set's.
  Bands forSetOf(int group, Layout layout) {
    if (GroupSet.serialOf(group) == 0) {
      require(group >= 0 && group < groups, "no such group");
      return this;
    }
    GroupSet set = layout.sets().of(group);
    return over(set.size(), set.logNodes());
  }

  int count() {
    return Math.ceilDiv(groups, width);
  }

  int bandOf(int group) {
    return Sharding.indexOf(group) / width;
  }

  /// A group's place among its band's.
  int placeOf(int group) {
    return Sharding.indexOf(group) % width;
  }

  int first(int band) {
    return band * width;
  }

  int end(int band) {
    return Math.min(groups, first(band + 1));
  }
}
