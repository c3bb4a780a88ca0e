package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/// Households that a tool has changed, and ordinary ones that look a little like them.
class ChangedIdsTest {
  private static final int ROWS = 300;

  interface Source extends Function<Random, String> {}

  private static final List<Source> ORDINARY =
      List.of(
          random -> hex(random, 32),
          random -> hex(random, 20),
          random -> hex(random, 16),
          random -> hex(random, 12),
          random -> Long.toHexString(random.nextLong()),
          random -> base64(random, 32),
          random -> base64(random, 16),
          random -> base64(random, 10 + random.nextInt(60)),
          random -> Base64.getUrlEncoder().withoutPadding().encodeToString(bytes(random, 32)),
          random -> new UUID(random.nextLong(), random.nextLong()).toString(),
          random -> new UUID(random.nextLong(), random.nextLong()) + "-" + random.nextInt(99),
          random -> (hex(random, 8) + "-" + hex(random, 8)).toUpperCase(Locale.ROOT),
          random -> "DEUTDEFFXXX-" + random.nextInt(1_000),
          random -> "" + ((random.nextLong(1L << 35, 1L << 36) << 24) | 384),
          random -> "id-" + hex(random, 16),
          random -> "" + random.nextLong(),
          random -> "" + random.nextLong(1L << 50, 1L << 54),
          random -> "" + (random.nextLong(1L << 38, 1L << 40) << 22),
          random -> new BigInteger(104, random).toString(),
          random -> "" + random.nextInt(1_000_000),
          random -> address(random));

  static Stream<Arguments> changes() {
    return Stream.of(
        change("nearly a digest", random -> new BigInteger(256, random).toString(16)),
        change("masked", random -> random.nextInt(2_000_000, 9_999_999) + "XXX"),
        change("nearly a digest", random -> new BigInteger(bytes(random, 16)).toString(16)),
        change(
            "nearly a UUID",
            random -> new UUID(random.nextLong(), 1L << 63).toString().replaceFirst("^0", "")),
        change("nearly a digest", random -> base64(random, 32).replace("+", "")),
        change(
            "nearly a digest", random -> base64(random, 32).replace("=", "").replace("/", "%2F")),
        change("nearly an address", random -> address(random).replace('+', ' ')),
        change("escapes", random -> base64(random, 32).replace('+', ' ')),
        change("escapes", random -> base64(random, 20).replace("/", "\\/")),
        change("escapes", random -> base64(random, 16).replace("=", "&#61;")),
        change("escapes", random -> URLEncoder.encode(base64(random, 32), UTF_8)),
        change("escapes", random -> URLEncoder.encode(address(random), UTF_8)),
        change("all round", random -> random.nextLong(1L << 48, 1L << 49) + "0"),
        change("all round", random -> "" + (long) (double) random.nextLong()),
        change(
            "all round",
            random ->
                BigDecimal.valueOf((double) random.nextLong(1L << 62)).toBigInteger().toString()),
        change("masked", random -> address(random).replaceFirst("(?<=.).*@", "*****@")),
        change("masked", random -> "555-XXX-" + random.nextInt(10_000)),
        change("masked", random -> "XXXXXXXXXXXX" + random.nextInt(10_000)),
        change("masked", random -> address(random).replace("nn", "xxx")),
        change("one case", random -> base64(random, 32).toLowerCase(Locale.ROOT)),
        change("masked", random -> "XXX-XX-" + random.nextInt(10_000)),
        change(
            "not its bytes",
            random -> Base64.getEncoder().encodeToString(hex(random, 16).getBytes(UTF_8))),
        change(
            "not its bytes", random -> HexFormat.of().formatHex(hex(random, 32).getBytes(UTF_8))));
  }

  private static Arguments change(String cause, Source source) {
    return arguments(cause, source);
  }

  @ParameterizedTest
  @MethodSource("changes")
  void aChangedIdIsRefusedWithItsCause(String cause, Source source) {
    String pairs = pairs(source);
    assertThat(Loaded.text(pairs).refusal()).contains(cause);
    assertThat(Loaded.erase(pairs, "--ignore-column=segment").refusal()).contains(cause);
    assertThat(Loaded.text(pairs, "--verbatim-ids").saved()).hasSize(ROWS);
  }

  @Test
  void aDigestThatIsBrokenIntoLinesIsRefused() {
    var random = new Random(1);
    for (int width : List.of(64, 76)) {
      var encoder = Base64.getMimeEncoder(width, "\n".getBytes(UTF_8));
      for (int digests : List.of(2, 50)) {
        String list =
            Stream.generate(() -> encoder.encodeToString(bytes(random, 64)) + "\n")
                .limit(digests)
                .collect(joining());
        assertThat(Loaded.text(list, "--segment=s", "--mixed-ids").refusal()).contains("two lines");
      }
    }
  }

  @Test
  void anyTwoOrdinaryKindsLoadTogether() {
    for (Source one : ORDINARY) {
      for (Source other : ORDINARY) {
        String pairs = pairs(random -> (random.nextBoolean() ? one : other).apply(random));
        assertThat(Loaded.text(pairs).saved()).hasSize(ROWS);
      }
    }
  }

  @Test
  void aCounterInRoundStepsLoadsUnlessRoundingHasMergedItsNumbers() {
    var counter = new AtomicLong(4_000_000_000_000_000L);
    assertThat(Loaded.text(pairs(_ -> "" + counter.addAndGet(10))).saved()).hasSize(ROWS);
    assertThat(Loaded.text(pairs(_ -> counter.addAndGet(3) / 10 + "0")).refusal())
        .contains("all round");
  }

  @Test
  void twoFilesMayNotSpellOneUuidInTwoWays(@TempDir Path folder) throws IOException {
    String dashed = pairs(random -> new UUID(random.nextLong(), random.nextLong()).toString());
    Path one = Files.writeString(folder.resolve("a.csv"), dashed);
    Path twins = Files.writeString(folder.resolve("b.csv"), dashed.replace("-", ""));
    Path others = Files.writeString(folder.resolve("c.csv"), pairs(random -> hex(random, 16)));

    Loaded both = Loaded.files(one, twins);
    assertThat(both.pairs()).isEmpty();
    assertThat(both.report().errors()).anyMatch(error -> error.contains("count twice"));
    assertThat(Loaded.files(one, others).saved()).hasSize(2 * ROWS);
    String mixed = dashed + dashed.replace("-", "").replace("segment,household\n", "");
    assertThat(Loaded.text(mixed, "--verbatim-ids").saved()).hasSize(2 * ROWS);
    assertThat(Loaded.text(mixed, "--remove").saved()).hasSize(2 * ROWS);
    assertThat(Loaded.erase(mixed, "--ignore-column=segment").saved()).hasSize(2 * ROWS);
  }

  private static String pairs(Source source) {
    var random = new Random(1);
    return Stream.generate(() -> "s," + source.apply(random) + "\n")
        .limit(ROWS)
        .collect(joining("", "segment,household\n", ""));
  }

  private static String address(Random random) {
    return "ann"
        + random.nextInt(100_000)
        + (random.nextInt(9) == 0 ? "+news" : "")
        + "@example.com";
  }

  private static String hex(Random random, int bytes) {
    return HexFormat.of().formatHex(bytes(random, bytes));
  }

  private static String base64(Random random, int bytes) {
    return Base64.getEncoder().encodeToString(bytes(random, bytes));
  }

  private static byte[] bytes(Random random, int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
