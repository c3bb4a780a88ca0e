package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.apache.commons.io.file.PathUtils;
import reach.client.Connection;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/// Runs the StatefulSets of a kustomization as processes, with the arguments, mounts, memory limits
/// and probes that they state. A pod gets a new loopback address each time that it starts, and a
/// hosts file stands in for the cluster's DNS.
final class Pods implements AutoCloseable {
  record Pod(JsonNode set, int ordinal) {
    String name() {
      return set.at("/metadata/name").asString() + "-" + ordinal;
    }

    /// The zone that it is pinned to, or empty.
    String zone() {
      return set.at("/spec/template/spec/nodeSelector/topology.kubernetes.io~1zone").asString("");
    }

    JsonNode container() {
      return set.at("/spec/template/spec/containers/0");
    }
  }

  private record Running(Process process, String address) {}

  private final Path home;
  private final Path secret;
  private final int port;
  private final List<Pod> all = new ArrayList<>();
  private final Map<Pod, Running> running = new HashMap<>();
  private final SSLSocketFactory tls;
  private int starts;

  Pods(Path manifests, Path home, Path secret, int port) throws Exception {
    this.home = home;
    this.secret = secret;
    this.port = port;
    tls = Connection.trusting(secret.resolve("ca.pem")).getSocketFactory();
    String built =
        Outcome.ofProcess(home, "kustomize", "build", manifests.toAbsolutePath()).succeeded();
    for (JsonNode set :
        new YAMLMapper().readerFor(JsonNode.class).<JsonNode>readValues(built).readAll()) {
      IntStream.range(0, set.at("/spec/replicas").asInt(0)).forEach(i -> all.add(new Pod(set, i)));
    }
  }

  List<Pod> all() {
    return all;
  }

  /// What a command needs to find the pods by name.
  Map<String, String> environment() {
    return Map.of("REACH_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + home.resolve("hosts"));
  }

  void start(Pod pod) throws IOException {
    Path root = home.resolve(pod.name());
    mountVolumes(pod, root);
    String address = "127.0.1." + ++starts;
    List<String> command = new ArrayList<>(List.of(Outcome.LAUNCHER.toString()));
    for (JsonNode each : pod.container().get("args")) {
      String argument = each.asString().replace("$(POD_NAME)", pod.name());
      command.add(argument.startsWith("/") ? root + argument : argument);
    }
    command.addAll(List.of("--bind", address));
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(root.resolve("log").toFile());
    builder.environment().putAll(environment());
    String limit = pod.container().at("/resources/limits/memory").asString().replace("i", "");
    builder
        .environment()
        .put(
            "JAVA_TOOL_OPTIONS",
            "-XX:+PrintCommandLineFlags -XX:ActiveProcessorCount=1 -XX:MaxRAM=" + limit);
    running.put(pod, new Running(builder.start(), address));
    publishAddresses();
  }

  private void mountVolumes(Pod pod, Path root) throws IOException {
    for (JsonNode mount : pod.container().get("volumeMounts")) {
      Path path = Path.of(root + mount.get("mountPath").asString());
      if (!mount.path("readOnly").asBoolean(false)) {
        Files.createDirectories(path.resolve("lost+found"));
      } else if (Files.notExists(path)) {
        Files.createDirectories(path.getParent());
        Files.createSymbolicLink(path, secret);
      }
    }
  }

  void stop(Pod pod) throws IOException, InterruptedException {
    Process process = running.remove(pod).process;
    process.destroy();
    process.waitFor();
    publishAddresses();
  }

  /// Ends a pod at once, and deletes its volumes.
  void lose(Pod pod) throws IOException {
    running.remove(pod).process.destroyForcibly().onExit().join();
    PathUtils.deleteDirectory(home.resolve(pod.name()).resolve("var"));
    publishAddresses();
  }

  /// The Service for clients leads to any one gateway.
  private void publishAddresses() throws IOException {
    List<String> lines = new ArrayList<>();
    running.forEach(
        (pod, at) -> {
          String service = pod.set.at("/spec/serviceName").asString();
          String namespace = pod.set.at("/metadata/namespace").asString();
          lines.add("%s %s.%s.%s.svc".formatted(at.address, pod.name(), service, namespace));
          if (pod.name().startsWith("gateway")) {
            lines.add("%s api.%s.svc".formatted(at.address, namespace));
          }
        });
    Files.move(
        Files.write(home.resolve("hosts.new"), lines),
        home.resolve("hosts"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  String log(Pod pod) throws IOException {
    return Files.readString(home.resolve(pod.name()).resolve("log"));
  }

  /// Throws unless the probe succeeds.
  void probe(Pod pod, String probe) throws IOException {
    get(pod, pod.container().get(probe).at("/httpGet/path").asString(), "");
  }

  /// Calls a pod by its address, as a kubelet does.
  String get(Pod pod, String path, String token) throws IOException {
    URI url = URI.create("https://" + running.get(pod).address + ":" + port + path);
    var connection = (HttpsURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    connection.setSSLSocketFactory(tls);
    connection.setHostnameVerifier((host, _) -> host.equals(url.getHost()));
    connection.setReadTimeout(10_000);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    try (InputStream body = connection.getInputStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  @Override
  public void close() {
    running.values().forEach(pod -> pod.process.destroyForcibly().onExit().join());
  }
}
