package reach.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/// Writes, derives and compares the secrets of bearer tokens.
public final class Secrets {
  private Secrets() {}

  /// Text that needs no escaping in a header.
  public static String encode(byte[] secret) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
  }

  /// A secret for one purpose, which tells nothing of its parent or of those for other purposes.
  public static String derive(String parent, String purpose) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(parent.getBytes(UTF_8), mac.getAlgorithm()));
      return encode(mac.doFinal(purpose.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HMAC-SHA256", e);
    }
  }

  /// The time that this takes depends only on the length of what is offered.
  public static boolean match(String offered, String secret) {
    return MessageDigest.isEqual(offered.getBytes(UTF_8), secret.getBytes(UTF_8));
  }
}
