package reach.solver;

import java.util.List;
import java.util.stream.IntStream;
import reach.cluster.Member;

/// Everything that holds for a few groups holds when spares are the hubs, and merge the replies.
class SolverThroughSparesTest extends SolverTest {
  @Override
  int groups() {
    return Routes.MAX_DIRECT + 2;
  }

  @Override
  List<Member> spares() {
    return IntStream.range(0, 10).mapToObj(spare -> node(30 + 10 * spare)).toList();
  }
}
