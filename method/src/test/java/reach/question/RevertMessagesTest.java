package reach.question;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import reach.base.Refusal;
import reach.sketch.Sketch;

class RevertMessagesTest {
  private static final Question PAST = new Question.PastPairs(5, new int[] {3, 70_000}, 1, 4, 9);
  private static final Request REQUEST = new Request(7, List.of(PAST, new Question.Turnover()));
  private static final Reply REPLY =
      new Reply("c/0", 7, 1, 0, List.of(new Sketch.Slice(new byte[] {2, 5, 9})), List.of());

  @Test
  void aRevertsMessagesKeepTheirBytes() {
    assertThat(HexFormat.of().formatHex(REQUEST.toBytes()))
        .isEqualTo(
            "06070000000000000000000000000000000200000000251405000000000000000102110300d822020000000100000004000000090000000000000015");
    assertThat(HexFormat.of().formatHex(REPLY.toBytes()))
        .isEqualTo("0603632f30070000000000000001000000000000000001090302050900");
    assertThat(Request.read(REQUEST.toBytes())).usingRecursiveComparison().isEqualTo(REQUEST);
    assertThat(Reply.read(REPLY.toBytes())).usingRecursiveComparison().isEqualTo(REPLY);
  }

  @Test
  void aRevertsMessageWithAnyByteDamagedIsReadOrRefused() {
    damageEveryByte(REQUEST.toBytes(), Request::read);
    damageEveryByte(REPLY.toBytes(), Reply::read);
  }

  private static void damageEveryByte(byte[] whole, Consumer<byte[]> reader) {
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= (byte) 0xFF;
      Throwable thrown = catchThrowable(() -> reader.accept(damaged));
      assertThat(thrown == null || thrown instanceof Refusal)
          .as("byte %d: %s", at, thrown)
          .isTrue();
    }
  }
}
