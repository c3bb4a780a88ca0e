package reach.ops;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.DigestText;
import reach.cli.ConnectionOptions;
import reach.client.ReachClient;
import reach.manifest.LoadDigests;

/// `reach upgrade`.
@Command(
    name = "upgrade",
    description = {
      "Moves the cluster to the formats of the new release, once every node runs it.",
      "Until then a node can go back to the older release. Afterwards none can."
    })
public final class UpgradeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() {
    try (ReachClient client = connection.open()) {
      PrintWriter out = spec.commandLine().getOut();
      out.printf("The cluster is at format level %d.%n", client.upgrade());
      if (lacksAForm(client.digests())) {
        out.println(
            "If households are digests, state the form in which each length was sent, such as"
                + " `reach digests --length 64 --form hex`. Until then hexadecimal and Base64 are"
                + " not converted, and one digest in both can count twice.");
      }
      return 0;
    }
  }

  private static boolean lacksAForm(DigestSettings settings) {
    return !settings.lists(LoadDigests.BASE64)
        && DigestText.LENGTHS.stream()
            .anyMatch(length -> settings.formOf(length).form() == DigestForm.UNKNOWN);
  }
}
