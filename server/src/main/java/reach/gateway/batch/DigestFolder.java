package reach.gateway.batch;

import static reach.change.Change.Pairs.LIVE;
import static reach.manifest.LoadDigests.BASE64;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.api.DigestCase;
import reach.api.DigestForm;
import reach.api.DigestSettings;
import reach.api.DigestText;
import reach.api.FormSetting;
import reach.base.DigestCases;
import reach.base.IdRules;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.DigestUse;
import reach.sketch.Household;

/// Puts one batch's digests and UUIDs in the cluster's case and form, and notes what it did, so
/// that the catalog can refuse the batch if the settings have changed meanwhile. Not thread-safe.
public final class DigestFolder {
  /// Where a batch goes.
  enum Destination {
    SEGMENTS,
    LOAD_OF_A_PREFIX,
    /// Until its commit, nobody knows which segments it replaces.
    OTHER_LOAD;

    static Destination of(long load, String prefix) {
      return load == LIVE ? SEGMENTS : prefix.isEmpty() ? OTHER_LOAD : LOAD_OF_A_PREFIX;
    }
  }

  private final boolean verbatim;
  private final Supplier<DigestSettings> readSettings;
  private DigestSettings settings;
  private final boolean settingsWereRead;
  private boolean settingsAreFresh;

  /// By length and then by the case as written: one more than the case to fold to, so 1 to keep an
  /// ID as it is, and 0 until the first such ID.
  private final byte[] targets = new byte[2 * Long.SIZE];

  private long kept;
  private long folded;
  private long added;
  private long checked;

  /// The cases of a verbatim batch's adds.
  private long unfolded;

  /// The lengths that [OtherEncodings#watches].
  private long watched;

  /// Those whose digests may be stored in Base64 too.
  private long rivalled;

  /// By length and then by the form as written.
  private final Int2ObjectMap<Map<DigestForm, FormConverter>> converters =
      new Int2ObjectArrayMap<>();

  private final OtherEncodings encodings = new OtherEncodings();
  private final UnpaddedTwins unpadded = new UnpaddedTwins();

  /// The lengths of which [UnpaddedTwins#isAssumed] holds.
  private long assumed;

  private long lookAlikes;
  private final DashedTwins uuids = new DashedTwins();
  private final OtherSpellings spellings = new OtherSpellings();

  /// @param verbatim whether cases are kept. Forms are converted either way.
  /// @param lastRead the settings as this gateway last read them, if it has
  /// @param readSettings asks the catalog. That is needed only for a digest of a length that
  ///   `lastRead` does not list, one that it refuses, or one whose form is unknown.
  public DigestFolder(
      boolean verbatim, @Nullable DigestSettings lastRead, Supplier<DigestSettings> readSettings) {
    this.verbatim = verbatim;
    this.readSettings = readSettings;
    settings = Objects.requireNonNullElse(lastRead, DigestSettings.NEW);
    settingsWereRead = lastRead != null;
  }

  /// Hands on the text to hash for a row's household, which may change the ID in place. A removal
  /// has several if the cluster's form was changed.
  public void fold(
      byte[] bytes, int from, int length, boolean removes, FormConverter.Target target) {
    DigestForm form = DigestText.formOf(bytes, from, length);
    FormConverter converter = form == null ? null : meet(form, bytes, from, length, removes);
    foldCase(bytes, from, length, removes);
    if (converter == null) {
      target.pair(bytes, from, length, removes);
    } else {
      converter.pass(bytes, from, length, removes, target);
    }
  }

  /// Notes a digest that has a form. Returns its converter, or null if it needs none.
  private @Nullable FormConverter meet(
      DigestForm form, byte[] bytes, int from, int characters, boolean removes) {
    int length = DigestText.lengthOf(characters);
    Map<DigestForm, FormConverter> ofLength =
        converters.computeIfAbsent(length, _ -> new EnumMap<>(DigestForm.class));
    FormConverter converter = ofLength.get(form);
    if (converter == null) {
      converter = converterFor(length, form);
      ofLength.put(form, converter);
    }
    if (!removes && form != DigestForm.HEX) {
      noteBase64(converter, bytes, from, characters);
    } else if (!removes && isDecimal(bytes, from, characters)) {
      // It has no case, and must not pass for a hash, but a change of form would convert it.
      lookAlikes |= 1L << DigestCases.shiftOf(length);
    }
    if (!removes) {
      converter.noteSpellings(bytes, from, characters, spellings);
      if (!form.lacksPadding() && (assumed >>> DigestCases.shiftOf(length) & 1) != 0) {
        unpadded.add(bytes, from, characters);
      }
    }
    return converter.isIdle(removes) ? null : converter;
  }

  private static boolean isDecimal(byte[] hex, int from, int length) {
    for (int at = from; at < from + length; at++) {
      if (hex[at] > '9') {
        return false;
      }
    }
    return true;
  }

  private FormConverter converterFor(int length, DigestForm form) {
    // Ordinary IDs pass for Base64 with no padding, and must not each cost a read.
    if (!settingsWereRead || (!form.lacksPadding() && mayBeOutdated(length))) {
      refresh();
    }
    if (UnpaddedTwins.isAssumed(length, settings)) {
      assumed |= 1L << DigestCases.shiftOf(length);
    }
    FormSetting setting = settings.formOf(length);
    int hexCase =
        DigestUse.keptBy(settings.caseOf(length)) == DigestCases.UPPER
            ? DigestCases.UPPER
            : DigestCases.LOWER;
    if (form != DigestForm.HEX && setting.storedFormOf(form) == DigestForm.HEX) {
      var _ = noteCase(length, hexCase);
    }
    boolean foldsHex = DigestUse.foldedBy(settings.caseOf(length)) != 0;
    return new FormConverter(setting, form, hexCase, foldsHex, settings.refolded() != null);
  }

  /// Only the catalog knows whether another gateway has begun to add digests in Base64.
  private boolean mayBeOutdated(int length) {
    return OtherEncodings.watches(length, settings)
        || UnpaddedTwins.isAssumed(length, settings)
        || settings.caseOf(length) == DigestCase.UNKNOWN;
  }

  private void refresh() {
    if (!settingsAreFresh) {
      settings = readSettings.get();
      settingsAreFresh = true;
    }
  }

  /// Base64 never counts as a length of hash, since UID2 goes beside any of them.
  private void noteBase64(FormConverter converter, byte[] bytes, int from, int characters) {
    FormSetting setting = converter.use().setting();
    DigestForm written = converter.use().written();
    if (written.lacksPadding() && converter.stored() != setting.form()) {
      return;
    }
    lookAlikes |= 1L << DigestCases.shiftOf(BASE64);
    if (converter.stored() == DigestForm.HEX) {
      lookAlikes |= 1L << DigestCases.shiftOf(setting.length());
    }
    if (setting.form() == DigestForm.UNKNOWN) {
      encodings.addBase64(bytes, from, characters);
    }
  }

  /// Changes a household's ID in place, if it is a digest or UUID in another case.
  private void foldCase(byte[] bytes, int from, int length, boolean removes) {
    int written = IdRules.digestCase(bytes, from, length);
    if (written == 0) {
      return;
    }
    int shift = DigestCases.shiftOf(length);
    int kind = 2 * shift + written;
    if (targets[kind] == 0) {
      targets[kind] = (byte) (1 + choose(DigestCases.rounded(length), written));
    }
    if (verbatim && !removes && (unfolded >>> shift & written) != written) {
      unfolded |= (long) written << shift;
      noteVerbatim(DigestCases.rounded(length), written);
    }
    if (!removes && (checked >>> shift & 1) != 0) {
      spellings.add(bytes, from, length, targets[kind] > 1 ? targets[kind] - 1 : written);
    }
    boolean isRivalled = (rivalled >>> shift & 1) != 0;
    if (!removes
        && (watched >>> shift & 1) != 0
        && (isRivalled || encodings.wantsHex(bytes, from))
        && showsItsLength(bytes, from, length)) {
      encodings.addHex(bytes, from, length, isRivalled);
    }
    if (!verbatim && !removes) {
      uuids.add(bytes, from, length);
    }
    if (targets[kind] > 1) {
      IdRules.putInCase(targets[kind] - 1, bytes, from, length);
    }
    if (!removes && (added >>> shift & 1) == 0) {
      if (showsItsLength(bytes, from, length)) {
        added |= 1L << shift;
      } else {
        lookAlikes |= 1L << shift;
      }
    }
  }

  /// Refuses a batch that the catalog would, before its segments use up names.
  ///
  /// @param knownAmong asks the shards about some distinct households
  DigestUse finish(
      Function<List<Household>, Set<Household>> knownAmong,
      PendingDigests.Rivals rivals,
      Destination destination) {
    if (secondCase().isPresent()) {
      refresh();
    }
    var use =
        new DigestUse(
            new DigestCases(kept),
            new DigestCases(folded),
            new DigestCases(added),
            checked == 0 ? null : new DigestCases(checked),
            lookAlikes == 0 ? null : new DigestCases(lookAlikes),
            null,
            converters.values().stream()
                .flatMap(ofLength -> ofLength.values().stream())
                .map(FormConverter::use)
                .toList());
    var _ = use.judge(settings).orRefuse();
    uuids.refuseIfBoth(settings, knownAmong);
    secondCase().ifPresent(this::refuseSecondCase);
    unpadded.refuseIfStored(knownAmong);
    if (settings.lists(BASE64) || encodings.isEmpty()) {
      return use;
    }
    List<String> suspects = encodings.storedInOtherForm(knownAmong);
    if (destination != Destination.OTHER_LOAD) {
      OtherEncodings.refuseFirst(suspects);
    }
    // This comes last, so that a batch that is refused gets no other refused.
    encodings.checkAmong(rivals);
    return destination == Destination.SEGMENTS ? use : use.with(encodings.forLoad(suspects));
  }

  /// A length of which a verbatim batch adds a spelling that any other batch would fold.
  private Optional<Integer> secondCase() {
    var cases = new DigestCases(unfolded);
    return cases.lengths().stream()
        .filter(
            length -> {
              int target = DigestUse.foldedBy(settings.caseOf(length));
              return target != 0 && cases.at(length) != target;
            })
        .findFirst();
  }

  private void refuseSecondCase(int length) {
    throw new Refusal(
        Reason.MALFORMED,
        ("a verbatim batch is not folded, and its digests or UUIDs of %d characters are not in the cluster's case, which is %s, so they would count twice;"
                + " write them in that case, as `reach load --fold-case` or `--upper-case` does, or have an operator run"
                + " `reach digests --length %1$d --case as_written --force`")
            .formatted(length, settings.caseOf(length).label()));
  }

  OtherSpellings spellings() {
    return spellings;
  }

  /// The case into which such IDs are folded, or 0 if they are hashed as written.
  private int choose(int length, int written) {
    if (!settings.lists(length) || refuses(length, written)) {
      refresh();
    }
    if (OtherEncodings.watches(length, settings)) {
      watched |= 1L << DigestCases.shiftOf(length);
      if (OtherEncodings.mayMeetBase64(length, settings)) {
        rivalled |= 1L << DigestCases.shiftOf(length);
      }
    }
    return verbatim ? 0 : noteCase(length, written);
  }

  /// An add that needs no folding is judged and looked up as in any other batch. The catalog cannot
  /// judge one under an earlier release's setting, so that is read anew.
  private void noteVerbatim(int length, int written) {
    if (!isKeptUnderAChosenCase(length, written)) {
      refresh();
    }
    if (isKeptUnderAChosenCase(length, written)) {
      var _ = noteCase(length, written);
    }
  }

  private boolean isKeptUnderAChosenCase(int length, int written) {
    DigestCase setting = settings.caseOf(length);
    return setting == DigestCase.AS_WRITTEN || DigestUse.foldedBy(setting) == written;
  }

  /// As [#choose], for a batch that is folded.
  private int noteCase(int length, int written) {
    int target = DigestUse.foldedBy(settings.caseOf(length));
    // Rows that came under older settings were not checked, and the catalog then refuses them.
    if (target != 0
        && settings.refolded() != null
        && new DigestCases(kept | folded).at(length) == 0) {
      checked |= 1L << DigestCases.shiftOf(length);
    }
    if (target == 0 || target == written) {
      kept |= (long) written << DigestCases.shiftOf(length);
      return 0;
    }
    folded |= (long) target << DigestCases.shiftOf(length);
    return target;
  }

  private boolean refuses(int length, int written) {
    DigestCase setting = settings.caseOf(length);
    return !verbatim
        && DigestUse.foldedBy(setting) == 0
        && (written & ~DigestUse.keptBy(setting)) != 0;
  }

  /// False for an ID that is only about as long as a hash, or has dashes, such as a UUID with a
  /// suffix. It must not pass for the cluster's first kind of hash, or for a second.
  private static boolean showsItsLength(byte[] bytes, int from, int length) {
    int rounded = DigestCases.rounded(length);
    if (!DigestCases.isHashLength(rounded)) {
      return true;
    }
    for (int at = from; at < from + length; at++) {
      if (bytes[at] == '-') {
        return false;
      }
    }
    return length == rounded;
  }
}
