package reach.catalog.ratis;

import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import reach.rpc.Transport;

/// Keeps a voter that was left on another release from being elected. Raft's port has no handshake,
/// and such a leader could talk to no other role: it would serve nothing, and take every node for
/// dead.
///
/// The version travels in a field that Ratis does not know, and so passes on unread.
final class CandidateVersion {
  private static final int FIELD = 1000;

  /// Release 0.3.0 sends none.
  private static final long VERSION = Transport.PROTOCOL_VERSION;

  private CandidateVersion() {}

  static RequestVoteRequestProto mark(RequestVoteRequestProto request) {
    var version = UnknownFieldSet.Field.newBuilder().addVarint(VERSION).build();
    return request.toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(FIELD, version).build())
        .build();
  }

  /// Returns the request if it is from a voter of this version.
  static RequestVoteRequestProto check(RequestVoteRequestProto request) throws IOException {
    if (!request.getUnknownFields().getField(FIELD).getVarintList().equals(List.of(VERSION))) {
      throw new IOException("the candidate runs another release");
    }
    return request;
  }
}
