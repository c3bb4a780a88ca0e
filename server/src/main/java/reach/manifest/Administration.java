package reach.manifest;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.ManifestReader.ActiveSpec;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;

/// What an operator asks of the catalog: rollouts, tokens, drains and the cluster's status.
public record Administration(ManifestClient manifest) {
  private static final Logger LOG = LoggerFactory.getLogger(Administration.class);

  /// Makes a changed spec govern every later snapshot, unless it equals the one in force. If
  /// another rollout commits first, the change is made again to that one's spec, so neither undoes
  /// the other.
  public ActiveSpec changeSpec(UnaryOperator<SketchSpec> change, Deadline deadline) {
    return manifest.retrying(
        deadline,
        Reason.STALE,
        () -> {
          ActiveSpec current = manifest.head(deadline).specs().getLast();
          SketchSpec spec = change.apply(current.spec());
          if (current.spec().equals(spec)) {
            return current;
          }
          int number = current.number() + 1;
          return new ActiveSpec(
              number,
              submitAndMark(new Command.ActivateSpec(number, spec), deadline).number(),
              spec);
        });
  }

  public List<Token> tokens(Deadline deadline) {
    manifest.head(deadline);
    return manifest.layout().view().tokens();
  }

  /// Returns the new token's secret, which cannot be had again.
  ///
  /// @param checkIssuer refuses if the caller's own token is revoked. It runs after the view is
  ///   read, and a revocation changes the view, so no token is made after its maker's revocation.
  public String createToken(String name, Token.Role role, Runnable checkIssuer, Deadline deadline) {
    var random = ByteBuffer.allocate(32);
    while (random.hasRemaining()) {
      random.putLong(manifest.scheduler().randomLong());
    }
    String secret = Base64.getUrlEncoder().withoutPadding().encodeToString(random.array());
    var token = new Token(name, role, Token.digest(secret));
    manifest.retrying(
        deadline,
        Reason.STALE,
        () -> {
          long decidedOn = manifest.layout().view().version();
          checkIssuer.run();
          return submitAndMark(new Command.AddToken(decidedOn, token), deadline);
        });
    LOG.info("Made the {} token {}", role.label(), name);
    return secret;
  }

  public void revokeToken(String name, Deadline deadline) {
    Token token =
        tokens(deadline).stream()
            .filter(candidate -> candidate.name().equals(name))
            .findAny()
            .orElseThrow(() -> new Refusal(Reason.NOT_FOUND, "there is no token named " + name));
    submitAndMark(new Command.RevokeToken(token), deadline);
    LOG.info("Revoked the token {}", name);
    // A status takes a round of heartbeats. So every node in reach knows that its tokens are old,
    // even if the voters stop before it can fetch the new ones.
    try {
      askStatus(deadline.atMost(Timing.BRIEF_TIMEOUT));
    } catch (Refusal refusal) {
      LOG.info("not every node has been told of a revocation yet: {}", refusal.detail());
    }
  }

  /// Starts moving all data off a node. [#status] tells when it is drained.
  public void drain(String node, Deadline deadline) {
    manifest.retrying(
        deadline,
        Reason.STALE,
        () -> {
          manifest.head(deadline);
          Layout known = manifest.layout();
          if (!ViewChanges.drain(known, node).equals(known.view())) {
            ViewChanges.requireLiveSuccessors(known, node, down(deadline));
          }
          return submitAndMark(
              new Command.SetDraining(known.view().version(), node, true), deadline);
        });
  }

  /// Lets a drained node hold data again.
  public void undrain(String node, Deadline deadline) {
    manifest.retrying(
        deadline,
        Reason.STALE,
        () ->
            submitAndMark(
                new Command.SetDraining(manifest.layout().view().version(), node, false),
                deadline));
  }

  private Set<String> down(Deadline deadline) {
    return status(deadline).nodes().stream()
        .filter(node -> !node.alive())
        .map(ClusterStatus.Node::name)
        .collect(Collectors.toSet());
  }

  /// The leader's view of the cluster. Without a leader it refuses, and names the silent voters.
  public ClusterStatus status(Deadline deadline) {
    if (!manifest.catalogAnswers(deadline)) {
      List<String> silent = List.copyOf(manifest.pingVoters(deadline).keySet());
      if (silent.size() > manifest.voterCount() / 2 || !manifest.hearsLeader()) {
        throw new Refusal(Reason.UNAVAILABLE, describeOutage(silent));
      }
    }
    return manifest.retrying(deadline, Reason.UNAVAILABLE, () -> askStatus(deadline));
  }

  private ClusterStatus askStatus(Deadline deadline) {
    return Versioned.read(
        manifest.askLeader(ClusterStatus.METHOD, new byte[0], deadline), ClusterStatus.class);
  }

  private String describeOutage(List<String> silent) {
    return silent.isEmpty()
        ? "the catalog has no leader, though every voter runs. Their logs say what they wait for."
        : "the catalog has no leader: of its %d voters, %s %s not answer. Start them."
            .formatted(
                manifest.voterCount(),
                String.join(", ", silent),
                silent.size() == 1 ? "does" : "do");
  }

  /// Commits a change, and marks it if it can. An operator must be able to act on a cluster that is
  /// short of log nodes.
  private Outcome submitAndMark(Command command, Deadline deadline) {
    Outcome outcome = manifest.submit(command, deadline);
    try {
      manifest.writeMark(deadline);
    } catch (Refusal refusal) {
      LOG.warn("too few log nodes have marked a change: {}", refusal.detail());
    }
    return outcome;
  }
}
