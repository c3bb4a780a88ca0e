package reach.bench.history;

import java.util.List;

/// Places a run beside what other machines recorded, such as their faults.
///
/// @param zeroEpochMicros the end of the warm-up, by the wall clock
/// @param planRefusals when each 429 or 503 was noticed, counted from the end of the warm-up
public record Timeline(long zeroEpochMicros, List<Long> planRefusals, List<Long> batchRefusals) {}
