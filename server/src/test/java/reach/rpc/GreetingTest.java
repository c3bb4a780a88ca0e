package reach.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GreetingTest {
  @ParameterizedTest
  @CsvSource({
    "an old and a new build before the upgrade, 7, 7, 7, 7, 8, 7, true",
    "blank disks,                               7, 7, 0, 7, 8, 0, true",
    "one has not heard of the upgrade,          7, 8, 7, 8, 8, 8, true",
    "a blank disk beside the release after,     7, 8, 0, 8, 9, 8, true",
    "an old build after the upgrade,            7, 7, 7, 8, 8, 8, false",
    "a release was skipped,                     7, 7, 7, 8, 9, 7, false",
    "an upgrade was not finished,               7, 8, 7, 8, 9, 7, false",
    "release 0.6.0,                             6, 0, 0, 7, 7, 7, false",
    "release 0.6.0 and a blank disk,            6, 0, 0, 7, 7, 0, false"
  })
  void bothEndsTalkOnlyIfBothHaveTheClustersLevel(
      String situation,
      int writes,
      int newest,
      int committed,
      int peerWrites,
      int peerNewest,
      int peerCommitted,
      boolean talk) {
    var one = new Greeting(writes, newest, committed);
    var other = Greeting.of(new Greeting(peerWrites, peerNewest, peerCommitted).toFrame("c"));

    assertThat(one.conflictWith(other).isEmpty()).as(situation).isEqualTo(talk);
    assertThat(other.conflictWith(one).isEmpty()).as(situation).isEqualTo(talk);
  }
}
