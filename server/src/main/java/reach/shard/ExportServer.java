package reach.shard;

import java.util.List;
import org.apache.commons.io.function.IOFunction;
import reach.base.Deadline;
import reach.base.Json;
import reach.cluster.Member;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.runtime.Workers;
import reach.store.Export;
import reach.store.Store;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A shard node's part in a regrouping of the groups that it holds. One thread does it all, and
/// gives way to queries.
public final class ExportServer {
  /// A [ChecksumRequest] in, and [Store#checksum] out.
  public static final String CHECKSUM = "shard.checksum";

  private static final String EXPORT = "shard.export";
  private static final int VERSION = 1;

  /// Each builder waits for one page at a time.
  private static final int MAX_WAITING = 1_024;

  public record ChecksumRequest(int group, long snapshot) {}

  record Request(int group, Export export) {}

  private final Replicas replicas;
  private final QueryLoad queries;
  private final Workers worker;

  private ExportServer(Host host, Replicas replicas, QueryLoad queries) {
    this.replicas = replicas;
    this.queries = queries;
    worker = new Workers(host.scheduler(), "shard-export", 1, MAX_WAITING);
  }

  static void serve(Host host, Replicas replicas, QueryLoad queries) {
    var server = new ExportServer(host, replicas, queries);
    host.transport().serve(EXPORT, server::export);
    host.transport().serve(CHECKSUM, server::checksum);
  }

  /// Asks the first of a group's replicas that answers. A page may wait long behind others.
  static Export.Page fetch(Host host, List<Member> replicas, Request request) {
    Deadline deadline = host.scheduler().afterStall(Timing.STEP_TIMEOUT);
    var call = new Hedger.Call(EXPORT, Versioned.write(request), Timing.LONG_TIMEOUT, deadline);
    var in = new WireReader(host.hedger().callOne(replicas, call));
    in.expectVersion("a page of an export", VERSION);
    return new Export.Page(in.readBytes(), Json.read(in.readBytes(), Export.Cursor.class));
  }

  private byte[] export(byte[] message, Deadline deadline) {
    var request = Versioned.read(message, Request.class);
    Export asked = request.export();
    Export.Page page =
        read(request.group(), asked.snapshot(), store -> store.export(asked), deadline);
    var out = new WireWriter(page.slice().length + 256);
    out.writeVarint(VERSION);
    out.writeBytes(page.slice());
    out.writeBytes(Json.write(page.next()));
    return out.toBytes();
  }

  private byte[] checksum(byte[] message, Deadline deadline) {
    var asked = Versioned.read(message, ChecksumRequest.class);
    return Versioned.write(
        read(asked.group(), asked.snapshot(), store -> store.checksum(asked.snapshot()), deadline));
  }

  private <T> T read(int group, long snapshot, IOFunction<Store, T> reader, Deadline deadline) {
    GuardedStore store = replicas.requireSound(group).at(snapshot, deadline);
    return worker.call(
        () -> {
          Runnable rest = queries.givingWay();
          T result = store.use(reader);
          rest.run();
          return result;
        },
        deadline);
  }
}
