package reach.gateway.admin;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Objects;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.manifest.Activity;
import reach.manifest.Command;
import reach.manifest.Subject;
import reach.manifest.View;
import reach.manifest.client.ManifestClient;
import reach.wire.FormatLevel;

/// The times of each token's last write and of the last backup.
public final class ActivityMeters {
  /// Metrics are wanted most while the catalog is slow, and then keep their last values.
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final ManifestClient manifest;
  private final MultiGauge writes;
  private volatile long lastBackupMillis;

  public ActivityMeters(ManifestClient manifest, MeterRegistry meters) {
    this.manifest = manifest;
    writes =
        MultiGauge.builder("reach.token.last.write.seconds")
            .description("When the token last added, replaced or described segments")
            .register(meters);
    Gauge.builder("reach.last.backup.seconds", () -> lastBackupMillis / 1000.0)
        .description("When the last backup was finished, or 0")
        .register(meters);
  }

  /// Call it before each scrape.
  public void refresh() {
    View view = manifest.layout().view();
    if (view.level() < FormatLevel.THIRD || manifest.lostQuorum().isPresent()) {
      return;
    }
    Activity activity;
    try {
      activity =
          Objects.requireNonNull(
              manifest.submit(new Command.ReadActivity(), Deadline.after(PATIENCE)).activity());
    } catch (Refusal _) {
      return;
    }
    var rows = new ArrayList<MultiGauge.Row<?>>();
    activity
        .lastWrites()
        .forEach(
            (name, millis) ->
                rows.add(row(Tags.of("token", name, "role", roleOf(name, view)), millis)));
    writes.register(rows, /* overwrite= */ true);
    lastBackupMillis = activity.lastBackupMillis();
  }

  private static MultiGauge.Row<?> row(Tags tags, long millis) {
    return MultiGauge.Row.of(tags, millis / 1000.0);
  }

  private static String roleOf(String name, View view) {
    return view.tokens().stream()
        .filter(token -> token.name().equals(name))
        .map(token -> token.role().label())
        .findFirst()
        .orElse(name.startsWith(Subject.PREFIX) ? "subject" : "operator");
  }
}
