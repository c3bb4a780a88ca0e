package reach.manifest.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.api.DigestCase;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.base.Deadline;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.IssuedSecrets;
import reach.cluster.Member;
import reach.cluster.Secrets;
import reach.cluster.VoterSet;
import reach.manifest.ChangeRequest;
import reach.manifest.ClusterStatus;
import reach.manifest.Command;
import reach.manifest.Layout;
import reach.manifest.ManifestReader.ActiveSpec;
import reach.manifest.Outcome;
import reach.manifest.SignOn;
import reach.manifest.Token;
import reach.manifest.View;
import reach.manifest.machine.ViewChanges;
import reach.manifest.machine.VoterChanges;
import reach.runtime.Timing;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// What an operator asks of the catalog: rollouts, tokens, drains and the cluster's status.
public record Administration(ManifestClient manifest, @Nullable Sender sender) {
  private static final Logger LOG = LoggerFactory.getLogger(Administration.class);

  /// Nothing in, and out why the node could not run a voter, or nothing if it could.
  public static final String OBJECTION_TO_A_VOTE = "voter.objection";

  private static final String UNMARKED =
      "the change is in force, but voters on old disks could undo it. Repeat it";

  /// Every node is sent all tokens whenever the view changes.
  private static final int MAX_TOKEN_BYTES = 2 << 20;

  /// The client for whom a setting is changed.
  public record Sender(ChangeRequest request, BooleanSupplier hasGone, Turns turns) {}

  /// Repeats a sender's attempt after others' [reach.manifest.machine.Turn], and gets it one if it
  /// is overtaken.
  @FunctionalInterface
  public interface Turns {
    Outcome commit(
        ChangeRequest request, Function<ChangeRequest, Outcome> attempt, Deadline deadline);
  }

  /// For reads, and for changes that no client can repeat.
  public Administration(ManifestClient manifest) {
    this(manifest, null);
  }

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
            if (sender != null) {
              // It changes nothing now, and nor may a later copy or an earlier request.
              submitAndMark(new Command.ActivateSpec(current.number(), spec), deadline);
            }
            return current;
          }
          int number = current.number() + 1;
          return new ActiveSpec(
              number,
              submitAndMark(new Command.ActivateSpec(number, spec), deadline).number(),
              spec);
        });
  }

  /// Allows a length of digest, and sets its case.
  ///
  /// @param force whether households that are stored may get other fingerprints
  public void setDigestCase(DigestSettings.Length setting, boolean force, Deadline deadline) {
    DigestCase replacing = force ? manifest.digests(deadline).caseOf(setting.length()) : null;
    submitAndMark(new Command.SetDigestCase(setting, replacing), deadline);
    LOG.info(
        "Set the case of digests of length {} to {}",
        setting.length(),
        setting.letterCase().label());
  }

  /// Sets the form of a length of digest.
  ///
  /// @param force as for [#setDigestCase]
  public void setDigestForm(int length, DigestForm form, boolean force, Deadline deadline) {
    DigestForm current = manifest.digests(deadline).formOf(length).form();
    // That read has told of any rise, and a voter of the last release could not read the command.
    if (manifest.layout().view().level() < FormatLevel.THIRD) {
      throw new Refusal(Reason.CONFLICT, "digests are converted only after `reach upgrade`");
    }
    submitAndMark(new Command.SetDigestForm(length, form, force ? current : null), deadline);
    LOG.info("Set the form of digests of length {} to {}", length, form.label());
  }

  public List<Token> tokens(Deadline deadline) {
    manifest.head(deadline);
    return manifest.layout().view().tokens();
  }

  /// Makes a token with a random secret.
  public String createToken(Token wanted, Runnable checkIssuer, Deadline deadline) {
    var random = ByteBuffer.allocate(32);
    while (random.hasRemaining()) {
      random.putLong(manifest.scheduler().randomLong());
    }
    String secret = IssuedSecrets.lasting(Secrets.encode(random.array()));
    return createToken(wanted, _ -> secret, checkIssuer, deadline);
  }

  /// Returns the new token's secret, which cannot be had again.
  ///
  /// @param wanted the token, but for its secret
  /// @param secretAt gives that from the version of the view that the token is added to
  /// @param checkIssuer refuses if the caller's own token may not make it. It runs after the view
  ///   is read, and a revocation changes the view, so no token is made after its maker's
  ///   revocation.
  public String createToken(
      Token wanted, LongFunction<String> secretAt, Runnable checkIssuer, Deadline deadline) {
    if (wanted.role().isNarrow()) {
      requireThirdLevel("the role " + wanted.role().label(), deadline);
    }
    // A token that cannot be confirmed would take its name, and its secret might be lost.
    mark("no token was made. Ask again", deadline);
    String made =
        manifest.retrying(
            deadline,
            Reason.STALE,
            () -> {
              long decidedOn = withRoomFor(wanted, deadline).version();
              checkIssuer.run();
              String secret = secretAt.apply(decidedOn);
              var token = wanted.withSecret(secret);
              submitAndMark(new Command.AddToken(decidedOn, token), deadline);
              return secret;
            });
    LOG.info("Made the {} token {}", wanted.role().label(), wanted.name());
    return made;
  }

  private void requireThirdLevel(String feature, Deadline deadline) {
    manifest.head(deadline);
    if (manifest.layout().view().level() < FormatLevel.THIRD) {
      throw new Refusal(Reason.CONFLICT, feature + " can be used only after `reach upgrade`");
    }
  }

  /// Revokes the expired tokens that hold a new one's name or room, and returns the view after
  /// that. Others are left, so that a clock that runs ahead destroys no more than it must.
  private View withRoomFor(Token wanted, Deadline deadline) {
    while (true) {
      View view = manifest.layout().view();
      boolean tooLong = Json.write(List.of(view.tokens(), wanted)).length > MAX_TOKEN_BYTES;
      boolean full = tooLong || view.tokens().size() >= ViewChanges.MAX_TOKENS;
      Optional<Token> inTheWay =
          view.tokens().stream()
              .filter(token -> token.hasExpired() && (full || token.name().equals(wanted.name())))
              .findFirst();
      if (inTheWay.isPresent()) {
        manifest.submit(new Command.RevokeToken(inTheWay.get()), deadline);
      } else if (tooLong) {
        throw new Refusal(
            Reason.TOO_LARGE, "all tokens and their prefixes may take 2 MiB together; revoke some");
      } else {
        return view;
      }
    }
  }

  public record Made(Token token, String secret) {}

  /// The token that another copy of this request made with one of these secrets.
  public Made recallToken(List<String> secrets) {
    Map<String, String> byDigest =
        secrets.stream().collect(Collectors.toMap(Token::digest, secret -> secret));
    return manifest.layout().view().tokens().stream()
        .filter(token -> byDigest.containsKey(token.sha256()) && !token.hasExpired())
        .map(token -> new Made(token, Objects.requireNonNull(byDigest.get(token.sha256()))))
        .findAny()
        .orElseThrow(
            () ->
                new Refusal(
                    Reason.CONFLICT,
                    "this request has made a token, which is revoked by now or has expired, or was another operator's"));
  }

  /// Every node refuses the token within a second of the commit; see [Authenticator].
  public void revokeToken(String name, Deadline deadline) {
    Optional<Token> token = findToken(name, deadline);
    if (token.isEmpty()) {
      // A held request could still make it, until it is barred.
      manifest.submit(new Command.BarSettings(), deadline);
      token = findToken(name, deadline);
    }
    if (token.isEmpty()) {
      mark("no token has that name, but its revocation may not be safe yet. Repeat it", deadline);
      throw new Refusal(Reason.NOT_FOUND, "there is no token named " + name);
    }
    submit(new Command.RevokeToken(token.get()), deadline);
    mark(UNMARKED, deadline);
    LOG.info("Revoked the token {}", name);
  }

  /// The setting in force, or null if it is off. Refuses in a cluster that cannot have one yet.
  public @Nullable SignOn signOn(Deadline deadline) {
    requireThirdLevel("sign-on", deadline);
    return manifest.layout().view().signOn();
  }

  /// @param change gives the next setting from the one in force. Null stands for off.
  public void changeSignOn(UnaryOperator<@Nullable SignOn> change, Deadline deadline) {
    manifest.retrying(
        deadline,
        Reason.STALE,
        () -> {
          requireThirdLevel("sign-on", deadline);
          View view = manifest.layout().view();
          return submitAndMark(
              new Command.SetSignOn(view.version(), change.apply(view.signOn())), deadline);
        });
    LOG.info("Changed sign-on");
  }

  private Optional<Token> findToken(String name, Deadline deadline) {
    return tokens(deadline).stream().filter(token -> token.name().equals(name)).findAny();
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
    manifest.head(deadline);
    if (manifest.layout().member(node).isEmpty()) {
      // A held request could still drain it, once it has joined.
      manifest.submit(new Command.BarSettings(), deadline);
      mark(UNMARKED, deadline);
      manifest.head(deadline);
      var _ = ViewChanges.known(manifest.layout(), node);
    }
    manifest.retrying(
        deadline,
        Reason.STALE,
        () ->
            submitAndMark(
                new Command.SetDraining(manifest.layout().view().version(), node, false),
                deadline));
  }

  /// Moves the cluster to the formats of the release that its nodes run, and returns their level.
  public int upgrade(Deadline deadline) {
    ClusterStatus status = status(deadline);
    // The catalog checks again, but cannot tell a node that is still draining from a drained one.
    ViewChanges.refuseOldNodes(status.oldNodes());
    for (ClusterStatus.Node node : status.nodes()) {
      if (node.converting() != null) {
        throw new Refusal(Reason.UNAVAILABLE, node.name() + " is still " + node.converting());
      }
    }
    // Only the leader knows when the copies of an earlier level have all been compared.
    if (Objects.requireNonNullElse(status.level(), 0) < FormatLevel.OLDEST) {
      throw new Refusal(Reason.UNAVAILABLE, "not every replica has been opened on this release");
    }
    submitAndMark(new Command.RaiseLevel(status.newestLevel()), deadline);
    LOG.info("The cluster is at format level {}", status.newestLevel());
    return status.newestLevel();
  }

  /// Begins to change the number of groups. [#status] tells how far that has come.
  public void regroup(int groups, Deadline deadline) {
    manifest.retrying(
        deadline,
        Reason.STALE,
        () -> {
          long decidedOn = layoutToRegroup(deadline).view().version();
          return submitAndMark(new Command.BeginRegrouping(decidedOn, groups), deadline);
        });
  }

  /// Undoes the latest regrouping, and refuses if that has ended.
  public void cancelRegrouping(Deadline deadline) {
    int serial = layoutToRegroup(deadline).sets().lastSerial();
    submitAndMark(new Command.CancelRegrouping(serial, null), deadline);
  }

  /// A voter of the last release could not read the commands.
  private Layout layoutToRegroup(Deadline deadline) {
    manifest.head(deadline);
    Layout known = manifest.layout();
    if (known.view().level() < FormatLevel.THIRD) {
      throw new Refusal(
          Reason.CONFLICT, "regrouping needs format level 9; run `reach upgrade` first");
    }
    return known;
  }

  /// Begins to give one node a vote, to take another's, or both. [#voters] tells when that is done.
  public void changeVoters(@Nullable String add, @Nullable String remove, Deadline deadline) {
    // Three log nodes must store each step, so without them it could only begin.
    mark("the voters were not changed. Ask again", deadline);
    manifest.retrying(
        deadline,
        Reason.STALE,
        () -> {
          manifest.head(deadline);
          Layout known = manifest.layout();
          VoterSet next = VoterChanges.begin(known, add, remove);
          if (known.voters().changing().isEmpty()) {
            VoterChanges.requireQuorum(next, down(deadline));
            requireLinkFromLeader(next.joining(), deadline);
          }
          Member joining = next.joining();
          if (joining != null && !next.equals(known.voters())) {
            requireFitToVote(joining, deadline);
          }
          return submitAndMark(
              new Command.ChangeVoters(known.voters().version(), add, remove), deadline);
        });
  }

  private void requireLinkFromLeader(@Nullable Member joining, Deadline deadline) {
    if (joining != null && !LeaderLinks.reaches(manifest, joining, deadline)) {
      throw new Refusal(
          Reason.CONFLICT,
          "the leader cannot reach %s directly, so a vote for it would risk the quorum; mend that link first"
              .formatted(joining.name()));
    }
  }

  private void requireFitToVote(Member node, Deadline deadline) {
    String objection;
    try {
      objection = new String(manifest.ask(node, OBJECTION_TO_A_VOTE, deadline), UTF_8);
    } catch (Refusal _) {
      // A removal may be taken back while its node is down.
      return;
    }
    if (!objection.isEmpty()) {
      throw new Refusal(Reason.CONFLICT, node.name() + " cannot take a vote: " + objection);
    }
  }

  public VoterSet voters(Deadline deadline) {
    manifest.head(deadline);
    return manifest.layout().voters();
  }

  /// Drops a drained node that has no vote from the members, for good.
  ///
  /// @param unjoined whether a name that is no member's is meant, and is to be kept from joining
  public void forget(String node, boolean unjoined, Deadline deadline) {
    manifest.retrying(
        deadline,
        Reason.STALE,
        () -> {
          manifest.head(deadline);
          Layout known = manifest.layout();
          boolean raised = known.view().level() >= FormatLevel.THIRD;
          if (!unjoined || known.member(node).isPresent() || known.isForgotten(node)) {
            requireRetired(known, node, deadline);
          } else if (!raised) {
            throw new Refusal(
                Reason.CONFLICT,
                node + " has not joined, and can be kept out only after `reach upgrade`");
          }
          return submitAndMark(
              new Command.Forget(node, raised ? known.view().version() : null), deadline);
        });
    LOG.info("Forgot the node {}", node);
  }

  private void requireRetired(Layout known, String node, Deadline deadline) {
    var _ = ViewChanges.forget(known, node);
    if (manifest.isFoundingDeputy(node)) {
      throw new Refusal(
          Reason.CONFLICT, node + " is a deputy, and must keep running although it is drained");
    }
    ClusterStatus status = status(deadline);
    ViewChanges.requireAnotherLiveGateway(known, status, node);
    // Only its reports show whether it has the last copy of a group that has moved on.
    if (status.nodes().stream().anyMatch(each -> each.name().equals(node) && !each.drained())) {
      throw ViewChanges.notDrained(node);
    }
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
      if (manifest.lacksQuorum(Set.copyOf(silent)) || !manifest.hearsLeader()) {
        throw new Refusal(Reason.UNAVAILABLE, describeOutage(silent));
      }
    }
    return manifest.retrying(deadline, Reason.UNAVAILABLE, () -> manifest.askStatus(deadline));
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

  /// Commits a change, so that an operator can act on a cluster that is short of log nodes. But it
  /// is confirmed only once it is marked.
  private Outcome submitAndMark(Command command, Deadline deadline) {
    Outcome outcome = submit(command, deadline);
    mark(UNMARKED, deadline);
    return outcome;
  }

  private Outcome submit(Command command, Deadline deadline) {
    return sender == null
        ? manifest.submit(command, deadline)
        : sender
            .turns()
            .commit(sender.request(), next -> attempt(command, next, deadline), deadline);
  }

  private Outcome attempt(Command command, ChangeRequest request, Deadline deadline) {
    if (sender != null && sender.hasGone().getAsBoolean()) {
      throw new Refusal(Reason.UNAVAILABLE, "the client closed its connection");
    }
    return manifest.submit(command, request, deadline);
  }

  private void mark(String otherwise, Deadline deadline) {
    try {
      manifest.markCommits(deadline.atMost(Timing.ATTEMPT_TIMEOUT));
    } catch (Refusal refusal) {
      throw new Refusal(
          Reason.UNAVAILABLE, otherwise + " once the log nodes run; " + refusal.detail());
    }
  }
}
