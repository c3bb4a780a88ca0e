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
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Lists;
import reach.sketch.Marked;
import reach.sketch.Sketch;

/// The formats of requests and replies. To fuzz, run it alone with `JAZZER_FUZZ=1` in the
/// environment and `-Djazzer.instrument='reach.**'`.
class MessagesTest {
  private static final String REQUEST =
      """
      0609000000000000005B6D1A6C76953D2508000000000000020D5ABC16DCEB5B2AF55FB2C6B884C812025B
      1963738E05AD2B0000000000000000C0020001010101000000010102020200000001010304000000000204
      890000003F7F89C74104F7280000000000000020F401000003010101010000000101020202000000010103
      040000003F7F89C74104F72800000000000000200002032E00000001010202000000020300000000000000
      280000000000000001010102110500D422020000000C000000E80300000701010101000000010102020200
      0000010103040000003F7F89C74104F72800000000000000200601010000010000000203370000003F7F89
      C74104F7280000000000000020040101010100000001010202020000000101030400000001010203000000
      3F7F89C74104F7280000000000000020050101010100000001010202020000000101030400000000020429
      000000010203050000003F7F89C74104F728000000000000002002080000000000000002
      """;
  private static final String REPLY =
      """
      0606746573742F300900000000000000AAEA15F1FE5D29B00604000202060000000301050000000002042F
      00000000020208000000020A840F00000002164D00F0FFFF03000001020D5ABC16DCEB5B2AF55FB2C6B884
      C812025B1963738E05AD2B02F503011102110200DC220200000002092C0300000071110100000000000000
      0000
      """;

  static byte[] request() {
    Audience audience = new Audience(new int[] {1}, new int[] {2, 3}, new int[] {4});
    Segments pool = new Segments.Pool(RoaringBitmap.bitmapOf(5, 70_000));
    Arc arc = Arc.whole(1).atRate(0.5);
    Guide guide = new Guide(new int[] {6, 5}, new int[] {2}, new long[] {3, 40});
    return new Request(
            9,
            List.of(
                new Question.ColumnsOf(audience, new int[] {9, 8}, arc, 500),
                new Question.RowsOf(audience, arc, guide, pool, 12, 1_000),
                new Question.Census(audience, arc),
                new Question.Known(households()),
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
            new Marked(new Lists(new int[] {0, 2, 3}, new int[] {1, 0, 1}), new int[] {15, 2}),
            new Marked(
                new Lists(new int[] {0, 0, 2}, new int[] {900, 3}),
                new int[] {Marked.ofRow(1, true, 77), Marked.ofRow(0, false, -1)}),
            new Sketch.Listed(households()),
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
