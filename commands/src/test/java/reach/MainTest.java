package reach;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MainTest {
  @Test
  void aDateInAnotherFormIsRefusedWithAnExample() {
    assertThatThrownBy(() -> Main.commandLine().parseArgs("load", "--day", "1/5/2027", "a.csv"))
        .hasMessageEndingWith("'--day': '1/5/2027' is not a date such as 2027-01-05");
  }
}
