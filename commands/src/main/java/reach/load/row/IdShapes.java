package reach.load.row;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reach.api.DigestText;
import reach.base.IdRules;
import reach.load.input.BadInput;
import reach.load.input.ReadOptions;

/// Refuses households that could each be an ID, and that the others of their input show to have
/// been changed. IDs of quite different kinds may be mixed. It takes one input's rows, in order.
public final class IdShapes {
  /// So many rows in a row are no accident. A shorter input is judged at its end.
  private static final int ENOUGH_ROWS = 16;

  /// No encoder breaks its lines sooner.
  private static final int NARROWEST_LINE = 60;

  /// Stars and bullets are refused in any ID. Three of these may be part of a code, as of a bank's.
  /// A mask has more, or stands in an address or among digits.
  private static final Pattern FILLER =
      Pattern.compile(
          "([xX#])\\1\\1(?:\\1|[-. ]\\1\\1|.*@)|\\d[-. ]([xX#])\\2\\2|^\\+?\\d*([xX#])\\3\\3\\d*$");

  /// Padded Base64 of a digest's length, whose letters all have one case.
  private static final Pattern ONE_CASE =
      Pattern.compile(
          "(?=.{22}==$|.{27}=$|.{43}=$|.{86}==$)(?!.*AAAA)(?:[a-z\\d+/_-]+|[A-Z\\d+/_-]+)=+");

  private final Ids ids;
  private final UuidSpellings uuids;
  private final boolean isOff;
  private final boolean mixesKinds;
  private final boolean trim;
  private final NearMisses nearMisses = new NearMisses();
  private final RoundedNumbers rounded = new RoundedNumbers();

  /// A household's run of rows counts as one.
  private String last = "";

  private final List<String> first = new ArrayList<>();

  public IdShapes(ReadOptions options, Ids ids, UuidSpellings uuids) {
    this.uuids = uuids;
    this.ids = ids;
    isOff = options.verbatimIds;
    mixesKinds = options.mixedIds;
    trim = Boolean.TRUE.equals(options.trim);
  }

  public void add(String written, List<String> segments) {
    String id = trim ? Ids.unpadded(written) : written;
    if (isOff) {
      return;
    }
    if (id.equals(last)) {
      refuse(rounded.add(id, segments));
      return;
    }
    uuids.add(id);
    String nearMiss = mixesKinds ? null : nearMisses.add(id);
    if (nearMiss != null) {
      // A rule for one ID names the cause better.
      var _ = ids.household(written);
      throw new BadInput(nearMiss + ", or pass --mixed-ids if both are meant");
    }
    refuse(rounded.add(id, segments));
    last = id;
    if (first.size() < ENOUGH_ROWS && first.add(id) && first.size() == ENOUGH_ROWS) {
      judgeFirstRows();
    }
  }

  public void end() {
    if (first.size() < ENOUGH_ROWS) {
      judgeFirstRows();
    }
  }

  private void judgeFirstRows() {
    List<String> broken =
        IntStream.range(1, first.size())
            .filter(at -> isBroken(first.get(at - 1), first.get(at)))
            .mapToObj(at -> first.get(at - 1))
            .toList();
    if (3 * broken.size() > first.size()) {
      refuse(
          "the household %s and the next are one digest, broken into two lines; write each on one line, as `base64 -w0` does"
              .formatted(BadInput.quote(broken.getFirst())));
    }
    refuseIfMost(FILLER.asPredicate(), "look masked");
    refuseIfMost(ONE_CASE.asMatchPredicate(), "look like Base64 that was put in one case");
  }

  private static boolean isBroken(String line, String next) {
    return line.length() >= NARROWEST_LINE && !isWhole(line) && isWhole(line + next);
  }

  private static boolean isWhole(String id) {
    return IdRules.isHexDigest(id) || DigestText.formOf(id) != null;
  }

  private void refuseIfMost(Predicate<String> sign, String meaning) {
    List<String> signed = first.stream().filter(sign).toList();
    if (signed.size() > 2 && 4 * signed.size() >= 3 * first.size()) {
      refuse(
          "the households %s, as %s does; export the real IDs"
              .formatted(meaning, BadInput.quote(signed.getFirst())));
    }
  }

  private static void refuse(@Nullable String cause) {
    if (cause != null) {
      throw new BadInput(cause + ", or pass --verbatim-ids if the IDs are meant");
    }
  }
}
