package reach.load.row;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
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

  private final List<Rounding> roundings =
      List.of(
          new Rounding(RoundedNumbers::asInASpreadsheet), new Rounding(RoundedNumbers::asADouble));

  private boolean isCleared;

  private static final class Rounding {
    /// The chance of a real ID being so round. It is 1 for one that is far rounder, as a counter in
    /// the high bits is.
    private final ToDoubleFunction<BigInteger> chanceOf;

    /// Only those that told something, which are few.
    private final Set<BigInteger> weighed = new HashSet<>();

    private double chance = 1;

    Rounding(ToDoubleFunction<BigInteger> chanceOf) {
      this.chanceOf = chanceOf;
    }

    void weigh(BigInteger number) {
      double own = chance == NOT_ROUND ? 1 : chanceOf.applyAsDouble(number);
      if (own != 1 && weighed.add(number)) {
        chance *= own;
      }
    }
  }

  /// Returns what is wrong, once that is sure.
  @Nullable String add(String id) {
    if (isCleared || id.length() <= DIGITS || !isDecimal(id)) {
      return null;
    }
    BigInteger number = new BigInteger(id).abs();
    roundings.forEach(rounding -> rounding.weigh(number));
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
