package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/// The same catalogs, seeds and limits, for the plan that users get.
@SuppressWarnings("JUnitMethodInvoked") // Overrides only mark the inherited tests.
class NearTieByDefaultTest extends NearTieTest {
  /// The one failure that is expected, so that a loss of quality still shows.
  static final class TrialReadsTheCrowd extends RuntimeException {}

  @Override
  Budgets under(Budgets budgets) {
    return budgets;
  }

  @Override
  void checkScanned(long pairs, long limit) {
    assertThat(pairs).as("with a trial").isLessThan(18_200_000);
    if (pairs >= limit) {
      throw new TrialReadsTheCrowd();
    }
  }

  @Test
  @Override
  @ExpectedToFail(withExceptions = TrialReadsTheCrowd.class)
  void unrelatedSegmentsAreNotCountedExactly() throws IOException {
    super.unrelatedSegmentsAreNotCountedExactly();
  }

  @Test
  @Override
  @ExpectedToFail(withExceptions = TrialReadsTheCrowd.class)
  void topicsAreNotReadWhole() throws IOException {
    super.topicsAreNotReadWhole();
  }

  @Test
  @Override
  @ExpectedToFail(withExceptions = TrialReadsTheCrowd.class)
  void regionsAreNotReadWhole() throws IOException {
    super.regionsAreNotReadWhole();
  }

  @Test
  @Override
  @ExpectedToFail(withExceptions = TrialReadsTheCrowd.class)
  void unrelatedSegmentsBesideSmallSetsOfOthersAreNotReadWhole() throws IOException {
    super.unrelatedSegmentsBesideSmallSetsOfOthersAreNotReadWhole();
  }

  @Test
  @Override
  @ExpectedToFail(withExceptions = TrialReadsTheCrowd.class)
  void regionsBesideNationalSegmentsAreNotReadWhole() throws IOException {
    super.regionsBesideNationalSegmentsAreNotReadWhole();
  }

  @Test
  @Override
  @ExpectedToFail(withExceptions = TrialReadsTheCrowd.class)
  void regionsOfUnequalSizeAreNotReadWhole() throws IOException {
    super.regionsOfUnequalSizeAreNotReadWhole();
  }

  @Test
  @Override
  @ExpectedToFail(withExceptions = TrialReadsTheCrowd.class)
  void unrelatedSegmentsCostLittleMoreThanTheirScreens() throws IOException {
    super.unrelatedSegmentsCostLittleMoreThanTheirScreens();
  }
}
