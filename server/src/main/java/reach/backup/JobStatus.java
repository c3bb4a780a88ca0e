package reach.backup;

import org.jspecify.annotations.Nullable;
import reach.base.Reason;

/// How a job stands. It still runs while it has neither a result nor a refusal.
///
/// @param detail what it is doing, or why it was refused
/// @param result as JSON
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record JobStatus(String detail, byte @Nullable [] result, @Nullable Reason refused) {}
