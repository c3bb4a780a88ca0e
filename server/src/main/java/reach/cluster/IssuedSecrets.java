package reach.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/// Says which issued tokens outlast their cluster's [Authority].
///
/// A secret is a tag and then 256 bits in Base64. Every new one is [#lasting]. Release 0.8.0 tagged
/// one that a copy of a node's folder could give with its authority's [Authority#generation], and
/// that ends with the authority. Those of earlier releases have no tag, and so end with the first
/// authority that a later release replaces. The catalog's digest covers the tag, so no bearer can
/// change it.
public record IssuedSecrets(String generation) {
  private static final String LASTING = "reach_";
  private static final int RANDOM_CHARACTERS = 43;

  public static IssuedSecrets read(Path secrets) throws IOException {
    return new IssuedSecrets(Authority.generation(secrets));
  }

  /// Tags a secret that follows from nothing that any node stores.
  public static String lasting(String secret) {
    return LASTING + secret;
  }

  public boolean hasEnded(String secret) {
    String tag = secret.substring(0, Math.max(0, secret.length() - RANDOM_CHARACTERS));
    return !List.of(LASTING, generation).contains(tag);
  }

  public static boolean isLasting(String secret) {
    return secret.startsWith(LASTING) && secret.length() == LASTING.length() + RANDOM_CHARACTERS;
  }
}
