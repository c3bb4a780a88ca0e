package reach.catalog.recovery.history;

import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.catalog.voter.Voter;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.cluster.VoterSet;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.Layout;
import reach.manifest.client.ManifestClient;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// On the catalog's leader, carries out the change of voters that the manifest holds. Any leader
/// goes on where the last one stopped. For each step of one voter:
///
/// 1. Most voters from before the step and from after it, and a quorum of log nodes, store the
///    [VoterSet]. So no voter that restarts can miss it; see
///    [reach.catalog.recovery.RecoveryProtocol]. Any [notice][reach.manifest.View#toNotify] ends.
/// 2. Raft takes the step.
/// 3. [Command.StepVoters] records that.
public final class VoterChanger implements Loop.Step {
  private static final Logger LOG = LoggerFactory.getLogger(VoterChanger.class);

  private final Host host;
  private final Voter voter;
  private final ManifestMachine machine;
  private final VoterNews news;
  private final ManifestClient manifest;
  private long toldVersion;

  /// A node whose disk is emptied knows only the founders, so the news is repeated for good.
  private Deadline nextTelling;

  public VoterChanger(
      Host host,
      Voter voter,
      ManifestMachine machine,
      IncarnationTracker tracker,
      ManifestClient manifest) {
    this.host = host;
    this.voter = voter;
    this.machine = machine;
    this.manifest = manifest;
    news = tracker.voterNews();
    nextTelling = host.scheduler().after(Duration.ZERO);
  }

  @Override
  public Duration run() throws IOException {
    VoterSet heard = manifest.layout().voters();
    if (heard.version() > 0 && !heard.includes(host.name())) {
      voter.discardFiles(heard);
    }
    Layout layout = machine.layout();
    VoterSet set = layout.voters();
    boolean due =
        set.changing().isPresent() || set.version() != toldVersion || nextTelling.passed();
    if (set.version() == 0 || !due || !voter.isLeader() || !voter.ready()) {
      return Timing.UPKEEP_PERIOD;
    }
    if (!set.equals(news.stored()) && isMarked()) {
      news.learn(set);
    }
    Set<String> stored = news.tell(layout.members(), set);
    toldVersion = host.voters().get().version();
    nextTelling = host.scheduler().after(Timing.IDLE_PERIOD);
    boolean enough =
        set.mostAreAmong(stored)
            && layout.hasQuorum(Role.LOG, stored::contains)
            && layout.view().toNotify().isEmpty();
    if (set.changing().isPresent()
        && voter.takeStep(set, () -> machine.layout().voters().equals(set), enough)
        && record(set)) {
      LOG.info("The voters are now {}", set.target().stream().map(Member::name).toList());
      return Duration.ZERO;
    }
    return Timing.UPKEEP_PERIOD;
  }

  /// No node hears of a set until its commit is marked. Otherwise voters on old disks could go on
  /// without a set that the nodes go by.
  private boolean isMarked() {
    Deadline deadline = host.scheduler().after(Timing.BRIEF_TIMEOUT);
    try {
      manifest.head(deadline);
      manifest.markCommits(deadline);
      return true;
    } catch (Refusal _) {
      return false;
    }
  }

  private boolean record(VoterSet set) {
    byte[] entry =
        Versioned.write(new Envelope(Long.MAX_VALUE, new Command.StepVoters(set.version())));
    return voter.offer(entry, host.scheduler().after(Timing.ATTEMPT_TIMEOUT));
  }
}
