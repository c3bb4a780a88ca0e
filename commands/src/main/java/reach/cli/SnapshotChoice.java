package reach.cli;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import reach.base.Refusal;
import reach.base.Times;
import reach.client.ReachClient;

/// A snapshot that an option names by its number or by a time.
final class SnapshotChoice {
  private final @Nullable Instant time;
  private long number;
  private boolean known;

  private SnapshotChoice(@Nullable Instant time, long number) {
    this.time = time;
    this.number = number;
    known = time == null;
  }

  /// It asks the cluster at most once.
  long number(ReachClient client) {
    if (!known && time != null) {
      number = client.snapshotAt(time);
      known = true;
    }
    return number;
  }

  static final class Converter implements ITypeConverter<SnapshotChoice> {
    @Override
    public SnapshotChoice convert(String text) {
      try {
        return text.matches("-?[0-9]+")
            ? new SnapshotChoice(null, Long.parseLong(text))
            : new SnapshotChoice(Times.parse("beside a snapshot's number, it", text), 0);
      } catch (Refusal refusal) {
        throw new TypeConversionException(refusal.detail());
      }
    }
  }
}
