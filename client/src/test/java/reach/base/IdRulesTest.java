package reach.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import reach.base.IdRules.Artifact;

class IdRulesTest {
  private static final String DIGEST = "0cc175b9c0f1b6a831c399e269772661";

  private final IdRules rules = new IdRules();

  @Test
  void eachKindOfArtifactIsFound() {
    assertAll(Artifact.PADDING, " 1", "household-1 ", "1\u00a0", "\th");
    assertAll(Artifact.CONTROL_CHARACTER, "h\0", "long/list\2b", "a\nb", "\uFEFFa", "a\u200E");
    assertAll(Artifact.REPLACEMENT_CHARACTER, "caf\uFFFD");
    assertAll(Artifact.NULL_MARKER, "\\N", "NULL", "null", "None", "nan", "NA", "<NA>", "(null)");
    assertAll(Artifact.QUOTES, "=\"0012\"", "'a'", "b'a'", "UUID('a')", "np.int64(1)", "'007");
    assertAll(Artifact.BRACKETS, "[a]", "[a", "b]", "{1}", "(1,)", "('a'", "[B@1b6d3586");
    assertAll(Artifact.SPREADSHEET_VALUE, "1.23457E+11", "1,2e+15", "1.0E9", "-12.0", "1,234");
    assertAll(Artifact.SPREADSHEET_VALUE, "1\u00a0234", "#N/A", "#REF!", "5-Jan", "1e+05");
    assertAll(Artifact.SPREADSHEET_VALUE, "1.001", "1.234.567.890", "\uFF11\uFF12");
    assertAll(Artifact.PRINTED_OBJECT, "set()", "character(0)", "WrappedArray(a)", "Some(7)");
    assertAll(Artifact.BYTES_PREFIX, "0x" + DIGEST, "0X" + DIGEST, "\\x" + DIGEST);
    assertAll(Artifact.QUOTES, "X'" + DIGEST + "'");
    assertAll(Artifact.CHECKSUM_LINE, DIGEST + "  -", DIGEST + " *a.txt", "(stdin)= " + DIGEST);
    assertAll(Artifact.ESCAPE, "home\\");
    assertAll(Artifact.RULE_LINE, "-------", "===", ":---");
  }

  @Test
  void whatExportersPutAroundAHouseholdOrInItsPlaceIsFound() {
    assertAll(Artifact.TEXT_GUARD, "'+15550100", "'-5", "'=a", "'@ann", "'" + DIGEST);
    assertAll(Artifact.NULL_MARKER, "?", ".", "***", "_NULL_", "__DEFAULT_PARTITION__");
    assertAll(Artifact.PRINTED_OBJECT, "ObjectId(65a1)", "bytearray(b'a')", "Id[value=7]");
    assertAll(Artifact.PRINTED_OBJECT, "<memory at 0x7f3a>", "<Buffer 0a 1b>", "32 bytes");
    assertAll(Artifact.SHORTENED, DIGEST + "...");
  }

  @Test
  void aSegmentMayBeNamedAsNoHouseholdIs() {
    for (String id : List.of("'90s", "age(18-24)", "<25>", "coming-soon...")) {
      assertThat(rules.inSegment(id.getBytes(UTF_8), 0, id.length())).as(id).isNull();
    }
  }

  @Test
  void lookAlikesPass() {
    assertAll(null, "iab:12", "auto\\suv", "007", "3e5", "10.0.0.0", "#sale", "-5", "18-24", "1.5");
    assertAll(null, "TV 55\"", "'90s music", "[US] cars [new]", "(18, 25]", "cars (new)", "été");
    assertAll(null, "0x1f", "4x4", "cars(new)", "1x" + DIGEST, DIGEST + " 90210");
    assertAll(
        null,
        "nullable",
        "info",
        "192.168.100.255",
        "Nan",
        "none",
        "+/9z==",
        "o'brien",
        "a,b",
        "<b>x</b>",
        DIGEST);
  }

  @Test
  void digestsPassInAnyCaseAndOnlyTheyAreFolded() {
    String upper = DIGEST.toUpperCase(Locale.ROOT);
    assertAll(null, upper, "1".repeat(32), "abc", upper);
    assertAll(null, DIGEST, "aB".repeat(16), "123e4567-e89b-12d3-a456-426614174000");
    assertThat(Stream.of(upper, "ABC").map(IdRules::foldDigest)).containsExactly(DIGEST, "ABC");
  }

  @Test
  void everyByteAtEveryPlaceOfADigestIsJudgedAndFoldedAsTextWouldBe() {
    for (int length = 32; length <= 41; length++) {
      for (int at = 1; at <= length; at++) {
        for (int odd = 0; odd < 256; odd++) {
          byte[] bytes = new byte[length + 2];
          Arrays.fill(bytes, 1, length + 1, (byte) "9-fA".charAt(length % 4));
          bytes[at] = (byte) odd;
          expectAsText(bytes, length);
        }
      }
    }
  }

  /// @param bytes an ID between two zeros
  private static void expectAsText(byte[] bytes, int length) {
    String text = new String(bytes, ISO_8859_1);
    String lower = text.toLowerCase(Locale.ROOT);
    String upper = text.toUpperCase(Locale.ROOT);
    int cases =
        (text.equals(upper) ? 0 : DigestCases.LOWER) | (text.equals(lower) ? 0 : DigestCases.UPPER);
    boolean isDigest = text.matches("\0[\\p{XDigit}-]+\0");
    assertThat(IdRules.digestCase(bytes, 1, length)).isEqualTo(isDigest ? cases : 0);
    if (isDigest) {
      IdRules.putInCase(DigestCases.UPPER, bytes, 1, length);
      assertThat(new String(bytes, ISO_8859_1)).isEqualTo(upper);
      IdRules.putInCase(DigestCases.LOWER, bytes, 1, length);
      assertThat(new String(bytes, ISO_8859_1)).isEqualTo(lower);
    }
  }

  @Test
  void quickTestNeverHidesARule() {
    List<String> parts =
        Stream.concat(
                Stream.of(
                    "123", "null", "NA", "Jan", "np.a", "household", "undefined", "inf", "E+"),
                "01.,-+eEbN \"'`[](){}<>#!\\=:_/\0\177é".chars().mapToObj(Character::toString))
            .toList();
    var random = new Random(1);
    for (int trial = 0; trial < 200_000; trial++) {
      var id = new StringBuilder();
      random.ints(1 + random.nextInt(4), 0, parts.size()).forEach(at -> id.append(parts.get(at)));
      assertAll(IdRules.in(id.toString(), /* isSegment= */ false), id.toString());
    }
  }

  private void assertAll(@Nullable Artifact expected, String... ids) {
    for (String id : ids) {
      byte[] bytes = ("\0" + id + "\0").getBytes(UTF_8);
      assertThat(rules.inHousehold(bytes, 1, bytes.length - 2)).as(id).isEqualTo(expected);
    }
  }
}
