package reach.load;

import reach.base.Words;

/// Why an input cannot be read any further. Whoever catches it adds the input's name and place.
final class BadInput extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int QUOTED_CHARACTERS = 60;

  BadInput(String cause) {
    super(cause);
  }

  /// A value from the input, cut to a length that suits a message.
  static String quote(String value) {
    return Words.quoted(value, QUOTED_CHARACTERS);
  }
}
