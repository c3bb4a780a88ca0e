package reach.backup;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.api.DigestSettings;
import reach.api.ExpiryRule;
import reach.api.PinPeriod;
import reach.base.Deadline;
import reach.cluster.NodeConfig;
import reach.manifest.Command;
import reach.manifest.Expiry;
import reach.manifest.ManifestReader;
import reach.manifest.Outcome;
import reach.manifest.client.ManifestClient;

/// The newest snapshot, with the settings that held for it. A backup names it as an answer does, so
/// its commit is marked, or else it is the newest that is.
///
/// @param pinSeconds null unless an operator has set the period
record Moment(
    ManifestReader.Head head,
    List<ExpiryRule> rules,
    DigestSettings digests,
    @Nullable Integer pinSeconds) {

  /// Whether an operator gave the pin period when the cluster was made.
  static boolean hasOwnPinPeriod(NodeConfig config) {
    return config.pinSecondsChosen() || config.pinSeconds() != PinPeriod.DEFAULT_SECONDS;
  }

  static Moment read(ManifestClient manifest, NodeConfig config, Deadline deadline) {
    while (true) {
      DigestSettings digests = manifest.digests(deadline);
      Outcome now = manifest.submit(new Command.ReadExpiry(Expiry.NONE.fingerprint()), deadline);
      int pinSeconds = (int) manifest.submit(new Command.ReadPinPeriod(), deadline).number();
      if (pinSeconds == 0 && hasOwnPinPeriod(config)) {
        pinSeconds = config.pinSeconds();
      }
      if (digests.equals(manifest.digests(deadline))) {
        // A place is noted to have the erasures that were committed before its backup began.
        long erased = manifest.backupPlaces(deadline).newestErasure();
        long snapshot = manifest.markOrGoBack(now.head().snapshot(), erased, deadline);
        List<ExpiryRule> rules = requireNonNullElse(now.expiry(), Expiry.NONE).rules();
        return new Moment(
            now.head().at(snapshot),
            rules,
            digests,
            pinSeconds < PinPeriod.MIN_SECONDS ? null : pinSeconds);
      }
    }
  }
}
