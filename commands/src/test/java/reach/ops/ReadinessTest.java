package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import org.junit.jupiter.api.Test;
import reach.catalog.recovery.history.IncarnationTracker;
import reach.cluster.Member;
import reach.ops.blueprint.LocalRoles;

class ReadinessTest {
  @Test
  void nobodyIsAskedToFoundAClusterThatWasJustFounded() {
    var unready = new LinkedHashMap<Member, String>();
    unready.put(LocalRoles.founders(3, 7400).getFirst(), IncarnationTracker.BLANK);

    assertThat(Readiness.describe(unready, /* founded= */ true)).doesNotContain("reach init");
    assertThat(Readiness.describe(unready, /* founded= */ false)).contains("reach init");
  }
}
