package reach.cluster;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import reach.io.OwnFiles;

/// A cluster's own certificate authority, and its first operator token. Safe to share between
/// threads.
public final class Authority {
  public static final Duration LIFETIME = Duration.ofDays(20 * 365);

  /// Certificates are backdated, so that a machine with a slow clock accepts them.
  private static final Duration CLOCK_SKEW = Duration.ofDays(30);

  private static final String REPLACEMENT = "Reach replacement ";

  private static final SecureRandom RANDOM = new SecureRandom();

  private final X509CertificateHolder certificate;
  private final PrivateKey key;
  private final String token;

  private Authority(X509CertificateHolder certificate, PrivateKey key, String token) {
    this.certificate = certificate;
    this.key = key;
    this.token = token;
  }

  /// Makes a new authority, in memory only.
  public static Authority create(String clusterId) throws IOException {
    return named(commonName("Reach cluster " + clusterId));
  }

  /// The same for one that takes another's place after a leak.
  public static Authority replacement(String clusterId) throws IOException {
    return named(commonName(REPLACEMENT + clusterId));
  }

  /// Tells the authority that a node trusts from those before it. It is empty for a cluster's
  /// first, and for any that a release before 0.8.0 made.
  public static String generation(Path secrets) throws IOException {
    return Credentials.authorities(secrets).stream()
        .filter(trusted -> trusted.getSubjectX500Principal().getName().contains(REPLACEMENT))
        .map(trusted -> HexFormat.of().toHexDigits(trusted.getSerialNumber().longValue()) + "_")
        .findFirst()
        .orElse("");
  }

  private static Authority named(X500Name name) throws IOException {
    KeyPair keys = newKeys();
    X509v3CertificateBuilder draft =
        draft(name, keys.getPublic(), name, LIFETIME)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    byte[] token = new byte[32];
    RANDOM.nextBytes(token);
    return new Authority(sign(draft, keys.getPrivate()), keys.getPrivate(), Secrets.encode(token));
  }

  /// Reads what [#save] wrote.
  public static Authority load(Path folder) throws IOException {
    Credentials own = Credentials.read(folder, "ca");
    String token = Files.readString(folder.resolve("token")).strip();
    try {
      return new Authority(new JcaX509CertificateHolder(own.chain().getFirst()), own.key(), token);
    } catch (CertificateEncodingException e) {
      throw new IOException("ca.pem cannot be used", e);
    }
  }

  /// How long the certificate in a node's secrets was made to last, even if it has expired.
  public static Duration lifetimeIn(Path secrets) throws IOException {
    try (var in = Files.newInputStream(secrets.resolve("node.pem"))) {
      var issued =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
      return Duration.between(issued.getNotBefore().toInstant(), issued.getNotAfter().toInstant())
          .minus(CLOCK_SKEW);
    } catch (CertificateException e) {
      throw new IOException(secrets.resolve("node.pem") + " cannot be used", e);
    }
  }

  /// Writes `ca.key`, `ca.pem` and `token`.
  public void save(Path folder) throws IOException {
    writeShared(folder);
    OwnFiles.write(folder.resolve("ca.key"), pem("PRIVATE KEY", key.getEncoded()));
  }

  /// Writes a node's secrets: `ca.pem`, `node.pem`, `node.key` and `token`. The certificate serves
  /// both ends of a connection, for `host` and for loopback.
  public void issue(String name, String host, Path secrets) throws IOException {
    issue(name, List.of(host), secrets, LIFETIME);
  }

  /// The same for several hosts, which may be wildcards.
  public void issue(String name, List<String> hosts, Path secrets, Duration lifetime)
      throws IOException {
    writeShared(OwnFiles.createFolder(secrets));
    certify(name, hosts, secrets, lifetime);
  }

  /// Writes a new `node.pem` and `node.key`.
  public void certify(String name, String host, Path secrets, Duration lifetime)
      throws IOException {
    certify(name, List.of(host), secrets, lifetime);
  }

  private void certify(String name, List<String> ownHosts, Path secrets, Duration lifetime)
      throws IOException {
    KeyPair keys = newKeys();
    GeneralName[] hosts =
        Stream.concat(ownHosts.stream(), Stream.of("localhost", "127.0.0.1"))
            .distinct()
            .map(Authority::hostName)
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder draft =
        draft(commonName(name), keys.getPublic(), certificate.getSubject(), lifetime)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hosts))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                extensions().createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    OwnFiles.write(secrets.resolve("node.pem"), pem("CERTIFICATE", sign(draft, key).getEncoded()));
    OwnFiles.write(secrets.resolve("node.key"), pem("PRIVATE KEY", keys.getPrivate().getEncoded()));
  }

  private void writeShared(Path folder) throws IOException {
    OwnFiles.write(folder.resolve("ca.pem"), pem("CERTIFICATE", certificate.getEncoded()));
    OwnFiles.write(folder.resolve("token"), token + "\n");
  }

  private static GeneralName hostName(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  /// X.509 allows 64 characters here. Nothing checks them: hosts are among the alternative names.
  private static X500Name commonName(String name) {
    return new X500NameBuilder()
        .addRDN(BCStyle.CN, name.substring(0, Math.min(64, name.length())))
        .build();
  }

  private static X509v3CertificateBuilder draft(
      X500Name subject, PublicKey key, X500Name issuer, Duration lifetime) throws IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(120, RANDOM).setBit(120),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(lifetime)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier, false, extensions().createSubjectKeyIdentifier(key));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key) {
    try {
      return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new IllegalStateException("this JDK cannot sign with ECDSA", e);
    }
  }

  private static JcaX509ExtensionUtils extensions() {
    try {
      return new JcaX509ExtensionUtils();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK cannot hash keys", e);
    }
  }

  private static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no P-256 keys", e);
    }
  }

  private static String pem(String type, byte[] der) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, der));
    }
    return text.toString();
  }
}
