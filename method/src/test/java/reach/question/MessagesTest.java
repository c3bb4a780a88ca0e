package reach.question;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Arc;
import reach.sketch.Columns;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Lists;
import reach.sketch.Rows;
import reach.sketch.Sketch;

/// The formats of requests and replies. To fuzz, run it alone with `JAZZER_FUZZ=1` in the
/// environment and `-Djazzer.instrument='reach.**'`.
class MessagesTest {
  private static final String REQUEST =
      """
      060900000000000000BB87DA46C36B0718060000020D5ABC16DCEB5B2AF55FB2C6B884C812025B1963738E
      05AD2B0000000000000000FA01000101010100000001010202020000000101030400000000020489000000
      3F7F89C74104F728000000000000002001F401000003010101010000000101020202000000010103040000
      003F7F89C74104F728000000000000002001010102110500D422020000000C000000E80300000101000001
      0000000203370000003F7F89C74104F7280000000000000020040101010100000001010202020000000101
      0304000000010102030000003F7F89C74104F7280000000000000020050101010100000001010202020000
      000101030400000000020429000000010203050000003F7F89C74104F72800000000000000200208000000
      0000000002
      """;
  private static final String REPLY =
      """
      0606746573742F300900000000000000A20339EB6C6FD45D060300020D5ABC16DCEB5B2AF55FB2C6B884C8
      12025B1963738E05AD2B020206000000030105000000000501020D5ABC16DCEB5B2AF55FB2C6B884C81202
      5B1963738E05AD2B020208000000020A840F00000002042D00000002F503011102110200DC220200000002
      092C03000000711101000000000000000000
      """;

  static byte[] request() {
    Audience audience = new Audience(new int[] {1}, new int[] {2, 3}, new int[] {4});
    Segments pool = new Segments.Pool(RoaringBitmap.bitmapOf(5, 70_000));
    Arc arc = Arc.whole(1).atRate(0.5);
    return new Request(
            9,
            List.of(
                new Question.ColumnsOf(audience, new int[] {9, 8}, arc, true, 500),
                new Question.RowsOf(audience, arc, households(), pool, 12, 1_000),
                new Question.Count(Audience.EVERYONE, new Segments.Ranked(new int[] {7, 6}), arc),
                new Question.Lengths(audience, new int[] {3}, arc),
                new Question.Shares(audience, new int[] {9, 2}, new int[] {5, 6}, arc),
                new Question.Growth(8, new Segments.All())))
        .toBytes();
  }

  private static Households households() {
    Household a = Household.of("a");
    Household b = Household.of("b");
    return new Households(
        new long[] {a.position(), b.position()}, new int[] {a.placement(), b.placement()});
  }

  static byte[] reply() {
    List<Sketch> sketches =
        List.of(
            new Columns(households(), new Lists(new int[] {0, 2, 3}, new int[] {1, 0, 1}), 5),
            new Rows(
                households(),
                new Lists(new int[] {0, 0, 2}, new int[] {900, 3}),
                new int[] {13, 2}),
            new Sketch.Oversized(501));
    Tally.Builder tally = new Tally.Builder();
    tally.add(2, 300);
    tally.add(70_000, 1);
    long digest = Request.digestOf(request());
    return new Reply("test/0", 9, digest, 6, sketches, List.of(tally.build())).toBytes();
  }

  static Stream<byte[]> messages() {
    return Stream.of(request(), reply());
  }

  /// The golden bytes also fix the hashes of households and seeds, on which stored data depends.
  @Test
  void messagesKeepTheirBytes() {
    assertThat(request()).asHexString().isEqualToIgnoringWhitespace(REQUEST);
    assertThat(reply()).asHexString().isEqualToIgnoringWhitespace(REPLY);
    assertThat(Request.read(request()).toBytes()).isEqualTo(request());
    assertThat(Reply.read(reply()).toBytes()).isEqualTo(reply());
  }

  @Test
  void groupCallSaysWhetherItRunsInTheBackground() {
    byte[] message = new GroupCall(258, true, new byte[] {7}).toBytes();
    assertThat(message).asHexString().isEqualTo("020100000107");
    assertThat(GroupCall.read(message).toBytes()).isEqualTo(message);
    assertThat(GroupCall.read(new GroupCall(1, new byte[0]).toBytes()).background()).isFalse();
  }

  @Test
  void sharesThatAShardCouldNotHoldAreRefused() {
    assertThatThrownBy(
            () -> new Question.Shares(Audience.EVERYONE, new int[1_024], new int[0], Arc.whole(1)))
        .hasFieldOrPropertyWithValue("reason", Reason.MALFORMED);
  }

  @Test
  void otherVersionIsRefusedByNumber() {
    byte[] message = HexFormat.of().parseHex("63");
    assertThatThrownBy(() -> Request.read(message))
        .hasFieldOrPropertyWithValue("reason", Reason.MISMATCH)
        .hasMessageContaining("version 99");
  }

  @Test
  void messageCutShortIsRefused() {
    for (int length = 0; length < request().length; length++) {
      byte[] cut = Arrays.copyOf(request(), length);
      assertThatThrownBy(() -> Request.read(cut)).isInstanceOf(Refusal.class);
    }
    for (int length = 0; length < reply().length; length++) {
      byte[] cut = Arrays.copyOf(reply(), length);
      assertThatThrownBy(() -> Reply.read(cut)).isInstanceOf(Refusal.class);
    }
  }

  @Test
  void anyChangedByteIsReadOrRefused() {
    for (byte[] message : messages().toList()) {
      for (int change = 0; change < 256 * message.length; change++) {
        byte[] changed = message.clone();
        changed[change / 256] = (byte) change;
        anyBytesAreReadOrRefused(changed);
      }
    }
  }

  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @MethodSource("messages")
  @FuzzTest(maxDuration = "1m")
  void anyBytesAreReadOrRefused(byte[] bytes) {
    byte[] message = bytes == null ? new byte[0] : bytes;
    for (Runnable read :
        List.<Runnable>of(
            () -> Request.read(message),
            () -> Reply.read(message).tallies().forEach(tally -> tally.forEach((_, _) -> {})))) {
      try {
        read.run();
      } catch (Refusal refusal) {
        assertThat(refusal.reason()).isIn(Reason.MALFORMED, Reason.MISMATCH);
      }
    }
  }
}
