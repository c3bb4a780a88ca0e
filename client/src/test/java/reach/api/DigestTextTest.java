package reach.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestTextTest {
  @ParameterizedTest
  @ValueSource(ints = {16, 20, 32, 64})
  void everyFormConvertsToEveryOtherAsTheLibraryWritesIt(int bytes) {
    var random = new Random(bytes);
    for (int trial = 0; trial < 500; trial++) {
      byte[] digest = new byte[bytes];
      random.nextBytes(digest);
      String standard = Base64.getEncoder().encodeToString(digest);
      String url = Base64.getUrlEncoder().encodeToString(digest);
      String hex = HexFormat.of().formatHex(digest);
      Map<DigestForm, String> forms =
          Map.of(
              DigestForm.HEX, hex,
              DigestForm.BASE64, standard,
              DigestForm.BASE64URL, url,
              DigestForm.BASE64_UNPADDED, standard.replace("=", ""),
              DigestForm.BASE64URL_UNPADDED, url.replace("=", ""));
      for (String written : forms.values()) {
        forms.forEach(
            (form, text) -> assertThat(DigestText.converted(written, form)).isEqualTo(text));
      }
      assertThat(DigestText.converted(hex.toUpperCase(Locale.ROOT), DigestForm.BASE64))
          .isEqualTo(standard);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "q6urq6urq6urq6urq6urqx==",
        "q6urq6urq6urq6urq6urqx",
        "q6urq6urq6urq6urq6urqw=",
        "q6urq6urq6urq6urq6urqw=A",
        "q6urq6urq6urq6urq6urqwA=",
        "q6urq6urq6urq6urq6urqwAA",
        "q6ur+6ur_6urq6urq6urqw==",
        "q6ur.6urq6urq6urq6urqw==",
        "q6uré6urq6urq6urq6urw==",
        "q6urq6urq6urq6urq6urq===",
        "123e4567-e89b-12d3-a456-426614174000-abcde0",
        "123e4567-e89b-12d3-a456-426614174000-001",
        "abababababababababababababababag"
      })
  void anIdThatNoEncoderWritesHasNoOtherForm(String id) {
    assertThat(DigestText.formOf(id)).isNull();
    assertThat(DigestText.everyFormOf(id)).containsExactly(id);
  }
}
