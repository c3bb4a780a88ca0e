package reach.manifest.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reach.base.Deadline;
import reach.base.Reason;
import reach.catalog.CommitResult;
import reach.catalog.GroupCommit;
import reach.cluster.NodeConfig;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.IdempotencyKey;
import reach.manifest.Layout;
import reach.manifest.Outcome;
import reach.manifest.Token;
import reach.manifest.machine.ManifestMachine;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.runtime.Versioned;

class CopiesOfASettingTest {
  private static final Token TOKEN = new Token("feed", Token.Role.PRODUCER, Token.digest("secret"));

  private final NodeConfig config = Configs.of(5, 4, 3);
  private final Deadline deadline = Deadline.after(Duration.ofMinutes(5));

  static Stream<Command> settings() {
    long view = Layout.first(Configs.of(5, 4, 3)).view().version();
    return Stream.of(
        new Command.AddToken(view, TOKEN),
        new Command.RevokeToken(TOKEN),
        new Command.SetDraining(view, "n4", true));
  }

  /// The refused copy is answered as a replay.
  @ParameterizedTest
  @MethodSource("settings")
  void ofTwoCopiesThatAreCommittedTogetherOnlyOneIsTheFirst(Command setting) {
    var machine = new ManifestMachine(config);
    var voter =
        new GroupCommit(
            () -> Duration.ZERO,
            (commands, _) -> new CommitResult(commands.stream().map(machine::apply).toList(), 0));

    CommitResult both = voter.submit(List.of(sentFor(setting), sentFor(setting)), deadline);

    assertThat(both.results())
        .extracting(result -> Versioned.read(result, Outcome.class).refused())
        .containsExactly(null, Reason.CONFLICT);
  }

  /// What a gateway sends the catalog for one copy of a keyed request.
  private byte[] sentFor(Command setting) {
    var sent = new ArrayList<byte[]>();
    var catalog =
        new MemoryCatalog(
            command -> {
              sent.add(command);
              return new ManifestMachine(config).apply(command);
            });
    var host =
        Host.of(config, new LocalNetwork().join(config.self().rpc()), new SimpleMeterRegistry());
    var request =
        new ChangeRequest(
            new IdempotencyKey(1, 2, 3), null, List.of(ChangeRequest.Kind.SETS), null, null);
    var _ =
        new ManifestClient(config, catalog, host.hedger(), (_, _, _) -> {})
            .submit(setting, request, deadline);
    return sent.getFirst();
  }
}
