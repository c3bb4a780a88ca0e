package reach.load.text;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Currency;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;
import reach.load.row.Ids;

/// Reads one file's prices by their value, however a database or a spreadsheet spelled them.
final class Prices {
  private static final Pattern PRICE =
      Pattern.compile(
          "(\\p{Sc}|[A-Z]{3})?\\h*((?=[.,]?\\d)\\d{0,9}[.,]?\\d{0,40}(?:[Ee][-+]?\\d\\d?)?)\\h*(\\p{Sc}|[A-Z]{3})?");

  private static final Pattern THOUSANDS = Pattern.compile("[1-9]\\d{0,2},\\d{3}");

  /// The digits that a 32-bit number keeps. Beyond them, 2.8 may have become 2.7999999523.
  private static final MathContext FLOAT = MathContext.DECIMAL32;

  /// The first sign and the first code of a currency, by their length.
  private final Map<Integer, String> currencies = new HashMap<>();

  /// The price as a request spells it, or the cell itself if it is no number.
  String read(String written) {
    String cell = Ids.unpadded(written);
    Matcher price = PRICE.matcher(cell);
    if (!price.matches() || !takeCurrency(price.group(1)) || !takeCurrency(price.group(3))) {
      return cell;
    }
    if (THOUSANDS.matcher(price.group(2)).matches()) {
      throw new BadInput(
          "the comma of the cpm %s could mark decimals or thousands; write decimals after a point"
              .formatted(BadInput.quote(cell)));
    }
    var value = new BigDecimal(price.group(2).replace(',', '.'));
    return value.round(FLOAT).stripTrailingZeros().toPlainString();
  }

  /// Returns false for letters that are no currency.
  boolean takeCurrency(@Nullable String mark) {
    if (mark == null || currencies.containsValue(mark)) {
      return true;
    }
    if (mark.length() > 1
        && Currency.getAvailableCurrencies().stream()
            .noneMatch(currency -> currency.getCurrencyCode().equals(mark))) {
      return false;
    }
    if (mark.equals("¢") || mark.equals("￠")) {
      throw new BadInput("a price is in cents; write 75¢ as 0.75");
    }
    for (String first : currencies.values()) {
      if (!isSignOf(first, mark) && !isSignOf(mark, first)) {
        throw new BadInput("prices are in both %s and %s; use one currency".formatted(first, mark));
      }
    }
    currencies.put(mark.length(), mark);
    return true;
  }

  /// `$` is the sign of any dollar, such as `CA$`.
  private static boolean isSignOf(String sign, String code) {
    return sign.length() == 1
        && code.length() > 1
        && Locale.availableLocales()
            .anyMatch(locale -> Currency.getInstance(code).getSymbol(locale).contains(sign));
  }
}
