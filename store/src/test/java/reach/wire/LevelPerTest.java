package reach.wire;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/// Takes back the [FormatLevel] that a test, or a class of tests, has learnt. The level belongs to
/// the process, so the formats that a test writes would otherwise depend on the tests before it.
public final class LevelPerTest implements TestExecutionListener {
  private final Map<TestIdentifier, Integer> before = new ConcurrentHashMap<>();
  private final AtomicInteger committed;

  public LevelPerTest() throws ReflectiveOperationException {
    var field = FormatLevel.class.getDeclaredField("COMMITTED");
    field.setAccessible(true);
    committed = (AtomicInteger) field.get(null);
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    before.put(test, committed.get());
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    committed.set(before.remove(test));
  }
}
