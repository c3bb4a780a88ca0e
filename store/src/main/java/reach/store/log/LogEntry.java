package reach.store.log;

import reach.sketch.Households;
import reach.store.days.DayRecords;

/// One effect of a snapshot on a store. Replaying it needs no look-up.
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public sealed interface LogEntry {
  /// Households that got their numbers, in this order.
  record Numbered(Households households) implements LogEntry {}

  /// Net changes of live pairs, as ascending records in both orders.
  ///
  /// @param gained the change in the population
  record Changed(long[] lists, long[] rows, int gained) implements LogEntry {}

  /// Ascending records for a load's staged lists.
  ///
  /// @param day that their batch named, or `NONE`
  record Staged(long load, int day, long[] records) implements LogEntry {}

  /// Changes to the days of live pairs.
  record Dated(DayRecords days) implements LogEntry {}

  /// A load was committed or abandoned, and its staged lists are dropped.
  record Closed(long load) implements LogEntry {}

  /// Households, by number, that have lost their pairs and take no more.
  record Erased(int[] households) implements LogEntry {}
}
