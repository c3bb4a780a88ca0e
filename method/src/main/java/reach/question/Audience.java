package reach.question;

import static reach.base.Checks.require;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A target in segment numbers: the households in every `allOf`, in some segment of each `anyOf`
/// clause, and in no `noneOf`. Two are equal if they have the same lists in the same order.
public final class Audience {
  public static final Audience EVERYONE = new Audience(new int[0], List.of(), new int[0]);

  private final int[] allOf;
  private final List<int[]> anyOf;
  private final int[] noneOf;

  /// Takes lists without repeats.
  ///
  /// @param anyOf clauses, none of them empty
  public Audience(int[] allOf, List<int[]> anyOf, int[] noneOf) {
    require(anyOf.stream().allMatch(clause -> clause.length > 0), "a clause needs a segment");
    this.allOf = allOf;
    this.anyOf = List.copyOf(anyOf);
    this.noneOf = noneOf;
  }

  /// An audience with one `anyOf` clause, or with none if that is empty.
  public Audience(int[] allOf, int[] anyOf, int[] noneOf) {
    this(allOf, anyOf.length == 0 ? List.of() : List.of(anyOf), noneOf);
  }

  public int[] allOf() {
    return allOf;
  }

  public List<int[]> anyOf() {
    return anyOf;
  }

  public int[] noneOf() {
    return noneOf;
  }

  /// Every clause of which a member must be in some segment. Each `allOf` is a clause of its own.
  public List<int[]> clauses() {
    return Stream.concat(Arrays.stream(allOf).mapToObj(one -> new int[] {one}), anyOf.stream())
        .toList();
  }

  /// Whether a household must be in some segment to count.
  public boolean isSelective() {
    return allOf.length + anyOf.size() > 0;
  }

  public boolean isEveryone() {
    return !isSelective() && noneOf.length == 0;
  }

  /// The part of this audience that the segments leave uncovered.
  public Audience without(int[] segments) {
    int[] both = Arrays.copyOf(noneOf, noneOf.length + segments.length);
    System.arraycopy(segments, 0, both, noneOf.length, segments.length);
    return new Audience(allOf, anyOf, both);
  }

  /// The part of this audience that at least one of the segments holds.
  public Audience within(int[] segments) {
    return new Audience(allOf, Stream.concat(anyOf.stream(), Stream.of(segments)).toList(), noneOf);
  }

  private Object[] lists() {
    return new Object[] {allOf, anyOf.toArray(), noneOf};
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Audience audience && Arrays.deepEquals(lists(), audience.lists());
  }

  @Override
  public int hashCode() {
    return Arrays.deepHashCode(lists());
  }

  @Override
  public String toString() {
    return Arrays.deepToString(lists());
  }

  void write(WireWriter out) {
    NumberFormat.write(allOf, out);
    out.writeVarint(anyOf.size());
    anyOf.forEach(clause -> NumberFormat.write(clause, out));
    NumberFormat.write(noneOf, out);
  }

  static Audience read(WireReader in) {
    int[] allOf = NumberFormat.read(in);
    List<int[]> anyOf =
        Stream.generate(() -> NumberFormat.read(in)).limit(in.readCount(1)).toList();
    return new Audience(allOf, anyOf, NumberFormat.read(in));
  }
}
