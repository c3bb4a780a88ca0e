package reach.shard;

import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.host.Host;
import reach.host.Versioned;
import reach.host.Workers;
import reach.store.Store;

/// Lends the flushed files of verified replicas to nodes that rebuild theirs. A loan pins the files
/// against compaction, and lapses if the borrower falls silent.
final class Donor {
  static final String BORROW = "shard.borrow";
  static final String READ = "shard.read";
  static final String RETURN = "shard.return";
  static final int CHUNK_BYTES = 2 << 20;

  private static final int MAX_LOANS = 4;
  private static final Duration LAPSE = Duration.ofSeconds(15);

  /// @param atLeast the oldest snapshot from which the log can still be followed
  record Borrow(int group, long atLeast) {}

  record Offer(long loan, List<File> files) {}

  record File(String name, long bytes) {}

  record Read(long loan, int file, long offset, int length) {}

  /// @param damaged whether the copy failed its check, so that the original may be damaged too
  record Return(long loan, int group, boolean damaged) {}

  private record Loan(Replica replica, Store.Checkpoint checkpoint, Deadline lapse) {}

  private final Host host;
  private final Replicas replicas;
  private final Map<Long, Loan> loans = new ConcurrentSkipListMap<>();

  /// One thread, so that a loan is never read and returned at once.
  private final Workers worker;

  Donor(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
    worker = new Workers(host.scheduler(), "shard-donor", 1, 64);
  }

  void serve() {
    serve(BORROW, Borrow.class, request -> Versioned.write(lend(request)));
    serve(READ, Read.class, this::read);
    serve(RETURN, Return.class, this::takeBack);
  }

  private interface Method<T> {
    byte[] answer(T request) throws IOException;
  }

  private <T> void serve(String name, Class<T> type, Method<T> method) {
    host.transport()
        .serve(
            name,
            (request, deadline) ->
                worker.call(() -> method.answer(Versioned.read(request, type)), deadline));
  }

  private Offer lend(Borrow request) throws IOException {
    Replica replica = replicas.require(request.group());
    ShardReport.Claim claim = replica.claim();
    if (!claim.verified() || claim.flushed() < request.atLeast() || loans.size() >= MAX_LOANS) {
      throw new Refusal(Reason.UNAVAILABLE, host.name() + " cannot lend its replica now");
    }
    long id = host.scheduler().randomLong();
    Store.Checkpoint checkpoint = replica.store().use(Store::checkpoint);
    loans.put(id, new Loan(replica, checkpoint, host.scheduler().after(LAPSE)));
    var files = new ArrayList<File>();
    for (Path file : checkpoint.files()) {
      files.add(new File(file.getFileName().toString(), host.disk().size(file)));
    }
    return new Offer(id, files);
  }

  private byte[] read(Read request) throws IOException {
    Loan loan = loans.get(request.loan());
    if (loan == null) {
      throw new Refusal(Reason.UNAVAILABLE, "the loan of a replica has lapsed");
    }
    require(request.length() >= 0 && request.length() <= CHUNK_BYTES, "bad chunk length");
    loans.put(
        request.loan(), new Loan(loan.replica(), loan.checkpoint(), host.scheduler().after(LAPSE)));
    Path file = loan.checkpoint().files().get(request.file());
    return loan.replica()
        .store()
        .use(_ -> host.disk().read(file, request.offset(), request.length()));
  }

  private byte[] takeBack(Return request) throws IOException {
    if (request.damaged()) {
      replicas.find(request.group()).ifPresent(Replica::suspect);
    }
    Loan loan = loans.remove(request.loan());
    if (loan != null && !loan.replica().store().isRetired()) {
      loan.replica().store().run(_ -> loan.checkpoint().close());
    }
    return new byte[0];
  }

  /// Ends the loans that have lapsed.
  void sweep() {
    loans.forEach(
        (id, loan) -> {
          if (loan.lapse().passed()) {
            var lapsed = new Return(id, loan.replica().claim().group(), false);
            worker.call(() -> takeBack(lapsed), host.scheduler().after(LAPSE));
          }
        });
  }
}
