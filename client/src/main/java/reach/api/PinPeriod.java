package reach.api;

/// How long a snapshot can be pinned, or reverted to, after the next one was made.
///
/// @param oldestSnapshot the oldest for which that holds now
public record PinPeriod(int pinSeconds, long oldestSnapshot) {
  public static final int DEFAULT_SECONDS = 3600;
  public static final int MIN_SECONDS = 60;
  public static final int MAX_SECONDS = 604_800;
}
