package reach.solver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.WireReader;
import reach.base.WireWriter;
import reach.cluster.Member;
import reach.manifest.Ledger;
import reach.plan.SizeTable;
import reach.question.Tally;
import reach.rpc.Refusals;
import reach.rpc.Transport;

/// Passes a size table from one solver to another that is starting. Counting afresh would take a
/// table of that size from every group.
///
/// A loan is a format version, the snapshot and a [Tally].
record SizeLoans(Ledger ledger, Transport transport) {
  private static final Logger LOG = LoggerFactory.getLogger(SizeLoans.class);
  private static final String METHOD = "solver.sizes";
  private static final int VERSION = 1;
  private static final int LENDERS_TRIED = 4;
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  /// The sizes at a snapshot, for the holder to change.
  record Sizes(long snapshot, SizeTable table) {}

  /// Lends copies, one at a time. The supplier refuses while it has nothing to lend.
  void lend(Supplier<Sizes> copy) {
    Semaphore lending = new Semaphore(1);
    transport.serve(
        METHOD,
        (_, _) -> {
          if (!lending.tryAcquire()) {
            throw new Refusal(Reason.OVERLOADED, "already lending the segment sizes");
          }
          try {
            Sizes sizes = copy.get();
            WireWriter out = new WireWriter();
            out.writeVarint(VERSION);
            out.writeLong(sizes.snapshot);
            sizes.table.toTally().write(out);
            return out.toBytes();
          } finally {
            lending.release();
          }
        });
  }

  /// Sizes from any gateway that has them.
  Optional<Sizes> borrow() {
    List<Member> lenders = new ArrayList<>(ledger.gateways());
    Collections.shuffle(lenders);
    for (Member lender : lenders.subList(0, Math.min(LENDERS_TRIED, lenders.size()))) {
      try {
        call(lender, Transport.PING, PING_TIMEOUT);
        WireReader in = new WireReader(call(lender, METHOD, TIMEOUT));
        in.expectVersion("a size table", VERSION);
        Sizes sizes = new Sizes(in.readLong(), new SizeTable());
        sizes.table.add(Tally.read(in));
        return Optional.of(sizes);
      } catch (Refusal refusal) {
        LOG.debug("{} lends no segment sizes: {}", lender.name(), refusal.detail());
      }
    }
    return Optional.empty();
  }

  private byte[] call(Member lender, String method, Duration timeout) {
    return Refusals.await(
        transport.call(lender.rpc(), method, new byte[0], Deadline.after(timeout)));
  }
}
