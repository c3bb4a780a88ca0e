package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.catalog.CatalogProtocol;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.recovery.Witness;
import reach.catalog.storage.Checkpoint;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.Versioned;
import reach.wire.Checksum;

/// A log of a cluster that was made before 0.6.0 and never restarted says itself whose it is.
final class EraZeroTest {
  private final ManifestMachine machine = new ManifestMachine(Configs.of(3, 3, 1));

  @TempDir Path dir;

  @Test
  void aVoterWhoseLogIsAnEarlierClustersIsForeignToItsOwnNode() throws IOException {
    log(new Command.Found("earlier"));
    assertThat(reported("present").isForeignTo(following("present"))).isTrue();
    assertThat(reported("earlier")).isEqualTo(following("earlier"));
    assertThat(reported("")).isEqualTo(following(""));
  }

  @Test
  void aLossThatWasAcceptedWithinTheEraMakesItNoStranger() throws IOException {
    log(new Command.Found("first"), new Command.Fork("second"));
    assertThat(reported("first")).isEqualTo(following("first"));
    assertThat(reported("second")).isEqualTo(following("second"));
  }

  @Test
  void aCheckpointTellsItOnceTheLogIsPurged() throws IOException {
    machine.apply(Versioned.write(new Envelope(0, new Command.Found("earlier"))));
    try (VoterDisk disk = VoterDisk.open(dir, "test")) {
      disk.save(new Checkpoint(new Lineage(List.of(), new LogPosition(1, 3)), 0, machine.save()));
    }
    assertThat(reported("present").history()).isEqualTo("earlier");
  }

  private Witness reported(String followed) throws IOException {
    try (VoterDisk disk = VoterDisk.open(dir, "test")) {
      return following(followed).beside(disk.historiesOfEraZero(machine));
    }
  }

  private static Witness following(String history) {
    return new Witness("n0", true, history, List.of(), new LogPosition(1, 0));
  }

  private void log(Command... commands) throws IOException {
    VoterDisk.open(dir, "test").close();
    List<byte[]> encoded =
        List.of(commands).stream()
            .map(command -> Versioned.write(new Envelope(0, command, null, null)))
            .toList();
    byte[] data =
        new CatalogProtocol.Entry(
                CatalogProtocol.Kind.COMMANDS, CatalogProtocol.encodeList(encoded))
            .encode();
    var entry = new ByteArrayOutputStream();
    LogEntryProto.newBuilder()
        .setTerm(1)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(data)))
        .build()
        .writeDelimitedTo(entry);
    Files.write(
        dir.resolve(
            "raft/" + RatisSettings.groupId("test").getUuid() + "/current/log_inprogress_0"),
        ByteBuffer.allocate(8 + entry.size() + 4)
            .put("RaftLog1".getBytes(UTF_8))
            .put(entry.toByteArray())
            .putInt(Checksum.of(entry.toByteArray()))
            .array());
  }
}
