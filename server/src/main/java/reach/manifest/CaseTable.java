package reach.manifest;

import java.util.Map;
import java.util.TreeMap;
import reach.base.DigestCases;
import reach.base.Refusal;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Digests;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.ChangeRequest.Stage;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The case in which the cluster holds digests and UUIDs of each length. The first change to add
/// any settles it, as it commits. A load's batches settle nothing until the load commits. A case
/// that was a [Command.GuessCase] can be corrected once.
final class CaseTable {
  private DigestCases settled = DigestCases.NONE;
  private final TreeMap<Long, Digests> staged = new TreeMap<>();

  /// For the bits of each length's guessed case, the snapshot from before it.
  private final TreeMap<Long, Long> guesses = new TreeMap<>();

  DigestCases settled() {
    return settled;
  }

  /// Refuses another case than the cluster's, unless that was a guess.
  void settle(DigestCases cases) {
    var guessed = new DigestCases(guesses.keySet().stream().reduce(0L, (all, one) -> all | one));
    settled = settled.without(guessed.only(cases)).with(cases);
    dropGuesses(cases);
  }

  void guess(DigestCases one, long snapshot) {
    if (!settled.hasLengthsOf(one)) {
      dropGuesses(one);
      guesses.put(one.bits(), snapshot);
    }
  }

  private void dropGuesses(DigestCases lengths) {
    guesses.keySet().removeIf(bits -> lengths.hasLengthsOf(new DigestCases(bits)));
  }

  /// They are stored apart from the rest, among the checkpoint's fields.
  Map<Long, Long> guesses() {
    return guesses;
  }

  CaseTable copy() {
    var copy = new CaseTable();
    copy.settled = settled;
    copy.staged.putAll(staged);
    return copy;
  }

  Verdict judge(ChangeRequest request) {
    try {
      var _ = settled.with(digestsOf(request).checked());
      return Verdict.NEW;
    } catch (Refusal refusal) {
      return Verdict.refuse(refusal.reason(), refusal.detail());
    }
  }

  /// Records a request that was judged new.
  void add(ChangeRequest request) {
    Digests digests = digestsOf(request);
    if (request.effect() instanceof Stage stage) {
      if (!digests.equals(Digests.NONE)) {
        staged.put(stage.load(), digests);
      }
      return;
    }
    if (request.effect() instanceof CloseLoad closing) {
      staged.remove(closing.load());
    }
    settled = settled.orElse(digests.added());
    // Digests that are kept apart on purpose would pass for earlier ones.
    dropGuesses(digests.added().without(digests.added().agreeingWith(settled)));
  }

  /// Those of the request, and of the load that it joins or commits.
  private Digests digestsOf(ChangeRequest request) {
    Digests own = request.digests() == null ? Digests.NONE : request.digests();
    return switch (request.effect()) {
      case Stage(long load, _) -> staged.getOrDefault(load, Digests.NONE).with(own);
      case CloseLoad(long load, Fate fate) when fate == Fate.COMMITTED ->
          staged.getOrDefault(load, Digests.NONE);
      case null, default -> own;
    };
  }

  void write(WireWriter out) {
    out.writeLong(settled.bits());
    out.writeVarint(staged.size());
    staged.forEach(
        (load, digests) -> {
          out.writeLong(load);
          out.writeLong(digests.checked().bits());
          out.writeLong(digests.added().bits());
        });
  }

  static CaseTable read(WireReader in) {
    var table = new CaseTable();
    table.settled = new DigestCases(in.readLong());
    for (int left = in.readCount(3 * Long.BYTES); left > 0; left--) {
      table.staged.put(
          in.readLong(),
          new Digests(new DigestCases(in.readLong()), new DigestCases(in.readLong())));
    }
    return table;
  }
}
