package reach.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.archive.Backup;
import reach.archive.Chunk;
import reach.archive.Location;
import reach.base.Clock;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.NodeConfig;
import reach.manifest.Configs;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.runtime.Scheduler;
import reach.runtime.SystemDisk;
import reach.runtime.SystemScheduler;

class JobsTest {
  private final NodeConfig config = Configs.of(1, 1, 1);
  private final AtomicLong skippedNanos = new AtomicLong();
  private final Scheduler scheduler = new SkippingScheduler(new SystemScheduler(), skippedNanos);
  private final Host host =
      new Host(
          config,
          new LocalNetwork().join(config.self().rpc()),
          new SimpleMeterRegistry(),
          scheduler,
          new SystemDisk());
  private final Jobs jobs = new Jobs(host);
  private final AtomicInteger running = new AtomicInteger();
  private final AtomicBoolean mayEnd = new AtomicBoolean();
  @TempDir Path temp;

  /// Real threads, and a clock that a test can move on.
  private record SkippingScheduler(Scheduler real, AtomicLong skippedNanos) implements Scheduler {
    @Override
    public Clock clock() {
      return () -> real.clock().nanos() + skippedNanos.get();
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return real.schedule(delay, task);
    }

    @Override
    public Executor pool(String name, int threads) {
      return real.pool(name, threads);
    }

    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
      return real.await(future, timeout);
    }

    @Override
    public int cores() {
      return real.cores();
    }

    @Override
    public long randomLong() {
      return real.randomLong();
    }
  }

  @AfterEach
  void close() {
    jobs.close();
  }

  private Object doubleSlowly(Integer input, Job job) {
    running.incrementAndGet();
    try {
      while (!mayEnd.get()) {
        job.check();
        scheduler.pause(Duration.ofMillis(5));
      }
      return 2 * input;
    } finally {
      running.decrementAndGet();
    }
  }

  private int call(Runnable betweenPolls) {
    return jobs.call(config.self(), "work", 21, Integer.class, betweenPolls);
  }

  @Test
  void aJobOutlastsItsLeaseWhileItIsPolled() {
    jobs.serve("work", Integer.class, this::doubleSlowly);
    var polls = new AtomicInteger();
    Runnable betweenPolls =
        () -> {
          skippedNanos.addAndGet(Job.LEASE.toNanos() / 2);
          mayEnd.set(polls.incrementAndGet() == 3);
        };
    assertThat(call(betweenPolls)).isEqualTo(42);
  }

  @Test
  void aJobWhoseCallerHasFallenSilentStopsAndALatePollIsToldSo() {
    jobs.serve("work", Integer.class, this::doubleSlowly);
    Runnable silence =
        () -> {
          await().until(() -> running.get() == 1);
          skippedNanos.addAndGet(Job.LEASE.toNanos());
          await().until(() -> running.get() == 0);
        };
    assertThatThrownBy(() -> call(silence))
        .hasMessageContaining("given up")
        .isInstanceOfSatisfying(
            Refusal.class, late -> assertThat(late.reason().retryable()).isTrue());
  }

  @Test
  void aJobThatAwaitsALiveCallerBeginsOnlyAfterASecondPoll() {
    jobs.serve(
        "work",
        Integer.class,
        (input, job) -> {
          job.awaitLiveCaller();
          return input + running.incrementAndGet();
        });
    List<Integer> begunByPoll = new ArrayList<>();
    assertThat(call(() -> begunByPoll.add(running.get()))).isEqualTo(22);
    assertThat(begunByPoll).startsWith(0);
  }

  @Test
  void aJobThatTakesNoStepIsGivenUp() {
    var mount = new CompletableFuture<Integer>();
    jobs.serveWatched("work", Integer.class, (_, _) -> mount.join());
    Duration step = Job.LEASE.dividedBy(2);
    Runnable betweenPolls =
        () -> {
          if (skippedNanos.addAndGet(step.toNanos()) > Job.STALL.plus(Job.LEASE).toNanos()) {
            mount.complete(42);
          }
        };
    assertThatThrownBy(() -> call(betweenPolls))
        .hasMessageContaining("may hang")
        .isInstanceOfSatisfying(
            Refusal.class, stalled -> assertThat(stalled.reason().retryable()).isTrue());
    mount.complete(42);
  }

  /// Reading a named pipe hangs, as a mount can.
  @Test
  void aRestoreThatHangsInItsPlaceIsGivenUpAndHoldsUpNoOtherPlace() throws Exception {
    var chunk = new Chunk("0".repeat(64), 1, "");
    Path hung = temp.resolve("hung");
    Path pipe = Files.createDirectories(hung.resolve("chunks/00")).resolve(chunk.sha256());
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    GroupRestore.serve(host, jobs, null, null, () -> false);
    try {
      assertThatThrownBy(() -> restore(hung, chunk)).hasMessageContaining("may hang");
      assertThatThrownBy(() -> restore(temp.resolve("other"), chunk))
          .hasMessageContaining("is missing");
    } finally {
      new RandomAccessFile(pipe.toFile(), "rw").close();
    }
  }

  private void restore(Path place, Chunk store) {
    var request =
        new GroupRestore.Request(
            new Location(place.toString(), null),
            new Backup.Group("n0", store, 1, 1, List.of()),
            1,
            1,
            null);
    long limit = skippedNanos.get() + Job.STALL.multipliedBy(2).toNanos();
    Runnable betweenPolls =
        () -> assertThat(skippedNanos.addAndGet(Job.LEASE.toNanos() / 2)).isLessThan(limit);
    var _ = jobs.call(config.self(), GroupRestore.METHOD, request, Boolean.class, betweenPolls);
  }

  @Test
  void aLongStepOnTheNodesOwnDiskHasStalledOnlyIfThatDiskFails() {
    var failing = new AtomicBoolean();
    var job = new Job(scheduler);
    job.leavePlace(failing::get);
    skippedNanos.addAndGet(Job.STALL.toNanos());
    assertThat(job.hasStalled()).isFalse();
    failing.set(true);
    assertThat(job.hasStalled()).isTrue();
  }

  @Test
  void aPlaceThatIsMountedAfreshServesThoughAJobStillHangsInIt() {
    var turns = new PlaceTurns();
    var hung = new Job(scheduler);
    assertThat(turns.tryTake("/place", hung)).isTrue();
    skippedNanos.addAndGet(Duration.ofMinutes(10).toNanos());
    assertThat(turns.tryTake("/place", new Job(scheduler))).isTrue();

    turns.giveBack("/place", hung);
    assertThat(turns.tryTake("/place", new Job(scheduler))).isFalse();
    skippedNanos.addAndGet(Duration.ofMinutes(10).toNanos());
    assertThatThrownBy(() -> turns.tryTake("/place", new Job(scheduler)))
        .hasMessageContaining("may hang");
    skippedNanos.addAndGet(Duration.ofMinutes(10).toNanos());
    assertThat(turns.tryTake("/place", new Job(scheduler))).isTrue();
  }

  @Test
  void aJobThatHangsInOnePlaceHoldsUpNoOther() {
    var turns = new PlaceTurns();
    var hung = new Job(scheduler);
    assertThat(turns.tryTake("/hung", hung)).isTrue();
    assertThat(turns.tryTake("/hung", new Job(scheduler))).isFalse();
    skippedNanos.addAndGet(Job.STALL.toNanos());
    var next = new Job(scheduler);
    assertThat(turns.tryTake("/sound", next)).isTrue();
    turns.giveBack("/sound", next);
    assertThatThrownBy(() -> turns.tryTake("/hung", next)).hasMessageContaining("may hang");
    turns.giveBack("/hung", hung);
    assertThat(turns.tryTake("/hung", next)).isTrue();
  }

  @Test
  void aFailureKeepsItsReasonAndNamesItsNode() {
    jobs.serve(
        "work",
        Integer.class,
        (_, _) -> {
          throw new Refusal(Reason.CONFLICT, "a chunk is missing");
        });
    assertThatThrownBy(() -> call(() -> {}))
        .hasMessage("a chunk is missing (on n0)")
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(Reason.CONFLICT));
  }

  @Test
  void aFailedDiskIsWorthAnotherNode() {
    jobs.serve(
        "work",
        Integer.class,
        (_, _) -> {
          throw new IOException("no space");
        });
    assertThatThrownBy(() -> call(() -> {}))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason().retryable()).isTrue());
  }
}
