package reach.load.folder;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOFunction;
import reach.base.Refusal;
import reach.load.input.FileNames;

/// Orders a folder's files of changes, where the last row for a pair wins.
///
/// Their paths must be alike but for their numbers. They go by a time that starts with its year,
/// and those of one time by one counter. Any other folder is refused, and so is one whose counter
/// may [fall with time][Rotation].
final class FileOrder {
  private static final String MONTH = "0?[1-9]|1[0-2]";
  private static final String DAY = "0?[1-9]|[12]\\d|3[01]";

  /// A number, unless it is a time zone's offset, or a UUID.
  private static final Pattern VARYING =
      Pattern.compile(
          "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|(?<!\\d|(:\\d\\d|T\\d{6})[+-])\\d+");

  /// The offset from UTC after a time in any form. A counter may look so, but not in every name.
  private static final Pattern OFFSET =
      Pattern.compile(
          "20\\d\\d(?:[-_./]?\\d\\d){2}[-T_ ./]?\\d\\d(?:"
              + "(?:(?:[-:_.]|%3A)?\\d\\d){0,2}(?:[.,]\\d+)?[ _]?(?:UTC|GMT)?"
              + "((?:\\+|%2B|(?<=UTC|GMT)-)\\d\\d?)"
              + "|(?:(?:[-:_.]|%3A)?\\d\\d){1,2}(?:[.,]\\d+)?[ _]?(-(?:0[1-9]|1[0-2])(?:%3A)?[03]0)(?!\\d)"
              + "|(?:(?:[-_.]\\d\\d){2}|(?<=T\\d\\d)\\d\\d)(-0[3-9])(?!\\d))");

  /// A day or a month. The groups of these patterns are a time's fields, from the largest.
  private static final List<Pattern> DATES =
      patterns(
          ".*?(?<!\\d)(20\\d\\d)(0[1-9]|1[0-2])(?:(0[1-9]|[12]\\d|3[01])|(?!\\d))",
          ".*?(?<!\\d)(20\\d\\d)[-_.](%1$s)(?:[-_.](%2$s)(?!\\d)|(?![-_.]?\\d))",
          ".*?(?<!\\d)(20\\d\\d)/(?:m[a-z]*=)?(%1$s)(?:/(?:d[a-z]*=)?(%2$s)(?![-_.]?\\d)|(?=/))");

  /// The time of day that follows a date, in the same name or in folders of its own.
  private static final List<Pattern> CLOCKS =
      patterns(
          "[-T_ .]?([01]\\d|2[0-3])(?:[-:_.]?([0-5]\\d)(?:[-:_.]?([0-5]\\d))?)?(?!\\d)",
          "/(?:h[a-z]*=)?(\\d\\d?)(?:/(?:m[a-z]*=)?(\\d\\d?))?(?=/(?!\\d+/))");

  private static final Pattern TWELVE_HOURS = Pattern.compile("(?i)\\d[-_ ]?[ap]m(?![a-z])");

  /// A number such as `12312026`, `311226` or `0127`. A Unix time is none.
  private static final Pattern DATE_WITHOUT_YEAR_FIRST =
      Pattern.compile(
          ("(?!1[5-9]\\d{8}(\\d{3})*$)(?=\\d{3,8}$|(\\d\\d)+$)"
                  + "((%2$s)(0[1-9]|1[0-2])|(%1$s)([0-2]\\d|3[01])(?<!00))(\\d\\d)*|(%1$s)20\\d\\d")
              .formatted(MONTH, DAY));

  /// A number of seconds and its point, after which `5` may be more than `25`. A date is none.
  private static final Pattern BEFORE_FRACTION =
      Pattern.compile("(?!.*(?<!\\d)20\\d\\d([-_.]?\\d\\d){2}.$).*(\\d{6}|\\d[:_.-]\\d\\d)[.,]");

  /// Longer numbers of different widths may be times in different units.
  private static final int MOST_UNPADDED_DIGITS = 7;

  /// @param rest the end of its path, by which it has yet to be ordered
  private record Name(Path file, Instant modified, String rest) {}

  private FileOrder() {}

  /// @param modified gives the time at which a file was last written
  static List<Path> of(List<Path> files, IOFunction<Path, Instant> modified) throws IOException {
    List<Name> names = new ArrayList<>();
    for (Path file : files) {
      names.add(new Name(file, modified.apply(file), FileNames.stem(file.toString())));
    }
    for (Name name : names) {
      Name first = names.getFirst();
      boolean isAlike = shape(name).equals(shape(first));
      if (!name.equals(first) && (!isAlike || TWELVE_HOURS.matcher(name.rest).find())) {
        throw unordered(first, name);
      }
    }
    requireOneOffset(names);
    return inOrder(names, DATES).stream().map(Name::file).toList();
  }

  private static void requireOneOffset(List<Name> names) {
    var byOffset = new TreeMap<String, Name>();
    for (Name name : names) {
      Matcher time = OFFSET.matcher(name.rest);
      if (!time.find()) {
        return;
      }
      byOffset.put(time.group(1) + time.group(2) + time.group(3), name);
    }
    if (byOffset.size() > 1) {
      throw unordered(byOffset.firstEntry().getValue(), byOffset.lastEntry().getValue());
    }
  }

  private static String shape(Name name) {
    return VARYING.matcher(name.rest).replaceAll("0");
  }

  /// @param times the forms that the names' next time may have
  private static List<Name> inOrder(List<Name> names, List<Pattern> times) {
    if (names.size() < 2) {
      return names;
    }
    for (Pattern form : times) {
      List<Name> ordered = new ArrayList<>();
      for (List<Name> ofOneTime : byTime(names, form).values()) {
        ordered.addAll(inOrder(ofOneTime, times.equals(DATES) ? CLOCKS : DATES));
      }
      if (!ordered.isEmpty()) {
        return ordered;
      }
    }
    return times.equals(DATES) ? byCounter(names) : inOrder(names, DATES);
  }

  /// Empty unless every name has such a time, and nothing before it differs. Only the fields that
  /// every name has are part of it, since a counter passes for a minute until it reaches 60.
  private static Map<String, List<Name>> byTime(List<Name> names, Pattern form) {
    List<Matcher> times = new ArrayList<>();
    for (Name name : names) {
      Matcher time = form.matcher(name.rest);
      if (!time.lookingAt()
          || !name.rest.regionMatches(0, names.getFirst().rest, 0, time.start(1))) {
        return Map.of();
      }
      times.add(time);
    }
    int fields = times.stream().mapToInt(FileOrder::fields).min().orElseThrow();
    Map<String, List<Name>> byTime = new TreeMap<>();
    for (int at = 0; at < names.size(); at++) {
      Name name = names.get(at);
      Matcher time = times.get(at);
      if (fields(time) > fields && time.start(fields + 1) == time.end(fields)) {
        throw unordered(name, names.get(at == 0 ? 1 : 0));
      }
      var key = new StringBuilder();
      for (int field = 1; field <= fields; field++) {
        key.append("%4s".formatted(time.group(field)).replace(' ', '0'));
      }
      byTime
          .computeIfAbsent(key.toString(), _ -> new ArrayList<>())
          .add(new Name(name.file, name.modified, name.rest.substring(time.end(fields))));
    }
    return byTime;
  }

  private static int fields(Matcher time) {
    int fields = time.groupCount();
    while (time.group(fields) == null) {
      fields--;
    }
    return fields;
  }

  private static List<Name> byCounter(List<Name> names) {
    String first = names.getFirst().rest;
    int common = first.length();
    for (Name name : names) {
      while (!name.rest.regionMatches(0, first, 0, common)) {
        common--;
      }
    }
    String before = first.substring(0, common).replaceFirst("\\d+$", "");
    String after = first.substring(before.length()).replaceFirst("^\\d+", "");
    var form = Pattern.compile(Pattern.quote(before) + "(\\d+)" + Pattern.quote(after));
    var byValue = new TreeMap<BigInteger, Name>();
    List<String> numbers = new ArrayList<>();
    for (Name name : names) {
      Matcher counter = form.matcher(name.rest);
      if (!counter.matches() || byValue.put(new BigInteger(counter.group(1)), name) != null) {
        throw unordered(name, names.get(name.equals(names.getFirst()) ? 1 : 0));
      }
      numbers.add(counter.group(1));
    }
    BigInteger span = byValue.lastKey().subtract(byValue.firstKey());
    boolean hasGaps = span.compareTo(BigInteger.valueOf(names.size())) >= 0;
    boolean hasOneWidth = numbers.stream().map(String::length).distinct().count() == 1;
    String path = FileNames.stem(names.getFirst().file.toString());
    String passed = path.substring(0, path.length() - first.length());
    boolean mayBeFractions = BEFORE_FRACTION.matcher(passed + before).matches();
    boolean isLong = numbers.stream().anyMatch(number -> number.length() > MOST_UNPADDED_DIGITS);
    if ((!hasOneWidth && (mayBeFractions || (hasGaps && isLong)))
        || (hasGaps && numbers.stream().allMatch(DATE_WITHOUT_YEAR_FIRST.asMatchPredicate()))) {
      throw unordered(names.getFirst(), names.getLast());
    }
    List<Name> ordered = List.copyOf(byValue.values());
    numbers.sort(Comparator.comparing(BigInteger::new));
    // After a date or time in its own name, a logger counts up.
    if ((passed.isEmpty() || before.contains("/")) && Rotation.showsInNames(before, numbers)) {
      throw rotated(ordered, "are numbered like rotated logs");
    }
    if (Rotation.showsInTimes(ordered.stream().map(Name::modified).toList(), numbers)) {
      throw rotated(ordered, "were not written in the order of their numbers");
    }
    return ordered;
  }

  private static Refusal rotated(List<Name> names, String sign) {
    return Inputs.refusal(
        ("the files from %s to %s %s, so the highest number may be the oldest; with --op-column the"
                + " last row wins, so name the files in their order, the oldest first")
            .formatted(names.getFirst().file, names.getLast().file, sign));
  }

  private static List<Pattern> patterns(String... forms) {
    return Stream.of(forms).map(form -> Pattern.compile(form.formatted(MONTH, DAY))).toList();
  }

  private static Refusal unordered(Name one, Name other) {
    return Inputs.refusal(
        ("%s and %s have no sure order, as they do not differ just in one counter or in a time that"
                + " starts with its year; with --op-column the last row wins, so name the files in"
                + " their order")
            .formatted(one.file, other.file));
  }
}
