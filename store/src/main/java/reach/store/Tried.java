package reach.store;

/// A constant that a replay overrides by the name of its class loader, as in `base,waste=8`.
public final class Tried {
  public static int or(String name, int usual) {
    for (String word : Tried.class.getClassLoader().getName().split(",")) {
      if (word.startsWith(name + "=")) return Integer.parseInt(word.substring(name.length() + 1));
    }
    return usual;
  }
}
