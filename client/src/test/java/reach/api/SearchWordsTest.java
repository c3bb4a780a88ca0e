package reach.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SearchWordsTest {
  /// A Japanese keyboard types the wide space, and pasted text often has the no-break one.
  @Test
  void everyKindOfSpaceSeparatesWords() {
    assertThat(SearchWords.split("words", " 電気\u3000購入  electric\u00A0car\tbuyers "))
        .containsExactly("電気", "購入", "electric", "car", "buyers");
  }
}
