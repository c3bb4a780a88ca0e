package reach.ops;

import static java.util.stream.Collectors.joining;
import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.base.Checks.require;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.api.SignOnSettings;
import reach.api.SignOnSettings.Grant;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cli.Columns;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import reach.manifest.Token;

/// `reach sign-on`.
@Command(
    name = "sign-on",
    description = {
      "Has the gateways accept an OpenID Connect issuer's JWTs as tokens.",
      "Each use replaces the whole setting. With no option it shows the present one."
    })
public final class SignOnCommand implements Runnable {
  /// Both groups and prefixes may hold equals signs and colons, so it looks for the role.
  private static final Pattern GRANT =
      Pattern.compile(
          Arrays.stream(Token.Role.values())
              .map(Token.Role::label)
              .collect(joining("|", "(.+?)=(", ")(?::(.*))?")));

  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--issuer", paramLabel = "URL", description = "Exactly as in its JWTs.")
  private @Nullable String issuer;

  @Option(names = "--audience", paramLabel = "NAME", description = "Which a JWT's aud must hold.")
  private @Nullable String audience;

  @Option(
      names = "--grant",
      paramLabel = "GROUP=ROLE[:PREFIX,...]",
      description = "Give a group's members a role, as for a token. Repeat it for each group.",
      showDefaultValue = NEVER)
  private List<String> grants = new ArrayList<>();

  @Option(
      names = "--groups-claim",
      paramLabel = "NAME",
      description = "The claim that lists groups, such as realm_access.roles. Default: groups.")
  private @Nullable String groupsClaim;

  @Option(
      names = "--client-id",
      paramLabel = "ID",
      description = "The page's, at the issuer. Default: the audience.")
  private @Nullable String clientId;

  @Option(
      names = "--scope",
      paramLabel = "WORDS",
      description = "What the page asks the issuer for. Default: openid.")
  private @Nullable String scope;

  @Option(names = "--off", description = "Accept no more JWTs.")
  private boolean off;

  @Override
  public void run() {
    SignOnSettings wanted = wanted();
    PrintWriter out = spec.commandLine().getOut();
    try (ReachClient client = connection.open()) {
      if (off) {
        client.endSignOn();
      } else if (wanted != null) {
        client.setSignOn(wanted);
      }
      show(client, out);
    }
  }

  private @Nullable SignOnSettings wanted() {
    if (grants.isEmpty()
        && Stream.of(issuer, audience, groupsClaim, clientId, scope).allMatch(Objects::isNull)) {
      return null;
    }
    require(!off, "--off takes no other setting");
    if (issuer == null || audience == null || grants.isEmpty()) {
      throw new Refusal(
          Reason.MALFORMED,
          "give --issuer, --audience and every --grant, since they replace the whole setting");
    }
    List<Grant> parsed = grants.stream().map(SignOnCommand::grant).toList();
    return new SignOnSettings(issuer, audience, parsed, groupsClaim, clientId, scope);
  }

  static Grant grant(String text) {
    Matcher parts = GRANT.matcher(text);
    require(
        parts.matches(),
        "--grant is GROUP=ROLE or GROUP=ROLE:PREFIX,PREFIX, where the role is planner, producer, operator, eraser or backup; got "
            + text);
    String prefixes = parts.group(3);
    return new Grant(
        parts.group(1), parts.group(2), prefixes == null ? null : List.of(prefixes.split(",", -1)));
  }

  private static void show(ReachClient client, PrintWriter out) {
    SignOnSettings settings;
    try {
      settings = client.signOn();
    } catch (Refusal refusal) {
      if (refusal.reason() != Reason.NOT_FOUND) {
        throw refusal;
      }
      out.println("Sign-on is off.");
      return;
    }
    out.printf(
        "Issuer:       %s%nAudience:     %s%nGroups claim: %s%nClient ID:    %s%nScope:        %s%n%n",
        settings.issuer(),
        settings.audience(),
        settings.groupsClaim(),
        settings.clientId(),
        settings.scope());
    List<List<String>> rows = new ArrayList<>(List.of(List.of("GROUP", "ROLE", "PREFIXES")));
    for (Grant grant : settings.grants()) {
      rows.add(List.of(grant.group(), grant.role(), TokenCommand.quoted(grant.prefixes())));
    }
    Columns.ofText(rows).forEach(out::println);
  }
}
