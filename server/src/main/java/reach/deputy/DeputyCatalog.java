package reach.deputy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import reach.base.Deadline;
import reach.catalog.Catalog;
import reach.catalog.CatalogClient;
import reach.catalog.CatalogProtocol;
import reach.catalog.CommitResult;
import reach.runtime.DeputyCalls;
import reach.runtime.Hedger;
import reach.runtime.Host;

/// The catalog as a node reaches it: through its deputies, if it has any.
public final class DeputyCatalog implements Catalog {
  private static final Duration HEDGE_DELAY = Duration.ofMillis(300);

  /// Names can be megabytes, which are dear to send twice.
  private static final Duration NAMES_HEDGE_DELAY = Duration.ofMillis(800);

  /// In a flood of new names every deputy has a line, and asking another only lengthens that.
  private static final Duration MAX_APPEND_HEDGE_DELAY = Duration.ofSeconds(8);

  private static final int SLOWEST_BYTES_PER_MILLI = 200;
  private static final int SLOWEST_REPLY_BYTES_PER_MILLI = 700;

  private final CatalogClient voters;
  private final DeputyCalls deputies;

  /// The longest that the name log is known to be, which tells a deputy that its cache is behind.
  private final AtomicLong knownLength = new AtomicLong();

  /// After a large reply the next will be large too, and so will those to the deputy's other nodes.
  private volatile int lastReplyBytes;

  public DeputyCatalog(Host host) {
    voters = new CatalogClient(host.voters()::all, host.hedger());
    deputies = new DeputyCalls(host.config(), host.hedger());
  }

  @Override
  public byte[] submit(byte[] command, Deadline deadline) {
    return submitAll(List.of(command), deadline).results().getFirst();
  }

  @Override
  public long nameLogLength(Deadline deadline) {
    return submitAll(List.of(), deadline).nameLogLength();
  }

  @Override
  public long appendNames(byte[] entry, Deadline deadline) {
    Duration hedgeDelay = NAMES_HEDGE_DELAY.plusMillis(entry.length / SLOWEST_BYTES_PER_MILLI);
    long length =
        deputies.ask(
            new Hedger.Call(
                Deputy.APPEND_NAMES, entry, hedgeDelay, MAX_APPEND_HEDGE_DELAY, deadline),
            CatalogProtocol::decodeNumber,
            () -> voters.appendNames(entry, deadline));
    knownLength.accumulateAndGet(length, Math::max);
    return length;
  }

  @Override
  public List<byte[]> readNames(long from, Deadline deadline) {
    String method = from < knownLength.get() ? Deputy.FETCH_NAMES : Deputy.POLL_NAMES;
    Duration hedgeDelay =
        NAMES_HEDGE_DELAY.plusMillis(lastReplyBytes / SLOWEST_REPLY_BYTES_PER_MILLI);
    List<byte[]> entries =
        deputies.ask(
            new Hedger.Call(method, CatalogProtocol.encodeNumber(from), hedgeDelay, deadline),
            CatalogProtocol::decodeList,
            () -> voters.readNames(from, NAMES_HOLD, deadline));
    lastReplyBytes = entries.stream().mapToInt(entry -> entry.length).sum();
    return entries;
  }

  private CommitResult submitAll(List<byte[]> commands, Deadline deadline) {
    CommitResult receipt =
        deputies.ask(
            new Hedger.Call(
                Deputy.SUBMIT, CatalogProtocol.encodeList(commands), HEDGE_DELAY, deadline),
            CommitResult::fromBytes,
            () -> voters.submitAll(commands, deadline));
    deputies.noteClusterRuns();
    knownLength.accumulateAndGet(receipt.nameLogLength(), Math::max);
    return receipt;
  }
}
