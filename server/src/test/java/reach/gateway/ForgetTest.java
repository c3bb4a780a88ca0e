package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.manifest.Command;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// Forgetting a name that is no member's.
class ForgetTest extends WithGateway {
  @Test
  void anUnknownNameIsKeptOutOnlyOnRequestAndAfterTheUpgrade() {
    assertThat(problem(forget("late?unjoined=true"), 409)).contains("reach upgrade");
    server
        .backend
        .manifest()
        .submit(
            new Command.Found("first", SketchSpec.DEFAULT, FormatLevel.THIRD),
            Deadline.after(Duration.ofSeconds(30)));

    problem(forget("late"), 404);
    assertThat(server.machine.layout().isForgotten("late")).isFalse();
    json(forget("late?unjoined=true"), 200);
    assertThat(server.machine.layout().isForgotten("late")).isTrue();
  }

  private HttpResponse<String> forget(String path) {
    return server.send(server.request("/v1/nodes/" + path).DELETE());
  }
}
