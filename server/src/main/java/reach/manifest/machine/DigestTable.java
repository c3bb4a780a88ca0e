package reach.manifest.machine;

import static reach.base.Checks.require;

import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import reach.api.DigestCase;
import reach.api.DigestSettings;
import reach.base.DigestCases;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.ChangeRequest.Stage;
import reach.manifest.DigestUse;
import reach.manifest.LoadDigests;
import reach.manifest.Verdict;

/// The cluster's [DigestSettings], to which every batch is held as it commits. The first change to
/// add a length lists it. A load's batches list nothing until the load commits.
final class DigestTable {
  /// The table among a checkpoint's fields. The names are a stored format.
  ///
  /// @param staged by open load
  record Stored(DigestSettings settings, TreeMap<Long, DigestUse> staged) {}

  private DigestSettings settings = DigestSettings.NEW;
  private final TreeMap<Long, DigestUse> staged = new TreeMap<>();

  DigestSettings settings() {
    return settings;
  }

  /// Takes those of a backup, or of what an earlier release stored.
  void adopt(DigestSettings inherited) {
    settings = inherited;
  }

  /// See [reach.manifest.Command.SetDigestCase].
  ///
  /// @param erased whether households may have been erased under the present case
  void set(int length, DigestCase chosen, @Nullable DigestCase replacing, boolean erased) {
    require(
        length >= DigestCases.SHORTEST && length == DigestCases.rounded(length),
        "length must be a multiple of 4 from %d to %d"
            .formatted(DigestCases.SHORTEST, DigestCases.LONGEST));
    DigestCase current = settings.caseOf(length);
    boolean inUse = settings.lists(length) || settings.lookAlikes().contains(length);
    if (inUse && current != replacing && !keepsFingerprints(current, chosen)) {
      throw new Refusal(
          Reason.CONFLICT,
          ("the case of length %d is %s, and with %s the households that are stored could count twice;"
                  + " if that case is wrong, add --force or \"force\": true, and then load their segments again with `reach load --replace`")
              .formatted(length, current.label(), chosen.label()));
    }
    settings = settings.with(length, chosen);
    if (erased && DigestUse.foldsAnew(current, chosen)) {
      settings = settings.asRefolded();
    }
  }

  /// Whether every digest that one setting takes has the same fingerprint under the next.
  private static boolean keepsFingerprints(DigestCase current, DigestCase next) {
    return current == next
        || (DigestUse.foldedBy(current) == 0
            && (DigestUse.keptBy(current) & ~DigestUse.keptBy(next)) == 0);
  }

  Verdict judge(ChangeRequest request) {
    DigestUse earlier = stagedBefore(request);
    if (earlier != null && earlier.judge(settings).refused() == Reason.STALE) {
      return Verdict.refuse(
          Reason.CONFLICT,
          "the case of the cluster's digests was set while this load was open; abandon it, and load again");
    }
    DigestUse use = useOf(request);
    return use == null ? Verdict.NEW : use.judge(settings);
  }

  /// Records a request that was judged new.
  void add(ChangeRequest request) {
    DigestUse use = useOf(request);
    if (request.effect() instanceof CloseLoad closing) {
      staged.remove(closing.load());
    }
    if (use == null) {
      return;
    }
    if (request.effect() instanceof Stage stage) {
      staged.put(stage.load(), use);
    } else {
      use.added().lengths().forEach(each -> settings = settings.with(each, settings.caseOf(each)));
      if (use.lookAlikes() != null) {
        var all = new TreeSet<>(settings.lookAlikes());
        all.addAll(use.lookAlikes().lengths());
        settings =
            new DigestSettings(
                settings.lengths(), settings.otherLengths(), settings.refolded(), List.copyOf(all));
      }
    }
  }

  /// That of the request, and of the load that it joins or commits. Null if they have no digests.
  private @Nullable DigestUse useOf(ChangeRequest request) {
    DigestUse earlier = stagedBefore(request);
    DigestUse own = request.digestUse();
    return own == null ? earlier : earlier == null ? own : earlier.union(own);
  }

  private @Nullable DigestUse stagedBefore(ChangeRequest request) {
    return switch (request.effect()) {
      case Stage(long load, _) -> staged.get(load);
      case CloseLoad(long load, Fate fate, _, _) when fate == Fate.COMMITTED -> staged.get(load);
      case null, default -> null;
    };
  }

  @Nullable LoadDigests sampleOf(long load) {
    DigestUse use = staged.get(load);
    return use == null ? null : use.sample();
  }

  DigestTable copy() {
    return of(new Stored(settings, staged));
  }

  Stored stored() {
    return new Stored(settings, new TreeMap<>(staged));
  }

  static DigestTable of(Stored stored) {
    var table = new DigestTable();
    table.settings = stored.settings();
    table.staged.putAll(stored.staged());
    return table;
  }
}
