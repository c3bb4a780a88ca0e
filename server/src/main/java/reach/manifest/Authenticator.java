package reach.manifest;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.rpc.Refusals;
import reach.runtime.Coalescer;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Finds the token that has a secret, among those of the catalog.
public record Authenticator(ManifestClient manifest) {
  /// Answered by every node with the newest version of the layout that it knows of.
  private static final String VIEW_VERSION = "manifest.view-version";

  /// Answered by every node with whether most voters refuse its connections now.
  private static final String VOTERS_STOPPED = "manifest.voters-stopped";

  /// For a step of keeping the trust. A machine that refuses a connection does so at once.
  private static final Duration GLANCE = Duration.ofMillis(250);

  /// Keeps a node's [TokenTrust], and tells others of changes that they missed. Call it once.
  public Loop watch(Loop loop) {
    manifest
        .transport()
        .serve(VIEW_VERSION, (_, _) -> Versioned.write(manifest.newestViewVersion()));
    Coalescer.Read<Boolean> stopped =
        Coalescer.sharing(
            manifest.scheduler(),
            "the voters",
            () -> mostHaveStopped(manifest.pingVoters(manifest.scheduler().after(GLANCE))));
    manifest.transport().serve(VOTERS_STOPPED, (_, until) -> Versioned.write(stopped.get(until)));
    loop.start(this::keepTrust);
    return loop;
  }

  private Duration keepTrust() {
    if (manifest.layout().view().tokens().isEmpty()) {
      return Timing.UPKEEP_PERIOD;
    }
    Deadline deadline = manifest.scheduler().after(Timing.QUICK_TIMEOUT);
    if (!manifest.tokenTrust().holds()) {
      if (manifest.hearsLeader()) {
        var _ = manifest.catalogAnswers(deadline);
      }
    } else if (!manifest.tokenTrust().isFresh()) {
      if (!votersHaveStopped(deadline)) {
        // A round of heartbeats can outlast the trust. The read goes on if it takes longer.
        var _ = manifest.catalogAnswers(manifest.scheduler().after(GLANCE));
        return Timing.UPKEEP_PERIOD.minus(GLANCE);
      }
      manifest.tokenTrust().sawVotersStopped();
    }
    return Timing.UPKEEP_PERIOD;
  }

  /// A deputy finds out for its nodes, or every slow round and every election would have all nodes
  /// connect to the voters. Deputies that are only slow are no reason to do that either.
  private boolean votersHaveStopped(Deadline deadline) {
    try {
      return Versioned.read(manifest.askDeputy(VOTERS_STOPPED, deadline), Boolean.class);
    } catch (Refusal _) {
      return !deadline.passed() && mostHaveStopped(manifest.pingVoters(deadline));
    }
  }

  /// The token with this secret. A new token works at once, and a revoked one for a second more.
  public Optional<Token> authenticate(String secret, Deadline deadline) {
    if (manifest.tokensAreOld() || lastKnownToken(secret).isEmpty()) {
      manifest.head(deadline);
    }
    return lastKnownToken(secret);
  }

  /// As [#authenticate], for reading metrics and status, which matter most when the catalog is
  /// down.
  ///
  /// The tokens that this node last heard of are accepted while most voters are known to have
  /// stopped, since nothing can be revoked then, unless it may have missed a revocation before.
  /// Voters that are slow or out of reach may be revoking.
  public Optional<Token> authenticateMonitor(String secret, Deadline deadline) {
    Optional<Token> known = lastKnownToken(secret);
    if (known.isPresent()
        && manifest.tokensAreOld()
        && !(manifest.hearsLeader() && manifest.catalogAnswers(deadline))) {
      Map<String, Refusal> silent = manifest.pingVoters(deadline);
      if (mostHaveStopped(silent)
          && manifest.tokenTrust().holds()
          && !manifest.layoutIsOld()
          && !anotherKnowsMore(silent.keySet(), deadline)) {
        return lastKnownToken(secret);
      }
    }
    return authenticate(secret, deadline);
  }

  private boolean mostHaveStopped(Map<String, Refusal> silent) {
    return silent.values().stream().filter(Refusals::provesStopped).count()
        > manifest.voterCount() / 2;
  }

  /// The voters that still run may know of a revocation that was never confirmed.
  private boolean anotherKnowsMore(Set<String> silent, Deadline deadline) {
    Deadline quick = deadline.atMost(Timing.QUICK_TIMEOUT);
    var replies =
        manifest.voters().stream()
            .filter(voter -> !silent.contains(voter.name()))
            .map(voter -> manifest.transport().call(voter.rpc(), VIEW_VERSION, new byte[0], quick))
            .toList();
    long newest = 0;
    for (var reply : replies) {
      try {
        byte[] version = manifest.scheduler().get(reply, quick, "a voter");
        newest = Math.max(newest, Versioned.read(version, Long.class));
      } catch (Refusal _) {
        // One that has only just started follows no catalog yet, and knows nothing.
      }
    }
    return newest > manifest.layout().view().version();
  }

  private Optional<Token> lastKnownToken(String secret) {
    String digest = Token.digest(secret);
    return manifest.layout().view().tokens().stream()
        .filter(t -> t.sha256().equals(digest))
        .findAny();
  }
}
