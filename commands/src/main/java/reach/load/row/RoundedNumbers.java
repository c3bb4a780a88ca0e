package reach.load.row;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;

/// Finds long numbers that have passed through floating point. Any one may be round by chance, so
/// it weighs them until that is too unlikely, or until one is not round.
final class RoundedNumbers {
  /// What a spreadsheet keeps.
  private static final int DIGITS = 15;

  private static final int DOUBLE_BITS = 53;
  private static final double TOO_UNLIKELY = 1e-6;
  private static final double NOT_ROUND = Double.POSITIVE_INFINITY;

  /// A number that is so near to the last may come from a counter, whose steps can be round.
  private static final BigInteger LARGEST_STEP = BigInteger.valueOf(1_000);

  private final List<Rounding> roundings =
      List.of(
          new Rounding(RoundedNumbers::asInASpreadsheet, number -> number),
          new Rounding(RoundedNumbers::asADouble, RoundedNumbers::lastKeptBits));

  private boolean isCleared;
  private BigInteger last = BigInteger.ZERO;
  private int lastSegments;

  /// Whether a row came twice in turn, as when rounding has merged a counter's numbers.
  private boolean hasRepeats;

  private static final class Rounding {
    /// The chance of a real ID being so round. It is 1 for one that is far rounder, as a counter in
    /// the high bits is.
    private final ToDoubleFunction<BigInteger> chanceOf;

    /// Numbers that share this count as one.
    private final UnaryOperator<BigInteger> keyOf;

    /// Only those that told something, which are few.
    private final Set<BigInteger> weighed = new HashSet<>();

    private double chance = 1;

    Rounding(ToDoubleFunction<BigInteger> chanceOf, UnaryOperator<BigInteger> keyOf) {
      this.keyOf = keyOf;
      this.chanceOf = chanceOf;
    }

    void weigh(BigInteger number, boolean isStep) {
      double own = chance == NOT_ROUND ? 1 : chanceOf.applyAsDouble(number);
      if (own == NOT_ROUND) {
        chance = NOT_ROUND;
      } else if (own != 1 && !isStep && weighed.add(keyOf.apply(number))) {
        chance *= own;
      }
    }
  }

  /// Returns what is wrong, once that is sure.
  @Nullable String add(String id, List<String> segments) {
    if (isCleared || id.length() <= DIGITS || !isDecimal(id)) {
      return null;
    }
    BigInteger number = new BigInteger(id).abs();
    hasRepeats |= number.equals(last) && segments.hashCode() == lastSegments;
    boolean isStep = !hasRepeats && number.subtract(last).abs().compareTo(LARGEST_STEP) <= 0;
    last = number;
    lastSegments = segments.hashCode();
    roundings.forEach(rounding -> rounding.weigh(number, isStep));
    isCleared = roundings.stream().allMatch(rounding -> rounding.chance == NOT_ROUND);
    return roundings.stream().allMatch(rounding -> rounding.chance >= TOO_UNLIKELY)
        ? null
        : "the households are long numbers that are all round, as %s is, so a spreadsheet or floating point has lost their last digits; export the column as text"
            .formatted(BadInput.quote(id));
  }

  private static boolean isDecimal(String id) {
    for (int at = id.startsWith("-") ? 1 : 0; at < id.length(); at++) {
      if (id.charAt(at) < '0' || id.charAt(at) > '9') {
        return false;
      }
    }
    return true;
  }

  private static double asInASpreadsheet(BigInteger number) {
    var exact = new BigDecimal(number);
    int kept = exact.stripTrailingZeros().precision();
    return kept > DIGITS ? NOT_ROUND : kept < DIGITS ? 1 : Math.pow(10, DIGITS - exact.precision());
  }

  /// These differ among rounded numbers, and not among IDs that end in a machine's number.
  private static BigInteger lastKeptBits(BigInteger number) {
    return number.shiftRight(number.bitLength() - DOUBLE_BITS).and(BigInteger.valueOf(0xFF));
  }

  /// A double is printed in full, or as its shortest digits and then zeros.
  private static double asADouble(BigInteger number) {
    int lostBits = number.bitLength() - DOUBLE_BITS;
    if (lostBits <= 0 || number.getLowestSetBit() > lostBits) {
      return 1;
    }
    boolean isRound =
        number.getLowestSetBit() == lostBits
            || BigDecimal.valueOf(number.doubleValue()).compareTo(new BigDecimal(number)) == 0;
    return isRound ? Math.min(0.6, Math.pow(2, 1 - lostBits)) : NOT_ROUND;
  }
}
