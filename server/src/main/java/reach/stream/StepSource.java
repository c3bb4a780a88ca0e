package reach.stream;

import java.io.IOException;
import java.util.List;
import reach.question.Step;

/// The steps of some groups, from one snapshot on. It is made with a callback, which it runs when
/// [#take] may have more. For one thread, apart from [#want].
interface StepSource extends AutoCloseable {
  /// The next steps that are ready, which may be none. It never waits for one. Refuses as
  /// `SNAPSHOT_EXPIRED` if they are gone.
  List<Step> take() throws IOException;

  /// Notes that a snapshot exists, so that its step is due.
  void want(long snapshot);

  @Override
  void close();
}
