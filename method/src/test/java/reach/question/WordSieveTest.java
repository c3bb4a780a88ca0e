package reach.question;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.text.Normalizer;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class WordSieveTest {
  private static List<RoaringBitmap> sift(List<String> words, List<String> texts) {
    return sift(new WordSieve(words, /* normalizes= */ true), texts);
  }

  private static List<RoaringBitmap> sift(WordSieve sieve, List<String> texts) {
    for (int i = 0; i < texts.size(); i++) {
      byte[] padded = ("é" + texts.get(i) + "é").getBytes(UTF_8);
      sieve.offer(i, padded, 2, padded.length - 4);
    }
    return sieve.finish();
  }

  @ParameterizedTest
  @CsvSource({
    "electric,Auto > ELECTRIC cars",
    "STRASSE,Hauptstraße",
    "ẞ,gross",
    "οδος,ΟΔΟΣΤΡΩΜΑ",
    "CAFÉ,café",
    "title,TITLE",
    "𐐨,𐐀"
  })
  void aWordIsFoundInAnyCase(String word, String text) {
    assertThat(sift(List.of(word), List.of("x", text)).getFirst().toArray()).containsExactly(1);
  }

  @ParameterizedTest
  @CsvSource({
    "rosé,ROSÉ fans",
    "việt,Tiếng Việt",
    "한국,한국어",
    "ガス,ｶﾞｽ料金",
    "ＥＶ,ev",
    "ﬁnance,Finance",
    "İZMİR,İzmİr"
  })
  void aWordIsFoundWhateverItsFormAndTheTexts(String word, String text) {
    assertThat(sift(inEveryForm(word), inEveryForm(text)))
        .containsOnly(RoaringBitmap.bitmapOf(0, 1, 2, 3));
  }

  @ParameterizedTest
  @CsvSource({"rose,rosé", "하,한", "カス,カズ"})
  void aLetterIsNotFoundInsideAnother(String word, String text) {
    assertThat(sift(inEveryForm(word), inEveryForm(text))).containsOnly(new RoaringBitmap());
  }

  @Test
  void everyCharacterThatHasOtherFormsIsFoundInEach() {
    for (int character = 0; character <= Character.MAX_CODE_POINT; character++) {
      String text = Character.toString(character);
      if (!Normalizer.isNormalized(text, Normalizer.Form.NFKD)) {
        assertThat(sift(List.of(text), inEveryForm(text)).getFirst().getCardinality())
            .as("U+%04X", character)
            .isEqualTo(4);
      }
    }
  }

  private static List<String> inEveryForm(String text) {
    return Stream.of(Normalizer.Form.values())
        .map(form -> Normalizer.normalize(text, form))
        .toList();
  }

  /// A lone diaeresis becomes a space and a combining one, and U+FDFA 18 characters.
  @Test
  void whatNormalizingMakesOfATextStaysInsideIt() {
    assertThat(sift(List.of("a¨"), List.of("a", "\u0308", "a¨")).getFirst().toArray())
        .containsExactly(2);
    assertThat(
            sift(List.of("\uFDFA"), Collections.nCopies(100, "\uFDFA".repeat(85)))
                .getFirst()
                .getCardinality())
        .isEqualTo(100);
  }

  @Test
  void withoutNormalizingEachFormFindsOnlyItself() {
    var sieve = new WordSieve(List.of("rosé", "rose"), /* normalizes= */ false);
    assertThat(sift(sieve, List.of("rosé", "rose\u0301")))
        .containsExactly(RoaringBitmap.bitmapOf(0), RoaringBitmap.bitmapOf(1));
  }

  @Test
  void theSieveFindsWhatASearchOfEachTextAloneFinds() {
    var random = new Random(1);
    int[] letters = "abzABZ@[`{/sSßéÉΐ日😀 ".codePoints().toArray();
    BiFunction<Integer, Integer, String> text =
        (length, kinds) ->
            new String(random.ints(length, 0, kinds).map(at -> letters[at]).toArray(), 0, length);
    List<String> texts =
        Stream.generate(
                () ->
                    text.apply(1 + random.nextInt(40), random.nextBoolean() ? 13 : letters.length))
            .limit(20_000)
            .toList();
    List<String> words =
        Stream.generate(() -> text.apply(1 + random.nextInt(3), letters.length - 1))
            .limit(30)
            .toList();
    List<String> folded = texts.stream().map(WordSieveTest::fold).toList();
    List<RoaringBitmap> found = sift(words, texts);
    for (int i = 0; i < words.size(); i++) {
      String word = fold(words.get(i));
      assertThat(found.get(i).toArray())
          .as(word)
          .isEqualTo(
              IntStream.range(0, texts.size())
                  .filter(at -> folded.get(at).contains(word))
                  .toArray());
    }
  }

  private static String fold(String text) {
    return text.toUpperCase(Locale.ROOT);
  }
}
