package reach.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PrefixCoverTest {
  @Test
  void fewIdsStandForThemselvesAndManyForTheirProviders() {
    assertThat(cover(List.of("b/1", "a/1", "a/12", "a/"))).containsExactly("a/", "b/1");
    assertThat(cover(IntStream.range(0, 40).mapToObj(n -> (n % 2 == 0 ? "a/" : "b/") + n).toList()))
        .containsExactly("a/", "b/");
  }

  @Test
  void idsOfEveryLengthStayCoveredWhenTheyGiveWayToTheirProviders() {
    for (int length = 3; length < 40; length++) {
      String rest = "x".repeat(length - 2);
      List<String> others = IntStream.range(0, 8).mapToObj(n -> "b/" + n + rest).toList();
      var cover = new PrefixCover().addAll(List.of("a/" + rest)).addAll(others);
      assertThat(cover.toList()).as("%d bytes", length).containsExactly("a/", "b/");
    }
  }

  @Test
  void aFewShortPrefixesCoverAnyIds() {
    var random = new Random(1);
    List<String> letters = List.of("a", "b", "/", "é", "è", "😀", "😁", "x".repeat(20));
    for (int round = 0; round < 2_000; round++) {
      var ids = new ArrayList<String>();
      String start = letters.get(random.nextInt(letters.size()));
      for (int count = 1 + random.nextInt(40); count > 0; count--) {
        var id = new StringBuilder(start);
        random
            .ints(random.nextInt(10), 0, letters.size())
            .forEach(at -> id.append(letters.get(at)));
        ids.add(id.toString());
      }
      List<String> prefixes = cover(ids);
      assertThat(prefixes).hasSizeBetween(1, 8).allMatch(prefix -> prefix.startsWith(start));
      assertThat(String.join("", prefixes).getBytes(UTF_8)).hasSizeLessThanOrEqualTo(256);
      assertThat(ids).allMatch(id -> prefixes.stream().anyMatch(id::startsWith));
    }
  }

  private static List<String> cover(List<String> ids) {
    return new PrefixCover().addAll(ids).toList();
  }

  @Test
  void theBytesAroundAnIdMakeNoDifference() {
    var random = new Random(1);
    for (int run = 0; run < 2_000; run++) {
      var alone = new PrefixCover();
      var inRows = new PrefixCover();
      for (int left = random.nextInt(30); left > 0; left--) {
        byte[] row = new byte[40];
        for (int at = 0; at < row.length; at++) {
          row[at] = (byte) (random.nextInt(8) == 0 ? "b/".charAt(random.nextInt(2)) : 'a');
        }
        int length = 4 + random.nextInt(16);
        inRows.add(row, 3, length);
        // At the very end of an array, a short ID is compared byte by byte.
        alone.add(Arrays.copyOf(row, 3 + length), 3, length);
      }
      assertThat(inRows.toList()).isEqualTo(alone.toList());
    }
  }
}
