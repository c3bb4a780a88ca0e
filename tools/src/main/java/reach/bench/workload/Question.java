package reach.bench.workload;

import java.util.List;
import java.util.stream.Stream;
import reach.api.PlanRequest;
import reach.api.Selection;

/// One numbered question of a [Workload].
public record Question(long number, QueryClass kind, PlanRequest request) {
  /// The same, with more prefixes left out of its pool.
  public Question excluding(List<String> prefixes) {
    Selection exclude = request.exclude();
    List<String> all = Stream.concat(exclude.prefixes().stream(), prefixes.stream()).toList();
    return new Question(
        number,
        kind,
        request.withPool(request.candidates(), new Selection(all, exclude.segments())));
  }

  /// Names it in a message.
  public String label() {
    return "question %d (%s)".formatted(number, kind.label());
  }
}
