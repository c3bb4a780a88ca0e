package reach.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import reach.io.s3.S3Access;

class S3AccessTest {
  @Test
  void aWrappedSessionTokenIsRefusedWithoutBeingShown() {
    assertThatThrownBy(() -> withToken("first\nsecond"))
        .hasMessageContaining("line break")
        .hasMessageNotContainingAny("first", "second");
  }

  @Test
  void oneThatOnlyEndsItsLineIsTaken() {
    assertThat(withToken("whole\n").sessionToken()).startsWith("whole");
  }

  private static S3Access withToken(String token) {
    return new S3Access("", S3Access.DEFAULT_REGION, "id", "secret", token);
  }
}
