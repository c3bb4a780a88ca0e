package reach.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/// The stamps of a catalog that never loses anything.
public record FixedStamps(String catalog) implements Stamps {
  @Override
  public byte[] make() {
    return catalog.getBytes(UTF_8);
  }

  @Override
  public boolean holds(byte[] stamp) {
    return Arrays.equals(stamp, make());
  }
}
