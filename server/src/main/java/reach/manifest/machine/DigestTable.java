package reach.manifest.machine;

import static reach.base.Checks.require;
import static reach.manifest.LoadDigests.BASE64;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.DigestCase;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.DigestText;
import reach.api.FormSetting;
import reach.base.DigestCases;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.ChangeRequest.Stage;
import reach.manifest.Command;
import reach.manifest.DigestUse;
import reach.manifest.FormUse;
import reach.manifest.History;
import reach.manifest.LoadDigests;
import reach.manifest.ManifestReader.ActiveSpec;
import reach.manifest.Verdict;
import reach.manifest.View;
import reach.wire.FormatLevel;

/// The cluster's [DigestSettings], to which every batch is held as it commits. The first change to
/// add a length lists it. A load's batches list nothing until the load commits.
final class DigestTable {
  /// The table among a checkpoint's fields. The names are a stored format.
  ///
  /// @param staged by open load
  record Stored(DigestSettings settings, TreeMap<Long, DigestUse> staged) {}

  /// That of release 0.8.0, which founded its clusters at that level.
  private static final int FIRST_SOLVER_OF_LEVEL_8 = 8;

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
  /// @param level the cluster's
  void set(
      int length, DigestCase chosen, @Nullable DigestCase replacing, boolean erased, int level) {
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
    if (length == BASE64 && level < FormatLevel.FOURTH) {
      // That allowed both forms, unless digests had been converted already.
      settings.forms().stream()
          .filter(each -> keepsFingerprints(each, DigestForm.AS_WRITTEN))
          .forEach(each -> changeForm(each, DigestForm.AS_WRITTEN, false, false));
    }
  }

  /// For a cluster that is founded at format level 9 or later.
  void convertFromTheStart() {
    DigestText.LENGTHS.forEach(
        length -> settings = settings.with(new FormSetting(length, DigestForm.HEX)));
  }

  /// Whether every change passed at format level 8 or later, where padded Base64 is noted, and no
  /// note was lost. Only the first spec shows the founding release, for as long as it is kept.
  static boolean hasNotedAllBase64(@Nullable History history, View view, Timeline timeline) {
    ActiveSpec oldest = timeline.specs().getFirst();
    return history != null
        && history.ancestors().isEmpty()
        && view.lostEras().isEmpty()
        && oldest.number() == 1
        && oldest.spec().solver() >= FIRST_SOLVER_OF_LEVEL_8;
  }

  /// For a cluster that reaches level 9 with all its Base64 noted, and to which batches may be on
  /// their way. Base64 does not show in which case to write a length that is stored in both.
  ///
  /// @param onlyListed whether to leave out the lengths that have had no hexadecimal digest. Base64
  ///   with no padding was never noted, so that may be what they have.
  void convertFromNowOn(boolean onlyListed) {
    boolean hasBase64 =
        settings.lists(BASE64)
            || settings.lookAlikes().contains(BASE64)
            || staged.values().stream().anyMatch(DigestUse::addsBase64);
    if (settings.forms().isEmpty() && !hasBase64) {
      DigestText.LENGTHS.stream()
          .filter(length -> !onlyListed || settings.lists(length))
          .filter(length -> DigestUse.foldedBy(settings.caseOf(length)) != 0)
          .forEach(length -> changeForm(settings.formOf(length), DigestForm.HEX, false, false));
    }
  }

  /// @param level the cluster's
  /// @param erased whether households may have been erased
  /// @param isEmpty whether the cluster has had nothing but settings
  void setForm(Command.SetDigestForm set, int level, boolean erased, boolean isEmpty) {
    require(DigestText.LENGTHS.contains(set.length()), "a form's length must be 32, 40, 64 or 128");
    require(set.form() != DigestForm.UNKNOWN, "a form cannot be made unknown");
    require(level >= FormatLevel.THIRD, "forms need format level 9");
    FormSetting current = settings.formOf(set.length());
    boolean isRaised = level >= FormatLevel.FOURTH;
    boolean keepsAll =
        keepsFingerprints(current, set.form())
            && !(isRaised && convertsLookAlikes(current, set.form()));
    if (current.form() != set.replacing() && !keepsAll) {
      throw new Refusal(
          Reason.CONFLICT,
          ("the form of length %d is %s, and the cluster may have digests that would count twice with %s;"
                  + " to go on, add --force or \"force\": true, and then load any segments that are stored in another form again with `reach load --replace`")
              .formatted(set.length(), current.form().label(), set.form().label()));
    }
    if (isRaised && isEmpty) {
      settings = settings.with(new FormSetting(set.length(), set.form()));
    } else {
      // Release 0.9.0 did not note IDs of decimal digits, so there may be some.
      changeForm(current, set.form(), erased, isRaised && movesHex(current, set.form()));
    }
  }

  /// IDs of decimal digits are hexadecimal too, and are noted among the look-alikes.
  private boolean convertsLookAlikes(FormSetting current, DigestForm next) {
    return settings.lookAlikes().contains(current.length()) && movesHex(current, next);
  }

  /// Whether a change gives hexadecimal IDs other fingerprints.
  private static boolean movesHex(FormSetting current, DigestForm next) {
    return current.form() != next && (isBase64(current.form()) || isBase64(next));
  }

  private void changeForm(
      FormSetting current, DigestForm next, boolean erased, boolean mayHaveUnnoted) {
    if (current.form() == next) {
      return;
    }
    boolean erasedAsWritten =
        current.erasedAsWritten() != null || (erased && current.form() == DigestForm.UNKNOWN);
    DigestForm last = current.form().converts() ? current.form() : DigestForm.AS_WRITTEN;
    // The catalog cannot vouch for what was hashed as written.
    boolean leavesTraces =
        mayHaveUnnoted || !last.converts() || erasedAsWritten || !keepsFingerprints(current, next);
    List<DigestForm> earlier =
        leavesTraces
            ? Stream.concat(current.earlier().stream(), Stream.of(last)).distinct().toList()
            : current.earlier();
    settings =
        settings.with(
            new FormSetting(current.length(), next, earlier, erasedAsWritten ? true : null));
  }

  /// Whether the digests that are known to have been added keep their fingerprints. That knowledge
  /// lacks the length and alphabet of Base64, and all Base64 from before format level 8.
  private boolean keepsFingerprints(FormSetting current, DigestForm next) {
    DigestForm form = current.form();
    boolean hasHex = settings.lists(current.length());
    boolean hasBase64 =
        settings.lookAlikes().contains(BASE64)
            || (form == DigestForm.UNKNOWN && settings.lists(BASE64));
    boolean keepsHex = !movesHex(current, next);
    boolean keepsBase64 = !form.converts() && next != DigestForm.HEX;
    return form == next || ((!hasHex || keepsHex) && (!hasBase64 || keepsBase64));
  }

  private static boolean isBase64(DigestForm form) {
    return form.converts() && form != DigestForm.HEX;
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
          "the case or form of the cluster's digests was set while this load was open; abandon it, and load again");
    }
    DigestUse use = useOf(request);
    return use == null ? Verdict.NEW : use.judge(settings);
  }

  /// From format level 10 a batch must have been read under the very forms that are in force. Its
  /// adds may be the same under older ones, but not what it removes, or looks up among erasures.
  Verdict judgeForms(ChangeRequest request) {
    DigestUse use = request.digestUse();
    List<FormUse> forms = use == null ? null : use.forms();
    return forms == null || forms.stream().allMatch(each -> each.isCurrentUnder(settings))
        ? Verdict.NEW
        : Verdict.refuse(Reason.STALE, DigestUse.JUST_SET);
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
        settings = settings.withLookAlikes(use.lookAlikes().lengths());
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
