package reach.client;

import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.base.Checks.require;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reach.base.Reason;
import reach.base.Refusal;

/// The options by which a command finds its cluster. Use it as a picocli `@Mixin`.
public final class Connection {
  @Option(names = "--dir", paramLabel = "D", description = "The folder of a cluster made by `up`.")
  private @Nullable Path dir;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description = "A gateway's address, in place of --dir. Give several to fail over.",
      showDefaultValue = NEVER)
  private List<String> urls = new ArrayList<>();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "The file that holds your token. Default: D/token.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The PEM certificate to trust for HTTPS. Default: D/ca.pem.")
  private @Nullable Path caFile;

  record ClusterFile(@Nullable List<URI> urls) {}

  /// A client for the cluster that the options name.
  public ReachClient open() {
    return new ReachClient(urls(), token(), tls());
  }

  /// The value of `--dir`, if it was given.
  public @Nullable Path dir() {
    return dir;
  }

  public List<URI> urls() {
    if (!urls.isEmpty()) {
      return urls.stream().map(Gateways::address).toList();
    }
    Path file = inDir("cluster.json", "say which cluster: --dir D, or --url and --token-file");
    require(Files.exists(file), "%s holds no cluster; start one with `up --dir`".formatted(dir));
    List<URI> listed = WireForm.read(read(file), ClusterFile.class).urls();
    return listed == null ? List.of() : listed;
  }

  public String token() {
    Path file = tokenFile != null ? tokenFile : inDir("token", "--url needs --token-file");
    return new String(read(file), StandardCharsets.UTF_8).strip();
  }

  /// The trust that `--ca-file` or `D/ca.pem` gives, or null for the JVM's own.
  public @Nullable SSLContext tls() {
    if (caFile != null) {
      return trusting(caFile);
    }
    Path inDir = dir == null ? null : dir.resolve("ca.pem");
    return inDir != null && Files.exists(inDir) ? trusting(inDir) : null;
  }

  /// A TLS context that trusts only the certificates in a PEM file.
  public static SSLContext trusting(Path pem) {
    try {
      KeyStore roots = KeyStore.getInstance(KeyStore.getDefaultType());
      roots.load(null, null);
      var parser = CertificateFactory.getInstance("X.509");
      for (Certificate root : parser.generateCertificates(new ByteArrayInputStream(read(pem)))) {
        roots.setCertificateEntry("root-" + roots.size(), root);
      }
      require(roots.size() > 0, pem + " holds no certificate");
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(roots);
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, trust.getTrustManagers(), null);
      return tls;
    } catch (GeneralSecurityException | IOException e) {
      throw new Refusal(Reason.MALFORMED, pem + " is not a PEM certificate: " + e.getMessage());
    }
  }

  private Path inDir(String name, String otherwise) {
    if (dir == null) {
      throw new Refusal(Reason.MALFORMED, otherwise);
    }
    return dir.resolve(name);
  }

  private static byte[] read(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw FileErrors.cannotRead(file.toString(), e);
    }
  }
}
