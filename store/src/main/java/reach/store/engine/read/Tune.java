package reach.store.engine.read;
public final class Tune {
  public static int of(String name, int otherwise) {
    var m = java.util.regex.Pattern.compile("," + name + "(\\d+)").matcher(String.valueOf(Tune.class.getClassLoader().getName()));
    return m.find() ? Integer.parseInt(m.group(1)) : otherwise;
  }
}
