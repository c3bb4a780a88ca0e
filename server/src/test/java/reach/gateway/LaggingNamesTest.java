package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.names.Dictionary;
import reach.names.MemoryCatalog;
import reach.names.NameList;

/// A gateway that has yet to read the newest names judges a batch as any other would.
class LaggingNamesTest extends WithGateway {
  private static final int ROWS = 2_000;

  @Test
  void aBatchForKnownSegmentsPasses() throws IOException {
    json(server.upload("segment,household\nboth,h\n"), 200);
    addUnseen(row -> "seg-" + row);
    json(upload(row -> "seg-" + row + ",both"), 200);
  }

  @Test
  void aSwappedBatchIsRefused() throws IOException {
    addUnseen(row -> "seg-" + row);
    assertThat(problem(upload(row -> "h" + row + ",seg-" + row), 400)).contains("swapped");
  }

  /// Adds names through another gateway. This one sees them only once it asks how many there are.
  private void addUnseen(IntFunction<String> name) throws IOException {
    var names = new NameList();
    IntStream.range(0, ROWS).mapToObj(name).forEach(names::add);
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    var elsewhere = new MemoryCatalog();
    try (var other = Dictionary.open(dir.resolve("other"), elsewhere)) {
      other.intern(names, deadline);
    }
    server.catalog.appendUnseen(elsewhere.readNames(0, deadline).getFirst());
  }

  private HttpResponse<String> upload(IntFunction<String> row) {
    return server.upload(
        IntStream.range(0, ROWS)
            .mapToObj(row)
            .collect(Collectors.joining("\n", "segment,household\n", "\n")));
  }
}
