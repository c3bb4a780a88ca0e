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
import reach.sketch.Sketch;
import reach.sketch.SketchBuilder;

/// The formats of requests and replies. Fuzz with `JAZZER_FUZZ=1 mvn test -Dtest=MessagesTest
/// -Djazzer.instrument='reach.**'`.
class MessagesTest {
  private static final String REQUEST =
      """
      030900000000000000030001010101000000010202020000000101030400000001010102110500D4220200
      00003F7F89C74104F72800000000000000200C000000E8030000F401000001010001000100000002033700
      00003F7F89C74104F728000000000000002002080000000000000002
      """;
  private static final String REPLY =
      """
      0306746573742F30090000000000000050F3F1AE5AFED8C706013F7F89C74104F728000000000000004002
      000000090000000000000002CEDA324F9AE76401B6E028FF7680D129025B1963738E05AD2B02020A000000
      040803C503C5011002110200DC220200000002092C0300007111010000000000
      """;

  static byte[] request() {
    Audience audience = new Audience(new int[] {1}, new int[] {2, 3}, new int[] {4});
    Segments pool = new Segments.Pool(RoaringBitmap.bitmapOf(5, 70_000));
    Arc arc = Arc.whole(1).atRate(0.5);
    return new Request(
            9,
            List.of(
                new Question.Sample(audience, pool, arc, 12, 1_000, 500),
                new Question.Count(Audience.EVERYONE, new Segments.Ranked(new int[] {7, 6}), arc),
                new Question.Growth(8, new Segments.All())))
        .toBytes();
  }

  static byte[] reply() {
    SketchBuilder sketch = new SketchBuilder(new Sketch.Terms(Arc.whole(1), 2, 9));
    for (Household household : List.of(Household.of("a"), Household.of("b"))) {
      sketch.add(household.position(), household.placement(), new int[] {900, 3, 200}, 0, 3);
    }
    Tally.Builder tally = new Tally.Builder();
    tally.add(2, 300);
    tally.add(70_000, 1);
    long digest = Request.digestOf(request());
    return new Reply("test/0", 9, digest, 6, List.of(sketch.build()), List.of(tally.build()))
        .toBytes();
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
