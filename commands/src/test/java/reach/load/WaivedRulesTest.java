package reach.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reach.api.AllowedSegment;
import reach.api.BatchOption;

class WaivedRulesTest {
  @Test
  void aGatewayIsToldToWaiveOnlyWhatTheUserHas() {
    assertThat(Loaded.options("--trim", "--fold-case").waivedRules()).isEmpty();
    assertThat(Loaded.options("--no-trim").waivedRules()).containsExactly(BatchOption.PADDED_IDS);
    assertThat(Loaded.options("--verbatim-ids").waivedRules())
        .containsExactly(BatchOption.VERBATIM_IDS);
    assertThat(Loaded.options("--allow-segment=NA", "--mixed-ids").waivers())
        .containsExactly(new AllowedSegment("NA"));
  }

  @Test
  void onlyDigestsArePutInUpperCase() {
    String rows = "segment,household\na,h-b\na," + "aB".repeat(16) + "\n";
    assertThat(Loaded.text(rows, "--upper-case").saved())
        .containsExactly("a>h-b", "a>" + "AB".repeat(16));
  }
}
