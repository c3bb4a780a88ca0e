package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import reach.api.SignOnSettings.Grant;

class SignOnCommandTest {
  @Test
  void groupsAndPrefixesMayHoldTheGrantsOwnPunctuation() {
    assertThat(SignOnCommand.grant("cn=ads,ou=groups=planner:a=b/,c:d/"))
        .isEqualTo(new Grant("cn=ads,ou=groups", "planner", List.of("a=b/", "c:d/")));
    assertThat(SignOnCommand.grant("cn=backup=eraser"))
        .isEqualTo(new Grant("cn=backup", "eraser", null));
  }

  @Test
  void anUnsetVariableGrantsNoMoreThanWasMeant() {
    assertThat(SignOnCommand.grant("ads=planner:").prefixes()).containsExactly("");
    for (String wrong : List.of("=planner", "ads=", "ads", "ads=planners")) {
      assertThatThrownBy(() -> SignOnCommand.grant(wrong)).hasMessageContaining("GROUP=ROLE");
    }
  }
}
