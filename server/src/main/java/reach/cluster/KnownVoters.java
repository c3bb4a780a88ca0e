package reach.cluster;

import java.util.List;

/// The [VoterSet] that one node goes by. It may be behind the catalog's. Safe to share between
/// threads.
public final class KnownVoters {
  private final String self;
  private volatile VoterSet set;

  public KnownVoters(NodeConfig config) {
    self = config.self().name();
    set = VoterSet.of(config.founders());
  }

  public VoterSet get() {
    return set;
  }

  public void set(VoterSet changed) {
    set = changed;
  }

  public List<Member> all() {
    return set.all();
  }

  public boolean includesSelf() {
    return set.includes(self);
  }
}
