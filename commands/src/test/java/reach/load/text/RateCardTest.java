package reach.load.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/// In these cards, a tilde ends a line.
class RateCardTest {
  /// The rows as `segment>name>cpm`, or the first fault.
  private static String read(byte[] card, String... options) throws IOException {
    List<String> rows = new ArrayList<>();
    var bad =
        RateCard.read(
            new ByteArrayInputStream(card),
            CommandLine.populateCommand(new RateCard.Options(), options),
            "known"::equals,
            _ -> {},
            row ->
                rows.add(
                    String.join(
                        ">",
                        new String(row.segment(), UTF_8),
                        new String(row.name(), UTF_8),
                        row.cpm())));
    return bad.isEmpty() ? String.join("~", rows) : bad.getFirst().detail();
  }

  private static String read(String card, String... options) throws IOException {
    return read(card.replace('~', '\n').getBytes(UTF_8), options);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "segment,name,cpm~a,Autos,2.8~,,~",
        "segment,name,cpm,~a,Autos,2.8,~",
        "Rates for 2027~~Segment ID,Segment Name,CPM ($)~a,Autos,2.8~",
        "segment,name,cpm,notes~a,Autos,2.8,new~",
        "sep=;~segment;name;cpm~a;Autos;2,80 €~",
        "segment, name, cpm~a, Autos, 2.8~segment, name, cpm~",
        "segment,name,cpm~a,Autos,2.8000~",
        "segment,name,cpm~a,Autos,$2.80~",
        "segment,name,type,model,cpm~a,Autos,Segment,CPM,2.8~",
        "segment,name,CPM (USD)~a,Autos,$2.80~",
        "segment,name,cpm~a,Autos,.28E1~",
        "segment,name,cpm~a,Autos,2.7999999999999998~"
      })
  void aCardAsToolsSaveItGivesTheCleanCardsRows(String card) throws IOException {
    assertThat(read(card)).isEqualTo("a>Autos>2.8");
  }

  @Test
  void aSegmentMayBeRepeatedAlikeOrWhereNoColumnIsIgnored() throws IOException {
    assertThat(read("segment,name,cpm,yr~a,x,8,27~a,x,8.0,25")).isEqualTo("a>x>8~a>x>8");
    assertThat(read("segment,name,cpm~a,x,8~a,x,2")).isEqualTo("a>x>8~a>x>2");
  }

  @Test
  void utf16IsReadAndAnotherEncodingIsNamed() throws IOException {
    String card = "segment\tname\tcpm\na\tCafé\t1\n";
    assertThat(read(card.getBytes(UTF_16))).isEqualTo("a>Café>1");
    assertThat(read(card.getBytes(ISO_8859_1))).contains("not valid UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          segment,name,cpm~a,\\N,1                 @ missing value
          segment,name,cpm~a,#N/A,1               @ missing value
          segment,name,cpm~a,x,2.8005             @ three decimals
          segment;name;cpm~a;x;1,000              @ decimals or thousands
          segment,name,cpm~a,x,$1~b,x,€1          @ one currency
          segment,name,cpm~a,x,$1~b,x,JPY 300     @ one currency
          segment,name,CPM (USD)~a,x,¥300         @ one currency
          segment,name,cpm~a,x,1.25~b,x,75¢       @ in cents
          segment,name,cpm~a,"Game,1~b,TV 55",2   @ swallow the rows
          segment,name,cpm~a,x,1~segment,cpm,name @ second header
          segment,name,cpm,~a,x,2,8               @ no column's name
          segment,name,cpm,notes~a,x,2,8,         @ no column's name
          segment,name,cpm,valid_to~a,x,1,2025    @ only the current rows
          segment,name,cpm,state~a,x,1,Expired    @ only the current rows
          segment,name,cpm,flag~a,x,8,1~a,x,2,0   @ only the current rows
          segment,name,cpm,ccy~a,,2,USD~b,,9,JPY  @ one currency
          segment,name,cpm,yr~a,x,8,27~a,x,2,25   @ only the current rows
          ,segment,name,cpm~27,a,x,8~25,a,x,2     @ only the current rows
          segment,name,cpm,yr~a,x27,2.75,27~a,x26,2.85,26 @ only the current rows
          segment,name,cpm,,~a,x,8,,27~a,x,2,,25  @ only the current rows
          segment,name,cpm,size,~a,x,8,3,~a,x,2,3,25 @ only the current rows
          segment,name,cpm,,~a,,2,,USD~b,,9,,JPY  @ one currency
          segment,name,price~a,x,1                @ may hold the cpm
          a,x,1~segment,name,cpm~b,x,1            @ header is below it
          segment,name,cpm~a,'18-22 Kia,1~b,24,1  @ --no-apostrophes
          a/1,1~segment,name,cpm~b,x,1            @ header is below it
          segment,name,cpm~a,'96 Olympics,1       @ --no-apostrophes
          segment,name,cpm~a,'80s hits,1~'7,x,1   @ --no-apostrophes
          """)
  void aCardWithTwoReadingsIsRefusedWithItsCause(String card, String cause) throws IOException {
    assertThat(read(card)).contains(cause);
  }

  @Test
  void aDatabasesEscapesAreRefusedUnlessTheyAreMeant() throws IOException {
    String card = "segment\tname\tcpm~a\tWomen\\'s shoes\t2~";
    assertThat(read(card)).contains("the name", "backslash", "--verbatim-ids");
    assertThat(read("segment\tname\tcpm~a\\'s\tx\t2~")).contains("the segment", "backslash");
    assertThat(read("segment,name,cpm~a,Autos\\, Luxury,2~")).contains("backslash");
    assertThat(read(card, "--verbatim-ids")).isEqualTo("a>Women\\'s shoes>2");
    assertThat(read("segment,name,cpm~a,AC\\DC,2~")).isEqualTo("a>AC\\DC>2");
    assertThat(read("segment\tsize\tname~a\t3\tWomen\\'s shoes~")).contains("backslash");
    assertThat(read("segment,size,name,cpm~a,3,CORP\\tom,2~")).isEqualTo("a>CORP\\tom>2");
  }

  @Test
  void aQuotedCellMayFollowASpace() throws IOException {
    assertThat(read("segment,name,cpm~a, \"A b\", 2~b, \"55\"\" TV\" , \"3\"~"))
        .isEqualTo("a>A b>2~b>55\" TV>3");
    assertThat(read("segment,name,cpm~a,\" \"\"A b\"\"\",2~b, \"Big\" TVs,3~"))
        .isEqualTo("a> \"A b\">2~b> \"Big\" TVs>3");
  }

  @Test
  void aNameMayGoOnInALineThatIsJustLikeARowUnlessThatCouldHideDetails() throws IOException {
    assertThat(read("segment,name,cpm,note~cars,x,2,\"Sources~web,app,tv,radio\"~"))
        .isEqualTo("cars>x>2");
    assertThat(read("segment,cpm,name~cars,2,\"Sources~web,app,tv\"~")).startsWith("cars>Sources");
    assertThat(read("segment,cpm,name~cars,2,\"Game~known,3,TV 55\"~")).contains("swallow");
  }

  @Test
  void aColumnThatEndsNoRowMayBeIgnored() throws IOException {
    String card = "segment,name,cpm,TTL (days)~a,x,2,30~";
    assertThat(read(card)).contains("--ignore-column \"TTL (days)\"").doesNotContain("pairs");
    assertThat(read(card, "--ignore-column", "TTL (days)")).isEqualTo("a>x>2");
    assertThat(read("segment,name,match rate~a,x,2~", "--ignore-column", "match rate"))
        .isEqualTo("a>x>null");
  }

  @Test
  void anEmptyLastColumnLetsTheLastRowWin() throws IOException {
    assertThat(read("segment,name,cpm,~a,x,8,~a,x,2,~")).isEqualTo("a>x>8~a>x>2");
  }

  @Test
  void aCardWhoseCellsAreQuotedShowsACutInsideItsLast() throws IOException {
    assertThat(read("segment,name,cpm~a,x,\"8\"~b,y,\"12.5")).contains("never closed");
  }

  @Test
  void apostrophesAreJudgedByTheCellsAndNotByAColumnOfSizes() throws IOException {
    assertThat(read("segment,name,cpm~'7101,'18-24,4")).isEqualTo("7101>18-24>4");
    assertThat(read("Segment,Name,Size,CPM~a,'80s hits,1.2M,2")).isEqualTo("a>'80s hits>2");
    assertThat(read("segment,size,name,cpm~a,3,'80s hits,2~b,3,''90s,2"))
        .isEqualTo("a>80s hits>2~b>'90s>2");
    assertThat(read("segment,size,cpm,name~'90s,3,2,x")).isEqualTo("90s>x>2");
    byte[] card = "segment,name,cpm\na,'96 Olympics,1\n".getBytes(UTF_8);
    assertThat(read(card, "--apostrophes")).isEqualTo("a>'96 Olympics>1");
    assertThat(read(card, "--no-apostrophes")).isEqualTo("a>96 Olympics>1");
  }
}
