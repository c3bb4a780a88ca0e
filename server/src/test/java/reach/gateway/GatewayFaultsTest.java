package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;

import io.javalin.http.servlet.JavalinServlet;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import kotlin.Lazy;
import org.junit.jupiter.api.Test;

class GatewayFaultsTest extends WithGateway {
  /// Requests that meet while Javalin fills this field get a bare 500.
  @Test
  void theServerIsSetUpBeforeTheFirstClientComes() throws ReflectiveOperationException {
    Object servlet = server.gateway.server().unsafe.servlet.getValue().getServlet();
    Object http = servlet instanceof JavalinServlet ? servlet : field(servlet, "httpServlet");
    assertThat(((Lazy<?>) field(http, "servletContextConfig$delegate")).isInitialized()).isTrue();
    json(server.get("/v1/snapshot"), 200);
  }

  @Test
  void aDiskThatFailsUnderAMappedFileStopsTheNode() throws IOException {
    var fault = new InternalError("a fault occurred in an unsafe memory access");
    server.beforeAnswer =
        () -> {
          throw fault;
        };
    List<Throwable> stops = new CopyOnWriteArrayList<>();
    var usual = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> stops.add(failure));
    try (var plan = server.unfinished("/v1/plans", 7, "{\"k\":1}")) {
      assertThat(plan.getInputStream().read()).isPositive();
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(usual);
    }
    assertThat(stops).contains(fault);
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
