package reach.manifest.legacy;

import static reach.base.Checks.require;

import java.util.Map;
import java.util.TreeMap;
import reach.api.DigestCase;
import reach.api.DigestSettings;
import reach.base.DigestCases;
import reach.base.Refusal;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Digests;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.ChangeRequest.Stage;
import reach.manifest.Verdict;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// What release 0.6.0 inferred of the case of digests. Its commands replay to the same verdicts
/// here, and the [DigestTable] begins from the result. Every `long` is [DigestCases#bits].
///
/// The first change to add a length settled its case, and a load did so as it committed. A case
/// that was a [reach.manifest.Command.GuessCase] could be corrected once.
public final class CaseTable {
  private static final long EACH_LENGTH = 0x5555_5555_5555_5555L;

  private long settled;
  private final TreeMap<Long, Digests> staged = new TreeMap<>();

  /// For each length's guessed case, the snapshot from before it.
  private final TreeMap<Long, Long> guesses = new TreeMap<>();

  /// A guess is not trusted, and nor is the case of a load that has yet to commit.
  public DigestSettings asSettings(DigestCase otherLengths) {
    long doubtful = guesses.keySet().stream().reduce(0L, (all, one) -> all | (one & settled));
    for (Digests load : staged.values()) {
      doubtful |= load.added().bits() & ~lengthsOf(settled);
    }
    var settings = DigestSettings.inherited(new DigestCases(settled), otherLengths);
    for (int length : new DigestCases(doubtful).lengths()) {
      settings = settings.with(length, DigestCase.UNKNOWN);
    }
    return settings;
  }

  /// See [reach.manifest.Command.MatchCases].
  public void settle(long cases) {
    long guessed = guesses.keySet().stream().reduce(0L, (all, one) -> all | one);
    settled = matched(settled & ~lengthsOf(guessed & lengthsOf(cases)), cases);
    dropGuesses(cases);
  }

  public void guess(long one, long snapshot) {
    if ((one & ~lengthsOf(settled)) != 0) {
      dropGuesses(one);
      guesses.put(one, snapshot);
    }
  }

  private void dropGuesses(long cases) {
    guesses.keySet().removeIf(guess -> (guess & ~lengthsOf(cases)) == 0);
  }

  /// They are stored apart from the rest, among the checkpoint's fields.
  public Map<Long, Long> guesses() {
    return guesses;
  }

  public CaseTable copy() {
    var copy = new CaseTable();
    copy.settled = settled;
    copy.staged.putAll(staged);
    return copy;
  }

  public Verdict judge(ChangeRequest request) {
    try {
      var _ = matched(settled, digestsOf(request).checked().bits());
      return Verdict.NEW;
    } catch (Refusal refusal) {
      return Verdict.refuse(refusal.reason(), refusal.detail());
    }
  }

  /// Records a request that was judged new.
  public void add(ChangeRequest request) {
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
    long added = digests.added().bits();
    settled = extended(settled, added);
    // Adding the other case on purpose made a guess final.
    dropGuesses(added & lengthsOf((added ^ settled) & lengthsOf(settled)));
  }

  /// Those of the request, and of the load that it joins or commits.
  private Digests digestsOf(ChangeRequest request) {
    Digests own = request.digests() == null ? Digests.NONE : request.digests();
    return switch (request.effect()) {
      case Stage(long load, _) -> {
        Digests earlier = staged.getOrDefault(load, Digests.NONE);
        yield new Digests(
            new DigestCases(matched(earlier.checked().bits(), own.checked().bits())),
            new DigestCases(extended(earlier.added().bits(), own.added().bits())));
      }
      case CloseLoad(long load, Fate fate, _, _) when fate == Fate.COMMITTED ->
          staged.getOrDefault(load, Digests.NONE);
      case null, default -> own;
    };
  }

  /// As [#extended], but it refuses a length that is known in another case.
  private static long matched(long known, long later) {
    require(
        ((known ^ later) & lengthsOf(known) & lengthsOf(later)) == 0,
        "the load has digests or UUIDs in another case than the cluster's; abandon it, and load again");
    return extended(known, later);
  }

  /// Adds the lengths that are new, unless they have both cases.
  private static long extended(long known, long later) {
    return known | (later & ~lengthsOf(later & later >>> 1 & EACH_LENGTH) & ~lengthsOf(known));
  }

  /// Both bits of each length that has a case.
  private static long lengthsOf(long cases) {
    return ((cases | cases >>> 1) & EACH_LENGTH) * DigestCases.BOTH;
  }

  public void write(WireWriter out) {
    out.writeLong(settled);
    out.writeVarint(staged.size());
    staged.forEach(
        (load, digests) -> {
          out.writeLong(load);
          out.writeLong(digests.checked().bits());
          out.writeLong(digests.added().bits());
        });
  }

  public static CaseTable read(WireReader in) {
    var table = new CaseTable();
    table.settled = in.readLong();
    for (int left = in.readCount(3 * Long.BYTES); left > 0; left--) {
      table.staged.put(
          in.readLong(),
          new Digests(new DigestCases(in.readLong()), new DigestCases(in.readLong())));
    }
    return table;
  }
}
