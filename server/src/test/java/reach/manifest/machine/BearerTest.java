package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.base.Reason;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.manifest.Token;
import reach.manifest.Verdict;
import reach.runtime.Versioned;

/// A command that a gateway sent for a valid token reaches the catalog after its end.
class BearerTest {
  private static final long END_MILLIS = Long.MAX_VALUE / 2;
  private static final Token TOKEN =
      new Token("ann", Token.Role.OPERATOR, "01", null, new Token.Term(60, END_MILLIS));
  private static final ChangeRequest ANNS = ChangeRequest.PLAIN.sentWith(TOKEN.sha256());

  private final ManifestMachine machine = new ManifestMachine(Configs.of(4, 4, 2));
  private final Command commit =
      new Command.Commit(
          new Block(new BlockId(0, 1), 1, 100, List.of("n0", "n1", "n2")),
          List.of(ChangeRequest.PLAIN, ANNS));

  @BeforeEach
  void issue() {
    apply(new Command.Found("history"));
    apply(new Command.AddToken(machine.layout().view().version(), TOKEN));
  }

  @Test
  void itsBlockIsRejectedOnAccountOfThatRequestAlone() {
    apply(new Command.RevokeToken(TOKEN));

    assertThat(apply(commit).verdicts())
        .extracting(Verdict::refused)
        .containsExactly(null, Reason.UNAUTHENTICATED);
    assertThat(machine.progress().snapshot()).isZero();
  }

  @Test
  void itsBlockIsRejectedOnceTheLeaderSaysThatItHasExpired() {
    apply(new Command.EndTokens(END_MILLIS));
    machine.restore(machine.save());

    assertThat(apply(commit).verdicts())
        .extracting(Verdict::refused)
        .containsExactly(null, Reason.UNAUTHENTICATED);
  }

  @Test
  void aCommitThatComesBeforeTheFirstTickAfterItsTokensEndIsRejected() {
    var ended = new Token("bob", Token.Role.PRODUCER, "02", null, new Token.Term(60, 1));
    apply(new Command.AddToken(machine.layout().view().version(), ended));
    var block = new Block(new BlockId(0, 2), 1, 100, List.of("n0", "n1", "n2"));

    machine.preface().forEach(machine::apply);
    apply(new Command.Commit(block, List.of(ChangeRequest.PLAIN.sentWith(ended.sha256()))));

    assertThat(machine.progress().snapshot()).isZero();
  }

  @Test
  void theVotersTimeEndsATokenAndNotThatOfTheLeadersMachine() {
    var token = new Token("bob", Token.Role.PRODUCER, "02", null, new Token.Term(60, 1));
    apply(new Command.AddToken(machine.layout().view().version(), token));
    var outvoted = new ManifestMachine(Configs.of(4, 4, 2), () -> Instant.EPOCH);
    outvoted.restore(machine.save());

    assertThat(prefaceOf(machine)).hasAtLeastOneElementOfType(Command.EndTokens.class);
    assertThat(prefaceOf(outvoted)).doesNotHaveAnyElementsOfTypes(Command.EndTokens.class);
  }

  private static List<Command> prefaceOf(ManifestMachine leader) {
    return leader.preface().stream()
        .map(each -> Versioned.read(each, Envelope.class).command())
        .toList();
  }

  @Test
  void aLeaderWhoseClockRanAheadEndsNoTokenForGood() {
    apply(new Command.EndTokens(END_MILLIS));
    machine.preface().forEach(machine::apply);

    assertThat(apply(commit).number()).isPositive();
  }

  @Test
  void aRepeatOfAnEarlierCommitStillGetsItsSnapshot() {
    long snapshot = apply(commit).number();
    apply(new Command.RevokeToken(TOKEN));

    assertThat(apply(commit).number()).isPositive().isEqualTo(snapshot);
  }

  @Test
  void itsSettingIsRefused() {
    var other = new Token("bob", Token.Role.OPERATOR, "02");
    apply(new Command.AddToken(machine.layout().view().version(), other));
    apply(new Command.RevokeToken(TOKEN));

    Outcome outcome = apply(new Envelope(0, new Command.RevokeToken(other)).serving(ANNS, 1));

    assertThat(outcome.refused()).isEqualTo(Reason.UNAUTHENTICATED);
    assertThat(machine.layout().view().tokens()).containsExactly(other);
  }

  private Outcome apply(Command command) {
    return apply(new Envelope(0, command));
  }

  private Outcome apply(Envelope envelope) {
    return Versioned.read(machine.apply(Versioned.write(envelope)), Outcome.class);
  }
}
