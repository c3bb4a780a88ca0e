package reach.manifest.machine;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reach.api.ExpiryRule;
import reach.base.Words;
import reach.change.Days;
import reach.manifest.BackupPlaces;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeSummary;
import reach.manifest.Command;
import reach.manifest.Expiry;
import reach.manifest.SignOn;

/// Words the changes that their senders do not sum up themselves.
final class Summaries {
  private static final String SETTINGS = "settings";
  private static final String REGROUP = "regroup";
  private static final int MOST_QUOTED = 2_000;

  private Summaries() {}

  /// Empty for a step that changes nothing which a client can see.
  static Optional<ChangeSummary> of(ChangeRequest request) {
    if (request.summary() != null) {
      return Optional.of(request.summary());
    }
    return Optional.ofNullable(
        switch (request.effect()) {
          case null -> new ChangeSummary(ChangeSummary.BATCHES, null);
          case ChangeRequest.OpenLoad _, ChangeRequest.Stage _, ChangeRequest.Restored _ -> null;
          case ChangeRequest.CloseLoad closing ->
              closing.fate() == ChangeRequest.Fate.COMMITTED
                  ? new ChangeSummary(ChangeSummary.REPLACE, null)
                  : null;
          case ChangeRequest.Erase _ -> new ChangeSummary("erase", null);
          case ChangeRequest.Describe _ -> new ChangeSummary(ChangeSummary.DETAILS, null);
          case ChangeRequest.SetRule(ExpiryRule(String prefix, int days)) ->
              new ChangeSummary(
                  SETTINGS,
                  List.of(prefix),
                  null,
                  null,
                  days == 0 ? "ended a rule of expiry" : "expiry in days: " + days);
          case ChangeRequest.Swept swept ->
              swept.next() == Expiry.Sweep.END
                  ? new ChangeSummary("expire", List.of(swept.sweep().prefix()), null, null, null)
                  : null;
          case ChangeRequest.SetPinPeriod(int seconds) ->
              new ChangeSummary(SETTINGS, "pin period in seconds: " + seconds);
        });
  }

  /// @param places as they were before it
  static ChangeSummary ofSetting(Command command, BackupPlaces places) {
    return switch (command) {
      case Command.AddToken add ->
          new ChangeSummary(
              "tokens", "issued %s (%s)".formatted(add.token().name(), add.token().role().label()));
      case Command.RevokeToken revoke ->
          new ChangeSummary("tokens", "revoked " + revoke.token().name());
      case Command.SetSignOn(_, var signOn) -> new ChangeSummary("tokens", inWords(signOn));
      case Command.ChangeVoters(_, var add, var remove) ->
          new ChangeSummary(
              "voters",
              ((add == null ? "" : "add " + add) + (remove == null ? "" : " remove " + remove))
                  .strip());
      case Command.SetDraining(_, String node, boolean draining) ->
          new ChangeSummary("nodes", (draining ? "drain " : "undrain ") + node);
      case Command.Forget forget -> new ChangeSummary("nodes", "forget " + forget.node());
      case Command.BeginRegrouping begin ->
          new ChangeSummary(REGROUP, "began, to %d groups".formatted(begin.groups()));
      case Command.SwitchGroups _ -> new ChangeSummary(REGROUP, "finished");
      case Command.AdoptGroups _ -> new ChangeSummary(REGROUP, "kept the groups that were whole");
      case Command.CancelRegrouping(_, var failure) ->
          new ChangeSummary(REGROUP, failure == null ? "cancelled" : "failed: " + failure);
      case Command.ActivateSpec spec -> new ChangeSummary(SETTINGS, "sketch spec " + spec.number());
      case Command.RaiseLevel raise -> new ChangeSummary(SETTINGS, "format level " + raise.level());
      case Command.SetDigestCase set ->
          new ChangeSummary(SETTINGS, "case of digests of length " + set.setting().length());
      case Command.SetDigestForm set ->
          new ChangeSummary(SETTINGS, "form of digests of length " + set.length());
      case Command.SetDate date ->
          new ChangeSummary(SETTINGS, "confirmed the date " + Days.dateOf(date.to()));
      case Command.ForgetBackupPlace(long run) ->
          new ChangeSummary(
              SETTINGS,
              places.places().stream()
                  .filter(place -> place.run() == run)
                  .map(BackupPlaces.Place::name)
                  .collect(Collectors.joining(", ", "forgot the backups' place ", "")));
      default -> new ChangeSummary(SETTINGS, null);
    };
  }

  private static String inWords(@Nullable SignOn signOn) {
    if (signOn == null) {
      return "sign-on off";
    }
    String grants =
        signOn.grants().stream()
            .map(
                grant ->
                    "%s=%s%s"
                        .formatted(
                            grant.group(),
                            grant.role().label(),
                            grant.prefixes() == null
                                ? ""
                                : ":" + String.join(",", grant.prefixes())))
            .collect(Collectors.joining(" "));
    return "sign-on by %s for %s, granting %s"
        .formatted(signOn.issuer(), signOn.audience(), Words.quoted(grants, MOST_QUOTED));
  }
}
