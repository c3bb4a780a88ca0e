package reach.catalog.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import org.junit.jupiter.api.Test;

final class FilteredRpcTest {
  /// The methods are found by reflection, so those of a later release of Ratis are tried too.
  @Test
  void noRequestReachesRatisBeforeTheVoterHasRecovered() {
    List<String> reached = new ArrayList<>();
    var ratis =
        (RaftServer)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RaftServer.class},
                (_, method, _) -> {
                  reached.add(method.getName());
                  return null;
                });
    RaftServer guarded =
        FilteredRpc.guard(ratis, new RaftMessageFilter(RatisSettings.groupId("test")));
    List<Method> requests =
        Arrays.stream(RaftServer.class.getMethods())
            .filter(method -> method.getDeclaringClass().getName().endsWith("Protocol"))
            .toList();

    assertThat(requests).hasSizeGreaterThan(10);
    for (Method method : requests) {
      Object request =
          method.getName().equals("requestVote")
              ? CandidateVersion.mark(RequestVoteRequestProto.getDefaultInstance())
              : null;
      assertThatThrownBy(() -> method.invoke(guarded, request))
          .as(method.getName())
          .hasRootCauseInstanceOf(IOException.class);
    }
    assertThat(reached).isEmpty();
  }

  @Test
  void aCandidateOfAnEarlierReleaseGetsNoVote() throws IOException {
    var unmarked = RequestVoteRequestProto.newBuilder().setCandidateTerm(7).build();
    var sent = RequestVoteRequestProto.parseFrom(CandidateVersion.mark(unmarked).toByteArray());

    assertThat(CandidateVersion.check(sent).getCandidateTerm()).isEqualTo(7);
    assertThatThrownBy(() -> CandidateVersion.check(unmarked))
        .hasMessageContaining("another release");
    var two = UnknownFieldSet.Field.newBuilder().addVarint(2).build();
    var ofRelease040 =
        unmarked.toBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(1000, two).build())
            .build();
    assertThatThrownBy(() -> CandidateVersion.check(ofRelease040))
        .hasMessageContaining("another release");
  }
}
