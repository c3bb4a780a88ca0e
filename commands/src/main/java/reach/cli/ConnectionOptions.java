package reach.cli;

import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.base.Checks.require;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.client.Connection;
import reach.client.FileErrors;
import reach.client.ReachClient;

/// The options by which a command finds its cluster. Use it as a picocli `@Mixin`.
public final class ConnectionOptions {
  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "The folder of a cluster made by `up` or `configure`.")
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
      description = "The file that holds your token or JWT. Default: D/token.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The PEM certificate to trust for HTTPS. Default: D/ca.pem.")
  private @Nullable Path caFile;

  @JsonIgnoreProperties(ignoreUnknown = true)
  record ClusterFile(@Nullable List<URI> urls) {}

  /// A client for the cluster that the options name.
  public ReachClient open() {
    return new ReachClient(urls(), new TokenFile(tokenFile()), tls());
  }

  /// The value of `--dir`, if it was given.
  public @Nullable Path dir() {
    return dir;
  }

  public List<URI> urls() {
    if (!urls.isEmpty()) {
      return urls.stream().map(ConnectionOptions::address).toList();
    }
    Path file = inDir("cluster.json", "say which cluster: --dir D, or --url and --token-file");
    require(Files.exists(file), "%s holds no cluster; start one with `up --dir`".formatted(dir));
    List<URI> listed = Json.read(FileErrors.read(file), ClusterFile.class).urls();
    return listed == null ? List.of() : listed;
  }

  public String token() {
    return new TokenFile(tokenFile()).get();
  }

  private Path tokenFile() {
    return tokenFile != null ? tokenFile : inDir("token", "--url needs --token-file");
  }

  /// The trust that `--ca-file` or `D/ca.pem` gives, or null for the JVM's own.
  public @Nullable SSLContext tls() {
    if (caFile != null) {
      return Connection.trusting(caFile);
    }
    Path inDir = dir == null ? null : dir.resolve("ca.pem");
    return inDir != null && Files.exists(inDir) ? Connection.trusting(inDir) : null;
  }

  private Path inDir(String name, String otherwise) {
    if (dir == null) {
      throw new Refusal(Reason.MALFORMED, otherwise);
    }
    return dir.resolve(name);
  }

  private static URI address(String text) {
    try {
      return new URI(text);
    } catch (URISyntaxException _) {
      throw new Refusal(
          Reason.MALFORMED, "a gateway address looks like http://127.0.0.1:7400, not " + text);
    }
  }
}
