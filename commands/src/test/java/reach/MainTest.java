package reach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.DefaultLocale;

class MainTest {
  @Test
  void aDateInAnotherFormIsRefusedWithAnExample() {
    assertThatThrownBy(() -> Main.commandLine().parseArgs("load", "--day", "1/5/2027", "a.csv"))
        .hasMessageEndingWith("'--day': '1/5/2027' is not a date such as 2027-01-05");
  }

  @Test
  void helpGivesNoDefaultForWhatMustBeGiven() {
    var commands = Main.commandLine().getSubcommands();
    assertThat(commands.get("prune").getUsageMessage()).doesNotContain("Default:");
    assertThat(commands.get("node").getUsageMessage()).doesNotContain("Default:");
  }

  @Test
  void helpNamesTheNarrowRoleThatIsEnough() {
    var commands = Main.commandLine().getSubcommands();
    assertThat(commands.get("erase").getUsageMessage()).contains("role eraser");
    assertThat(commands.get("backup").getUsageMessage()).contains("role backup");
  }

  @Test
  @DefaultLocale("ar-EG")
  void numbersKeepTheirDigitsInEveryLanguage() {
    assertThat("%d".formatted(7)).isNotEqualTo("7");
    var _ = Main.commandLine();
    assertThat("%,d".formatted(7_000)).isEqualTo("7,000");
    var printed = new StringWriter();
    new PrintWriter(printed).printf("%d", 7);
    assertThat(printed).hasToString("7");
  }
}
