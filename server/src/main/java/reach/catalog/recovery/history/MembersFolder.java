package reach.catalog.recovery.history;

import static reach.base.Checks.require;

import java.io.IOError;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import reach.base.Checks;
import reach.cluster.NodeConfig;
import reach.cluster.VoterSet;

/// Where a voter keeps what is to outlast its data folder: [AddedNodes] and its [OutsideMark]. A
/// stale copy would let an old data folder pass for the latest, so no voter runs without writing
/// it.
record MembersFolder(NodeConfig config) {
  RecoveryFiles files() {
    return new RecoveryFiles(config.members().resolve(config.clusterId()));
  }

  /// Has the members from before the last rebuild.
  RecoveryFiles formerFiles() {
    return new RecoveryFiles(files().folder().resolve("former"));
  }

  /// Those of the last finished change that this node has seen as a voter.
  VoterSet voters() {
    return files().readVoters().orElseGet(() -> VoterSet.of(config.founders()));
  }

  /// Those that a blank node goes by. One that got a vote and gave it up again has no more say in a
  /// rebuild than any other.
  VoterSet votersOfARebuild() {
    VoterSet founders = VoterSet.of(config.founders());
    VoterSet kept = voters();
    String self = config.self().name();
    return kept.includes(self) || founders.includes(self) ? kept : founders;
  }

  /// As [RecoveryFiles#verify]. A node that has never voted has no such folder.
  void verify() throws IOException {
    if (Files.exists(files().folder())) {
      files().verify();
      formerFiles().verify();
    }
  }

  /// Call this before the voter starts.
  void requireUsable() throws IOException {
    Path members = config.members().normalize();
    require(
        !members.startsWith(config.data().normalize()),
        "%s must outlast the data folder, so it cannot be inside it; set `members` in node.json to another folder"
            .formatted(members));
    RecoveryFiles files = files();
    try {
      files.write(files.readMark());
      // The mark is overwritten in place, but the list of members needs a new file.
      if (!Files.isWritable(files.folder())) {
        throw new AccessDeniedException(files.folder().toString());
      }
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  /// Stops the node. Write `throw folder.failed(e)`.
  IOError failed(IOException cause) {
    return Checks.fatal(new IOError(unwritable(cause)));
  }

  private IOException unwritable(IOException cause) {
    return new IOException(
        "a voter must be able to write %s, by which it notices an empty or old data folder (%s). Make it writable, or set `members` in node.json to a folder that is, outside the data folder's volume"
            .formatted(config.members(), cause));
  }
}
