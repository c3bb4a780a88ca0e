package reach.backup;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.archive.Archive;
import reach.archive.Backup;
import reach.archive.BackupGeneration;
import reach.archive.Chunk;
import reach.archive.ListName;
import reach.archive.Location;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Role;

/// Shows that a part of a backup can be read: a node other than its writer reads all of it, and
/// checks it. The writer's own view proves little, since its folder may not be the shared one.
final class ReadBack {
  /// A group, some pages of names, or a list.
  record Request(
      Location location,
      BackupGeneration generation,
      Backup.@Nullable Group group,
      List<Chunk> pages,
      @Nullable ListName list) {}

  record Reader(Member node, Role role) {}

  private ReadBack() {}

  static void serve(Jobs jobs, Role role) {
    jobs.serveWatched(method(role), Request.class, ReadBack::read);
  }

  /// A node may serve it in both of its roles.
  private static String method(Role role) {
    return role == Role.SHARD ? "backup.read.shard" : "backup.read.gateway";
  }

  private static boolean read(Request request, Job job) {
    try (Archive archive = request.location().open()) {
      if (request.list() != null) {
        // The backup is finished, so a prune may have ended its generation.
        var _ = archive.read(request.list());
        return true;
      }
      request.generation().requireSeen(archive);
      List<Chunk> chunks = new ArrayList<>(request.pages());
      if (request.group() != null) {
        chunks.addAll(request.group().chunks(archive));
      }
      for (Chunk chunk : chunks) {
        job.check();
        var _ = archive.load(chunk);
      }
      return true;
    }
  }

  /// Asks one node after another, until one has read it or has found it wrong.
  ///
  /// @param turn spreads the work over the nodes
  static void ask(
      Coordinator.Context node, String writer, int turn, Request request, Runnable check) {
    var refusal = new Refusal(Reason.UNAVAILABLE, "there is none");
    for (Reader reader :
        readers(
            node.manifest().shardNodes(),
            node.manifest().gateways(),
            writer,
            turn,
            request.location())) {
      check.run();
      try {
        var _ = node.jobs().call(reader.node, method(reader.role), request, Boolean.class, check);
        return;
      } catch (Refusal cause) {
        if (!cause.reason().retryable()) {
          throw cause;
        }
        refusal = cause;
      }
    }
    throw new Refusal(
        refusal.reason(),
        "no other node could read back what %s wrote: %s".formatted(writer, refusal.detail()));
  }

  /// The writer itself comes last, and only if the place is the same everywhere or there is no
  /// other shard node. A gateway holds no data, so a backup does not wait for one that is down.
  static List<Reader> readers(
      List<Member> shardNodes, List<Member> gateways, String writer, int turn, Location location) {
    List<Reader> all = new ArrayList<>();
    shardNodes.forEach(each -> all.add(new Reader(each, Role.SHARD)));
    Collections.rotate(all, -turn);
    gateways.stream()
        .filter(gateway -> !shardNodes.contains(gateway))
        .forEach(each -> all.add(new Reader(each, Role.GATEWAY)));
    List<Reader> readers = new ArrayList<>(all);
    readers.removeIf(reader -> reader.node.name().equals(writer));
    if (readers.stream().noneMatch(reader -> reader.role == Role.SHARD)
        || !location.namesFolder()) {
      all.stream().filter(reader -> reader.node.name().equals(writer)).forEach(readers::add);
    }
    return readers;
  }
}
