package reach.generate;

import reach.generate.market.PairSink;

/// The endless, numbered batches that arrive after a data set is loaded.
public interface LiveFeed {
  Generator data();

  /// The rows in every batch.
  int rows();

  /// One more than the highest household number in the data set and the first `batches` batches.
  int householdsAfter(int batches);

  default boolean removes() {
    return false;
  }

  /// The pairs that a batch adds.
  void batch(int number, PairSink sink);

  /// All of a batch's rows. No pair that one batch adds is removed by any.
  default void changes(int number, ChangeSink sink) {
    batch(number, sink);
  }
}
