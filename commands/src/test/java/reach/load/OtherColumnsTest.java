package reach.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A column stops a load only if it may speak of the row's pair.
class OtherColumnsTest {
  private static Loaded load(String column, String one, String other) {
    return Loaded.text("segment,household,%s\na,h1,%s\na,h2,%s\n".formatted(column, one, other));
  }

  @ParameterizedTest
  @CsvSource({
    "event_name,add_to_cart,remove_from_cart",
    "event,Product Added,Product Removed",
    "event,Viewed,Removed from Wishlist",
    "decline_reason,None given,Card Expired",
    "last_visit_end_time,2027-01-08,2027-01-09",
    "leaseEndDate,2027-01-08,2027-01-09",
    "flight_type,D,I",
    "political_affiliation,D,I",
    "payment_method,C,D",
    "first_name,Ana,Del",
    "origin,JFK,DEL",
    "sales_rep,Ana,Del",
    "event,Viewed,Removed from shopping cart",
    "test_group,A,D"
  })
  void oneWithASubjectOfItsOwnIsIgnored(String column, String one, String other) {
    assertThat(load(column, one, other).saved()).containsExactly("a>h1", "a>h2");
  }

  @ParameterizedTest
  @CsvSource({
    "event_name,added,removed_from_spring_audience",
    "event,Joined,Manually Removed",
    "note,New,Account Deleted",
    "membership_end_time,,2027-01-09",
    "dw_end_date,,2027-01-09",
    "_end_dt,,2027-01-09",
    "rec_type,I,D",
    "RECORDTYPE,I,D",
    "_c2,ins,del",
    "sync_mode,add,drop",
    "event,Added to Spring Sale,Removed from Spring Sale",
    "event,Viewed,Removed from Cart Abandoners",
    "event,Newsletter Subscribed,Newsletter Unsubscribed",
    "event,Journey Entered,Journey Exited",
    "event,Lead Added,Lead Removed",
    "enrollment_end_date,,2026-01-09",
    "cohort_exit_date,,2026-01-09",
    "aktion,A,D",
    "tipo_operacion,I,D",
    "richtung,+,-",
    "aktion,add,del",
    "feed_action,A,D",
    "action_name,A,R",
    "import_mode,I,D",
    "upload_type,ADD,DROP",
    "order_action,A,D"
  })
  void oneThatMaySpeakOfThePairIsNot(String column, String one, String other) {
    assertThat(load(column, one, other).refusal()).contains("--ignore-column");
  }

  @Test
  void theThreeLettersOfALogCountUnderAnyName() {
    String text = "segment,household,aenderung\na,h1,I\na,h2,U\na,h3,D\n";
    assertThat(Loaded.text(text).refusal()).contains("only D, I, U");
  }

  @Test
  void aFirstColumnThatIsNotReadMayHoldAnyText() {
    String rows = "12 Elm St,cars,4100200\n#4/12 Elm St,cars,4100201\nTotal,vans,4100202\n";
    String text = "place,segment,household\n" + rows + "Shell,vans,4100203\n";
    assertThat(Loaded.text(text).saved()).hasSize(4);
    assertThat(Loaded.text(text + "Total,2,4\n").refusal()).contains("row of totals");
    assertThat(Loaded.text(text + "#Shell,vans,4100204\n").refusal()).contains("comment");
  }
}
