package reach.load.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;
import reach.api.IdLimits;
import reach.base.IdRules;
import reach.base.IdRules.Artifact;
import reach.load.input.BadInput;
import reach.load.input.ReadOptions;

/// Turns what a load's inputs hold into the IDs to save, or refuses it. Thread-safe.
public final class Ids {
  /// What a decoder leaves in place of bytes that are not text.
  private static final char REPLACEMENT = '\uFFFD';

  private final IdRules rules;
  private final boolean trim;
  private final boolean foldCase;
  private final boolean upperCase;
  private final boolean verbatim;
  private final String prefix;

  public Ids(ReadOptions options) {
    trim = Boolean.TRUE.equals(options.trim);
    rules = new IdRules(Boolean.FALSE.equals(options.trim), options.allowedSegments);
    foldCase = options.foldCase;
    upperCase = options.upperCase;
    verbatim = options.verbatimIds;
    prefix = options.replacedPrefix;
  }

  public byte[] segment(String written) {
    String id = trim ? unpadded(written) : written;
    byte[] bytes = encoded(id, "segment");
    if (!verbatim) {
      refuse(rules.inSegment(bytes, 0, bytes.length), "segment", id);
    }
    if (!id.startsWith(prefix)) {
      throw new BadInput(
          "the segment %s is outside --replace-prefix %s"
              .formatted(BadInput.quote(id), BadInput.quote(prefix)));
    }
    return bytes;
  }

  public byte[] household(String written) {
    String bare = trim ? unpadded(written) : written;
    String id = foldCase ? IdRules.foldDigest(bare) : upperCase ? IdRules.raiseDigest(bare) : bare;
    byte[] bytes = encoded(id, "household");
    if (!verbatim) {
      refuse(rules.inHousehold(bytes, 0, bytes.length), "household", id);
    }
    return bytes;
  }

  /// Like [String#strip], and also for spaces that do not break.
  public static String unpadded(String text) {
    int from = 0;
    int to = text.length();
    while (from < to && isSpace(text.charAt(from))) {
      from++;
    }
    while (from < to && isSpace(text.charAt(to - 1))) {
      to--;
    }
    return text.substring(from, to);
  }

  private static boolean isSpace(char next) {
    return Character.isWhitespace(next) || Character.isSpaceChar(next);
  }

  private static byte[] encoded(String id, String role) {
    byte[] bytes = id.getBytes(UTF_8);
    if (bytes.length == 0) {
      throw new BadInput("the %s is empty".formatted(role));
    }
    if (bytes.length > IdLimits.BYTES) {
      throw new BadInput(
          "the %s %s is %,d bytes long, and the limit is %d"
              .formatted(role, BadInput.quote(id), bytes.length, IdLimits.BYTES));
    }
    for (int at = 0; at < id.length(); at++) {
      // Half of a surrogate pair does not survive encoding.
      char next = id.charAt(at);
      if (next == REPLACEMENT
          || (Character.isSurrogate(next) && !id.equals(new String(bytes, UTF_8)))) {
        throw new BadInput(
            "the %s %s is not valid UTF-8; save the file as UTF-8"
                .formatted(role, BadInput.quote(id)));
      }
    }
    return bytes;
  }

  private void refuse(@Nullable Artifact artifact, String role, String id) {
    if (artifact == null) {
      return;
    }
    String waiver =
        role.equals("segment") ? "--allow-segment " + BadInput.quote(id) : "--verbatim-ids";
    String ifMeant = ", or pass %s if the ID is meant".formatted(waiver);
    String remedy =
        switch (artifact) {
          case PADDING -> "--trim removes them, and --no-trim keeps them";
          case SPREADSHEET_VALUE -> "export the column as text" + ifMeant;
          case TEXT_GUARD -> "export it without" + ifMeant;
          case NULL_MARKER -> "leave out such rows" + ifMeant;
          case ESCAPE -> "export with quotes instead" + ifMeant;
          case CHECKSUM_LINE -> "keep only the digest" + ifMeant;
          case MASK -> "export the real IDs" + ifMeant;
          case ESCAPED -> "decode it" + ifMeant;
          case ENCODED_DIGITS ->
              "export the digits, or pass --verbatim-ids if every source writes it so";
          case BYTES_PREFIX ->
              "export it without, or pass --verbatim-ids if every source writes it so";
          case CONTROL_CHARACTER,
              REPLACEMENT_CHARACTER,
              SHORTENED,
              QUOTES,
              BRACKETS,
              PRINTED_OBJECT,
              RULE_LINE ->
              "fix the export" + ifMeant;
        };
    throw new BadInput(artifact.describe(role, id) + "; " + remedy);
  }
}
