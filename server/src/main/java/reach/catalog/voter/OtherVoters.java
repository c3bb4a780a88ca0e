package reach.catalog.voter;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reach.base.Clock;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.CatalogProtocol;
import reach.catalog.recovery.VoterReport;
import reach.catalog.storage.Checkpoint;
import reach.catalog.storage.NameLog;
import reach.cluster.Address;
import reach.cluster.KnownVoters;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.rpc.Refusals;
import reach.rpc.StallClock;
import reach.rpc.Transport;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// What one voter asks of the others, outside Raft.
record OtherVoters(NodeConfig config, KnownVoters known, Transport transport) {

  /// The reports of the other voters that answer in time.
  ///
  /// @param minimumTerm a term that each moves to first, or 0
  List<VoterReport> poll(List<Member> voters, long minimumTerm) {
    List<VoterReport> reports = new ArrayList<>();
    for (CompletableFuture<byte[]> call :
        askAll(voters, CatalogProtocol.POLL, CatalogProtocol.encodeNumber(minimumTerm))) {
      try {
        reports.add(Versioned.read(Refusals.await(call), VoterReport.class));
      } catch (Refusal _) {
        // The recovery rules count this voter as silent.
      }
    }
    return reports;
  }

  /// Those of the named voters, apart from this one and any that its node has not heard of.
  List<Address> addresses(Set<String> names) {
    return known.all().stream()
        .filter(voter -> names.contains(voter.name()) && !voter.name().equals(config.self().name()))
        .map(Member::rpc)
        .toList();
  }

  private List<CompletableFuture<byte[]>> askAll(
      List<Member> voters, String method, byte[] request) {
    Deadline deadline = Deadline.after(Timing.QUICK_TIMEOUT);
    return voters.stream()
        .filter(voter -> !voter.name().equals(config.self().name()))
        .map(voter -> transport.call(voter.rpc(), method, request, deadline))
        .toList();
  }

  /// Gets a voter's checkpoint, and adds the names that it counts and `names` lacks.
  Optional<Checkpoint> fetch(String voter, NameLog names) throws IOException {
    byte[] file =
        call(
            voter,
            CatalogProtocol.CHECKPOINT,
            new byte[0],
            StallClock.after(Clock.SYSTEM, Timing.LONG_TIMEOUT));
    if (file.length == 0) {
      return Optional.empty();
    }
    Checkpoint checkpoint = Checkpoint.decode(file, config.clusterId());
    for (long next = names.length(); next < checkpoint.names(); next = names.length()) {
      byte[] request = CatalogProtocol.encodeNumber(next);
      List<byte[]> entries =
          CatalogProtocol.decodeList(
              call(
                  voter,
                  CatalogProtocol.COPY_NAMES,
                  request,
                  StallClock.after(Clock.SYSTEM, Timing.LONG_TIMEOUT)));
      if (entries.isEmpty()) {
        throw new Refusal(Reason.UNAVAILABLE, voter + " no longer has name entry " + next);
      }
      for (byte[] entry : entries) {
        names.put(next++, entry);
      }
    }
    return Optional.of(checkpoint);
  }

  byte[] call(String voter, String method, byte[] request, Deadline deadline) {
    Member member =
        known.all().stream()
            .filter(candidate -> candidate.name().equals(voter))
            .findFirst()
            .orElseThrow(() -> new Refusal(Reason.UNAVAILABLE, "the leader is not known"));
    return Refusals.await(transport.call(member.rpc(), method, request, deadline));
  }
}
