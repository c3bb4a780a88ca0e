package reach.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reach.archive.Location;
import reach.cluster.Member;
import reach.cluster.Role;

class ReadBackTest {
  private static final Member FIRST = member("first", Role.SHARD, Role.GATEWAY);
  private static final Member SECOND = member("second", Role.SHARD);
  private static final Member GATEWAY = member("gateway", Role.GATEWAY);

  private static Member member(String name, Role... roles) {
    return new Member(name, List.of(roles), name, "127.0.0.1", 7400);
  }

  private static List<Member> readers(Member writer, Member... shardNodes) {
    var folder = new Location("/mnt/reach", null);
    return ReadBack.readers(List.of(shardNodes), List.of(FIRST, GATEWAY), writer.name(), 0, folder)
        .stream()
        .map(ReadBack.Reader::node)
        .toList();
  }

  @Test
  void theOnlyShardNodeReadsItsOwnPartIfNoGatewayAnswers() {
    assertThat(readers(FIRST, FIRST)).containsExactly(GATEWAY, FIRST);
  }

  @Test
  void noWriterStandsInForAnotherShardNodeInAFolder() {
    assertThat(readers(FIRST, FIRST, SECOND)).containsExactly(SECOND, GATEWAY);
    assertThat(readers(GATEWAY, FIRST)).containsExactly(FIRST);
  }
}
