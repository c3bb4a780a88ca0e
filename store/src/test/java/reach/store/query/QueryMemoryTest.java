package reach.store.query;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/// Each account gives up at its first wait, so a call that returns did not wait.
class QueryMemoryTest {
  private static final long MIB = 1 << 20;

  private final QueryMemory memory = new QueryMemory(() -> 100 * MIB);

  private static final class Waited extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private QueryMemory.Account open() {
    return memory
    .new Account(
        () -> {
          throw new Waited();
        });
  }

  @Test
  void othersShareTheBudgetWhateverTheOldestTakes() {
    try (var oldest = open();
        var second = open();
        var third = open()) {
      oldest.use(500 * MIB);
      second.use(60 * MIB);
      third.keep(30 * MIB);

      assertThatThrownBy(() -> third.keep(20 * MIB)).isInstanceOf(Waited.class);
    }
  }

  @Test
  void aRequestOfAnySizeGoesOnOnceTheOlderOnesHaveEnded() {
    try (var huge = open();
        var later = open()) {
      try (var oldest = open()) {
        oldest.use(10 * MIB);
        assertThatThrownBy(() -> huge.use(500 * MIB)).isInstanceOf(Waited.class);
        later.use(10 * MIB);
      }
      huge.use(MIB);

      assertThatThrownBy(() -> later.use(100 * MIB)).isInstanceOf(Waited.class);
    }
  }

  @Test
  void aQuestionUsesTheRoomOfTheLastButNotThatOfItsReply() {
    try (var oldest = open();
        var own = open()) {
      oldest.use(10 * MIB);
      own.keep(30 * MIB);
      own.use(60 * MIB);
      own.endQuestion();
      own.use(60 * MIB);
      own.endQuestion();

      assertThatThrownBy(() -> own.use(80 * MIB)).isInstanceOf(Waited.class);
    }
  }
}
