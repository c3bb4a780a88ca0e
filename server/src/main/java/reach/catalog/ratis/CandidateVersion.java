package reach.catalog.ratis;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import reach.wire.FormatLevel;

/// Keeps a voter that was left on too old a release from being elected. Raft's port has no
/// handshake, and such a leader could talk to no other role: it would serve nothing, and take every
/// node for dead.
///
/// Its build's newest [FormatLevel] travels in a field that Ratis does not know, and so passes on
/// unread.
final class CandidateVersion {
  private static final int FIELD = 1000;

  private CandidateVersion() {}

  static RequestVoteRequestProto mark(RequestVoteRequestProto request) {
    var version = UnknownFieldSet.Field.newBuilder().addVarint(FormatLevel.NEWEST).build();
    return request.toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(FIELD, version).build())
        .build();
  }

  /// Returns the request if its voter has the cluster's level.
  static RequestVoteRequestProto check(RequestVoteRequestProto request) throws IOException {
    if (request.getUnknownFields().getField(FIELD).getVarintList().stream()
        .noneMatch(newest -> newest >= FormatLevel.current())) {
      throw new IOException("the candidate runs another release");
    }
    return request;
  }
}
