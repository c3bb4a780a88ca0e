package reach.manifest.machine;

import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.Stage;
import reach.manifest.Command;
import reach.manifest.IdempotencyKey;
import reach.manifest.Verdict;
import reach.manifest.legacy.CaseTable;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// What the manifest keeps of the requests in its blocks, by which it judges the next ones.
record RequestTables(
    KeyTable keys,
    LoadTable loads,
    ErasureTable erasures,
    FenceTable fences,
    CaseTable cases,
    DigestTable digests) {
  RequestTables() {
    this(
        new KeyTable(),
        new LoadTable(),
        new ErasureTable(),
        new FenceTable(),
        new CaseTable(),
        new DigestTable());
  }

  /// A verdict for each request of one block. It changes nothing.
  ///
  /// @param strict whether the rules of [Release#V0_6] are in force
  List<Verdict> judge(List<ChangeRequest> requests, long nowMillis, boolean strict) {
    var names =
        requests.stream()
            .map(ChangeRequest::key)
            .filter(Objects::nonNull)
            .map(IdempotencyKey::name)
            .toList();
    require(names.stream().distinct().count() == names.size(), "a block has a key twice");
    require(
        requests.size() == 1 || requests.stream().noneMatch(ChangeRequest::needsOwnBlock),
        "a block opens or ends a load beside other requests");
    List<Stage> stages =
        requests.stream()
            .flatMap(
                request ->
                    request.effect() instanceof Stage stage ? Stream.of(stage) : Stream.empty())
            .toList();
    boolean sumsStages = strict && stages.size() > 1;
    // A block's changes take effect in their order, so each may undo those before it.
    var soFar =
        new RequestTables(
            keys,
            sumsStages ? loads.copyFor(stages) : loads,
            erasures,
            fences.copy(),
            cases.copy(),
            digests.copy());
    var verdicts = new ArrayList<Verdict>();
    for (ChangeRequest request : requests) {
      Verdict verdict = soFar.judgeAlone(request, names.size(), nowMillis);
      verdict = verdict.equals(Verdict.NEW) ? soFar.fences.judgeOrder(request) : verdict;
      if (verdict.equals(Verdict.NEW)) {
        soFar.fences.add(request);
        soFar.cases.add(request);
        soFar.digests.add(request);
        if (sumsStages && request.effect() instanceof Stage stage) {
          soFar.loads.stage(stage, nowMillis);
        }
      }
      verdicts.add(verdict);
    }
    return verdicts;
  }

  /// See [Command.Queue]. Each waiter is known from now on, so all can join one turn.
  List<Verdict> queue(List<Command.Waiter> waiters, long nowMillis) {
    long mark = fences.mark();
    var verdicts = new ArrayList<Verdict>();
    for (Command.Waiter waiter : waiters) {
      ChangeRequest request = waiter.request();
      request = request.waitedAt() == null ? request.waitingSince(mark) : request;
      Verdict verdict = judgeAlone(request, 1, nowMillis);
      if (verdict.equals(Verdict.NEW)) {
        verdicts.add(fences.queue(request, waiter.tookMillis(), waiter.waitedMillis()));
      } else {
        // Here STALE means to wait. A request that is out of date learns that from its commit.
        verdicts.add(verdict.refused() == Reason.STALE ? Verdict.NEW : verdict);
      }
    }
    return verdicts;
  }

  /// A verdict that leaves out the order of changes. The key comes first, so a retry gets its first
  /// answer even if its load has ended since.
  Verdict judgeAlone(ChangeRequest request, int joiningKeys, long nowMillis) {
    IdempotencyKey key = request.key();
    Verdict verdict = key == null ? Verdict.NEW : keys.judge(key, joiningKeys, nowMillis);
    if (verdict.equals(Verdict.NEW)) {
      verdict = fences.judgeAge(request, keys.forgottenThrough());
    }
    if (verdict.equals(Verdict.NEW)) {
      verdict = judgeEffect(request, nowMillis);
    }
    if (verdict.equals(Verdict.NEW)) {
      verdict = cases.judge(request);
    }
    return verdict.equals(Verdict.NEW) ? digests.judge(request) : verdict;
  }

  private Verdict judgeEffect(ChangeRequest request, long nowMillis) {
    return switch (request.effect()) {
      case null -> Verdict.NEW;
      case ChangeRequest.Erase _, ChangeRequest.Restored _, ChangeRequest.Describe _ -> Verdict.NEW;
      case ChangeRequest.SetRule _, ChangeRequest.Swept _ -> Verdict.NEW;
      case ChangeRequest.SetPinPeriod _ -> Verdict.NEW;
      case ChangeRequest.OpenLoad _ -> loads.judgeOpening();
      case Stage stage -> loads.judge(stage);
      case ChangeRequest.CloseLoad closing -> loads.judge(closing, nowMillis);
    };
  }

  /// Records a request that was judged new, and has been committed.
  void add(ChangeRequest request, long snapshot, long nowMillis) {
    fences.add(request);
    cases.add(request);
    digests.add(request);
    if (request.key() != null) {
      keys.add(request.key(), moment(snapshot, nowMillis));
      if (request.expiry() != null && request.expiry().expired() != null) {
        long _ = keys.note(request.key(), request.expiry().expired());
      }
    }
    switch (request.effect()) {
      case null -> {}
      case ChangeRequest.Restored _, ChangeRequest.SetRule _, ChangeRequest.Swept _ -> {}
      case ChangeRequest.SetPinPeriod _ -> {}
      case ChangeRequest.Describe(int knownSegments) -> note(request, (long) knownSegments);
      case ChangeRequest.Erase() -> erasures.add(snapshot, nowMillis);
      case ChangeRequest.OpenLoad opening -> loads.open(snapshot, opening.prefix(), nowMillis);
      case Stage stage -> loads.stage(stage, nowMillis);
      case ChangeRequest.CloseLoad closing -> {
        fences.endLoad(closing.load(), loads.overlappedBy(closing, fences.scopeOf(request)));
        loads.close(closing, snapshot);
        note(request, closing.figure());
      }
    }
  }

  private void note(ChangeRequest request, @Nullable Long figure) {
    if (request.key() != null && figure != null) {
      long _ = keys.note(request.key(), figure);
    }
  }

  /// Records a request that was judged new, and has changed a setting.
  void addSetting(ChangeRequest request, int number, long snapshot, long nowMillis) {
    fences.add(request);
    if (request.key() != null) {
      keys.addSetting(request.key(), moment(snapshot, nowMillis), number);
    }
  }

  /// Refuses every later copy of a request, unless its key has a verdict already.
  ///
  /// @return that verdict, or [Verdict#NEW]
  Verdict refuse(IdempotencyKey key, Reason reason, long snapshot, long nowMillis) {
    require(KeyTable.REMEMBERED.contains(reason), "such a refusal is not remembered");
    Verdict earlier = keys.judge(key, 1, nowMillis);
    if (earlier.equals(Verdict.NEW)) {
      // A revocation that finds no token is relied on as one that does.
      List<ChangeRequest.Kind> kinds =
          reason == Reason.NOT_FOUND ? List.of(ChangeRequest.Kind.SETS) : List.of();
      fences.add(new ChangeRequest(key, null, kinds, null, null));
      keys.addRefusal(key, moment(snapshot, nowMillis), reason);
    }
    return earlier;
  }

  /// See [Command.BarSettings].
  void barSettings() {
    fences.add(new ChangeRequest(null, null, List.of(ChangeRequest.Kind.SETS), null, null));
  }

  void advanceTime(long nowMillis) {
    keys.advanceTime(nowMillis);
    fences.advanceTime(nowMillis);
  }

  private KeyTable.Moment moment(long snapshot, long nowMillis) {
    return new KeyTable.Moment(snapshot, nowMillis, fences.mark());
  }

  /// Returns what writes the tables as they are now, whatever changes meanwhile.
  Consumer<WireWriter> capture(KeyTable.Figures figures) {
    var others = new WireWriter();
    loads.write(others);
    erasures.write(others);
    fences.write(others);
    cases.write(others);
    return keys.capture(figures).andThen(out -> out.writeRaw(others.toBytes()));
  }

  /// @param hasFences false for what releases before 0.6.0 wrote
  /// @param digests from the checkpoint's fields, where releases before 0.7.0 wrote none
  static RequestTables read(
      WireReader in,
      boolean hasFences,
      KeyTable.Figures figures,
      DigestTable.@Nullable Stored digests) {
    return new RequestTables(
        KeyTable.read(in, hasFences, figures),
        LoadTable.read(in),
        ErasureTable.read(in),
        hasFences ? FenceTable.read(in) : new FenceTable(),
        hasFences ? CaseTable.read(in) : new CaseTable(),
        digests == null ? new DigestTable() : DigestTable.of(digests));
  }
}
