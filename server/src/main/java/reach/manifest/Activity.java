package reach.manifest;

import java.util.Map;

/// When things were last done, by the leader's wall clock, in milliseconds since 1970.
///
/// @param lastWrites by the name of a token in force: its last batch, replacement or details
/// @param lastBackupMillis 0 if none is known
public record Activity(Map<String, Long> lastWrites, long lastBackupMillis) {}
