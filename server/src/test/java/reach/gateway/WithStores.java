package reach.gateway;

import static reach.gateway.TestGateway.json;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import reach.base.Deadline;
import reach.gateway.TestGateway.Pair;
import reach.log.BlockParts;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.plan.Names;
import reach.question.Question;
import reach.question.Request;
import reach.runtime.Versioned;
import reach.sketch.Household;
import reach.store.HouseholdNumbers;
import reach.store.SnapshotReader;
import reach.store.engine.LsmStore;
import reach.wire.FormatLevel;
import tools.jackson.databind.JsonNode;

/// A gateway whose log is applied by a real store for each group.
abstract class WithStores extends WithGateway {
  final List<LsmStore> stores = new ArrayList<>();
  volatile Consumer<Question> beforeAnswer = _ -> {};

  @BeforeEach
  final void openStores() throws IOException {
    stores.addAll(newStores("first"));
    server.onCommit = (parts, _) -> apply(parts, stores);
    server.shards =
        (group, request, _) -> {
          if (group == 0) {
            Request.read(request).questions().forEach(beforeAnswer);
          }
          return CompletableFuture.completedFuture(stores.get(group).answer(request));
        };
  }

  @AfterEach
  final void closeStores() {
    stores.forEach(LsmStore::close);
  }

  List<LsmStore> newStores(String name) throws IOException {
    List<LsmStore> opened = new ArrayList<>();
    for (int group = 0; group < 3; group++) {
      opened.add(LsmStore.open(dir.resolve(name + group), "test/" + group));
    }
    return opened;
  }

  static void apply(BlockParts parts, List<LsmStore> replicas) {
    for (int group = 0; group < replicas.size(); group++) {
      replicas.get(group).apply(List.of(parts.forStore(group)));
    }
  }

  /// Every pair of the newest snapshot, with its day.
  Map<Pair, Integer> contents(List<LsmStore> replicas) throws IOException {
    server.dictionary.sync(Deadline.after(Duration.ofSeconds(30)));
    Names names = server.dictionary.names();
    Map<Pair, Integer> days = new HashMap<>();
    for (LsmStore store : replicas) {
      try (SnapshotReader reader = store.read(store.applied())) {
        store.readDays(
            store.applied(),
            IntStream.range(0, names.size()).toArray(),
            0,
            HouseholdNumbers.BUCKETS,
            (segment, number, day) ->
                days.put(
                    new Pair(
                        names.name(segment),
                        new Household(reader.position(number), reader.placement(number))),
                    day));
      }
    }
    return days;
  }

  /// Raises the catalog's level, of which the gateway hears with its next command.
  void upgrade() {
    Stream.concat(
            server.machine.layout().members().stream().map(node -> new Command.Boot(node, null)),
            Stream.of(new Command.RaiseLevel(FormatLevel.NEWEST)))
        .forEach(command -> server.machine.apply(Versioned.write(new Envelope(0, command))));
  }

  long snapshot() {
    return server.machine.progress().snapshot();
  }

  /// @param body with single quotes for JSON's double ones
  HttpRequest.Builder keyed(String key, String path, String body) {
    return server
        .request(path)
        .header("Idempotency-Key", key)
        .POST(BodyPublishers.ofString(body.replace('\'', '"')));
  }

  JsonNode change(String path, String body) {
    return json(server.send(keyed(UUID.randomUUID().toString(), path, body)), 200);
  }
}
