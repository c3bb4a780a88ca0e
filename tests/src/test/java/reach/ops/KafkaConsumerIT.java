package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import reach.api.TokenRequest;
import reach.base.Json;
import reach.client.ReachClient;
import reach.faults.TestPorts;
import tools.jackson.databind.JsonNode;

/// The example Kafka consumer, over a stand-in for Kafka's library whose broker is a folder.
class KafkaConsumerIT extends WithCluster {
  private static final String LOWER = "123e4567-e89b-12d3-a456-42661417400";
  private static final String UPPER = LOWER.toUpperCase(Locale.ROOT);

  private final List<Process> consumers = new ArrayList<>();
  private Path program = Outcome.LAUNCHER.resolveSibling("docs/examples/kafka_consumer.py");
  private URI gateway;
  private String cluster;
  private String token;

  /// The broker's folder, from `temp`. Each spelling is another address.
  private String address = "";

  @BeforeEach
  void startCluster() throws Exception {
    assumeTrue(Outcome.ofProcess(temp, "sh", "-c", "command -v python3").exit() == 0);
    found();
    ingest("s");
    Files.createDirectory(temp.resolve("offsets"));
    Files.createDirectory(temp.resolve("members"));
  }

  private void found() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    gateway = folder().blueprint().urls().getFirst();
    token = folder().token();
    cluster = Json.MAPPER.readTree(get(0, "/v1/fence").body()).path("cluster").asString();
  }

  @AfterEach
  void killConsumers() {
    consumers.forEach(Process::destroyForcibly);
  }

  @Test
  void aConsumerThatLostItsPartitionUndoesNothingOfItsSuccessors() throws Exception {
    try (var proxy = new HoldingProxy(gateway)) {
      publish(0, message("s", "late", "add"));
      Process slow = consumer(proxy.url());
      await().atMost(WAIT).until(proxy::holds);
      publish(0, message("s", "late", "remove"));
      consumer(gateway);
      awaitOffsets("2");

      assertThat(proxy.release()).isEqualTo(412);
      await().atMost(WAIT).until(() -> !slow.isAlive());
      assertThat(count("s")).isEqualTo(2);
    }
  }

  @Test
  void messagesAreDatedByTheirTimesAndAPairsChangesKeepTheirOrder() throws Exception {
    run("expire", "--prefix", "web/", "--days", 30).succeeded();
    IntFunction<String> daysAgo =
        days -> "\t" + Instant.now().minus(Duration.ofDays(days)).toEpochMilli();
    publish(
        0,
        message("web/a", "again", "add") + daysAgo.apply(1),
        message("web/a", "expired", "add") + daysAgo.apply(40),
        message("web/a", "again", "remove") + daysAgo.apply(2),
        message("web/a", "again", "add") + daysAgo.apply(1),
        message("web/a", "future", "add") + daysAgo.apply(-9),
        message("web/b", "again", "add"));

    copyThrough("6");

    assertThat(count("web/a")).isEqualTo(2);
    assertThat(count("web/a", "web/b")).isEqualTo(2);
  }

  @Test
  void theGatewaysTheTokenAndKafkasSettingsMayBeGiven() throws Exception {
    Files.writeString(temp.resolve("password"), "a=b #c");
    Path settings = temp.resolve("kafka.properties");
    String[] options = {
      "--url=" + gateway + "/",
      "--token-file=" + Files.writeString(temp.resolve("own.token"), token + "\n"),
      "--kafka-config=" + settings
    };
    token = "wrong";
    publish(0, message("t", "h1", "add"));

    Files.writeString(settings, "sasl.password=a=b #c\nenable.auto.commit=true\n");
    assertThat(exitOf(consumer(gateway, options))).isEqualTo(2);
    assertThat(lastLog()).contains("line 2", "sets enable.auto.commit itself");
    Files.writeString(settings, "# SASL\nsasl.password = a=b #c\n");
    consumer(URI.create("unused"), options);

    awaitOffsets("1");
    assertThat(count("t")).isEqualTo(1);
  }

  @Test
  void anAllowedSegmentIsSavedAndAMissingHouseholdStillIsNot() throws Exception {
    publish(0, message("NA", "h1", "add"), message("NA", "NULL", "add"));
    copyThrough("2", "--allow-segment", "NA");
    assertThat(count("NA")).isEqualTo(1);
  }

  @Test
  void aMessageOutsideItsTokensPrefixesStopsIt() throws Exception {
    useTokenFor("acme/");
    publish(0, message("zenith/1", "h1", "add"));
    assertThat(refusal()).contains("outside the token's prefixes");
  }

  @Test
  void anotherClustersOffsetsAreCopiedOnceOnRequestWhenItsConsumersHaveStopped() throws Exception {
    publish(0, message("s", "read", "add"), message("s", "new", "add"));
    publish(1);
    Path old = Files.writeString(temp.resolve("offsets/reach.old"), "1\n0");
    Path member = Files.writeString(temp.resolve("members/reach.old"), "1");
    assertThat(refusal()).contains("read for old", "--from-start", "--go-on-from");
    assertThat(refusal("--go-on-from", "olf")).contains("no group has offsets for olf");
    assertThat(refusal("--go-on-from", "old")).contains("reach.old has members");
    assertThat(offsets()).doesNotExist();

    Files.delete(member);
    copyThrough("2 0", "--go-on-from", "old");
    assertThat(count("s")).isEqualTo(3);
    assertThat(old).hasContent("1\n0");

    Files.writeString(old, "3\n0");
    publish(0, message("s", "newer", "add"));
    copyThrough("3 0", "--go-on-from", "old");
    assertThat(count("s")).isEqualTo(4);

    Files.delete(offsets());
    assertThat(refusal("--from-start")).contains("dropped the group's offsets");
    accept("reset");
    copyThrough("3 0", "--from-start");
    assertThat(count("s")).isEqualTo(5);
  }

  @Test
  void aTopicThatAnotherClusterHasReadIsReadFromItsStartOnRequest() throws Exception {
    publish(0, message("s", "read", "add"), message("s", "new", "add"));
    Files.writeString(temp.resolve("offsets/reach.old"), "1");
    copyThrough("2", "--from-start");
    assertThat(count("s")).isEqualTo(4);
  }

  @Test
  void anEarlierReleasesGroupIsNeitherTakenNorPassedOverUnasked() throws Exception {
    publish(0, message("s", "read", "add"), message("s", "new", "add"));
    Files.writeString(temp.resolve("offsets/reach"), "1 another");
    assertThat(refusal("--go-on-from", cluster)).contains("some for: another");
    for (String offsets : List.of("1", "1 " + cluster)) {
      Files.writeString(temp.resolve("offsets/reach"), offsets);
      assertThat(refusal()).contains("--go-on-from " + cluster);
    }
    copyThrough("2", "--go-on-from", cluster);
    assertThat(count("s")).isEqualTo(3);
  }

  @Test
  void messagesThatHaveExpiredOrMayBeCompactedStopIt() throws Exception {
    publish(0, message("s", "gone", "add"), message("s", "a", "add"));
    Path oldest = Files.writeString(temp.resolve("oldest"), "1");
    assertThat(refusal()).contains("dropped messages", "--accept expired");
    accept("expired");
    assertThat(refusal("--accept", "expired")).contains("nothing for --accept");

    Process running = consumer(gateway);
    awaitOffsets("2");
    Files.move(Files.writeString(temp.resolve("next"), "3"), oldest, ATOMIC_MOVE);
    publish(0, message("s", "a", "remove"), message("s", "b", "add"));
    assertThat(refusalOf(running)).contains("the next to read is 2");
    assertThat(count("s")).isEqualTo(3);

    accept("expired");
    running = consumer(gateway);
    publish(0, "", "", message("s", "c", "add"));
    awaitOffsets("7");
    Files.writeString(temp.resolve("policy"), "compact,delete");
    publish(0, message("s", "d", "add"));
    assertThat(refusalOf(running)).contains("2 messages before offset 6", "topic is compacted");
    assertThat(refusal()).contains("topic is compacted");
    assertThat(count("s")).isEqualTo(5);
  }

  @Test
  void aTransactionsMarkerThatExpiresDoesNotStopIt() throws Exception {
    publish(0, message("s", "a", "add"), "");
    copyThrough("2");
    Files.writeString(temp.resolve("oldest"), "2");

    publish(0, message("s", "b", "add"));
    copyThrough("3");
    assertThat(count("s")).isEqualTo(4);
  }

  @Test
  void addedPartitionsStopItWhetherOrNotItsGroupSawThemCome() throws Exception {
    publish(0, message("s", "a", "add"));
    Process running = consumer(gateway);
    awaitOffsets("1");
    publish(1, message("s", "b", "remove"));
    publish(0, message("s", "b", "add"));
    assertThat(refusalOf(running)).contains("from 1 to 2 partitions", "--accept partitions");
    assertThat(refusal("--accept", "expired")).contains("--accept partitions");
    assertThat(count("s")).isEqualTo(3);

    accept("partitions");
    assertThat(refusal()).contains("no order", "--unordered");
    Files.delete(offsets());
    accept("reset");
    assertThat(refusal()).contains("no order", "--unordered");
    assertThat(count("s")).isEqualTo(3);
    copyThrough("2 1", "--unordered");
  }

  @Test
  void onlyMessagesThatAreBadThemselvesAreDroppedAndAnUnknownFieldStopsIt() throws Exception {
    String spaced = "v/a\u3000b\u00a0c\u200cd";
    publish(
        0,
        message("odd", new UUID(-1, 0).toString().toUpperCase(Locale.ROOT), "add"),
        "h\t" + "[".repeat(100_000),
        "h\t{\"segment\": \"good\", \"household\": \"\\ud800\", \"op\": \"add\"}",
        message("good", "two\nlines", "add"),
        message("good", "long".repeat(100), "add"),
        message("good", "1234.0", "add"),
        message("good", "h", "neither"),
        "1001\t{\"segment\": 7, \"household\": 1001, \"op\": \"add\"}",
        message(spaced, "h", "add").replace("}", ", \"expires_at\": 1, \"source\": \"web\"}"));
    publish(
        0,
        IntStream.range(0, 2_500)
            .mapToObj(n -> message("good", new UUID(-1, n).toString(), "add"))
            .toArray(String[]::new));
    String setAside = "--dead-letters=" + temp.resolve("dead");
    assertThat(refusal("--ignore-field", "source", setAside))
        .contains("'expires_at'", "--ignore-field");
    assertThat(committed()).isEqualTo("0");
    copyThrough("2509", "--ignore-field", "source", "--ignore-field", "expires_at", setAside);

    assertThat(deadLetters().map(letter -> letter.path("offset").asInt()))
        .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6);
    assertThat(count("good")).isEqualTo(2_500);
    assertThat(count("good", "odd")).isEqualTo(2_500);
    assertThat(count("7")).isEqualTo(1);
    assertThat(count(spaced)).isEqualTo(1);
  }

  @Test
  void aDigestsSpellingsAreOneHouseholdInOrderAndARefusedDigestIsNeverDropped() throws Exception {
    publish(
        0,
        message("ids", LOWER + 1, "add"),
        message("ids", UPPER + 1, "remove"),
        message("ids", UPPER + 2, "remove"),
        message("ids", LOWER + 2, "add"),
        message("ids", "123E" + LOWER.substring(4) + 2, "add"),
        message("ids", UPPER + 3, "add"));
    copyThrough("6");
    assertThat(count("ids")).isEqualTo(2);
    publish(0, message("ids", UPPER + 2, "remove"), message("emails", "ab".repeat(32), "add"));
    copyThrough("8");
    assertThat(count("ids")).isEqualTo(1);

    publish(0, message("emails", "cd".repeat(16), "add"));
    assertThat(refusal()).contains("reach digests").doesNotContain("skipped");
    assertThat(committed()).isEqualTo("8");
    run("digests", "--length", 32, "--case", "lower").succeeded();
    copyThrough("9");
    assertThat(count("emails")).isEqualTo(2);

    // A consumer that folded them, or left the option out, would get past this.
    publish(0, message("apart", LOWER + 1, "add"), message("apart", UPPER + 1, "add"));
    assertThat(refusal("--verbatim-ids")).contains("is not folded").doesNotContain("skipped");
    assertThat(committed()).isEqualTo("9");
    run("digests", "--length", 36, "--case", "as_written", "--force").succeeded();
    copyThrough("11", "--verbatim-ids");
    assertThat(count("apart")).isEqualTo(2);
  }

  @Test
  void spellingsWhoseChangesHaveNoOrderAreNotJoined() throws Exception {
    // The removal was produced last, and its partition is read first.
    publish(0, message("ids", LOWER + 1, "remove"));
    publish(1, message("ids", UPPER + 1, "add"));
    assertThat(refusal()).contains("not in lower case", "--key-case");
    assertThat(refusal("--key-case", "upper")).contains("not in upper case");
    assertThat(refusal("--key-case", "any")).contains("no order");
    assertThat(committed()).isEqualTo("0 0");

    Files.delete(temp.resolve("partition-1"));
    String keyedInLowerCase = message("ids", UPPER + 2, "add").replaceFirst(UPPER, LOWER);
    publish(1, keyedInLowerCase, message("ids", LOWER + 2, "add"));
    copyThrough("1 2");
    assertThat(count("ids")).isEqualTo(1);
  }

  @Test
  void norAreTheHexadecimalAndBase64OfADigest() throws Exception {
    publish(0, message("ids", "ab".repeat(16), "remove"));
    publish(1, message("ids", "q6urq6urq6urq6urq6urqw==", "add"));
    assertThat(refusal()).contains("no order");
    assertThat(committed()).isEqualTo("0 0");
  }

  @Test
  void theLastChangeWinsAcrossADigestsFormsAndAcrossDays() throws Exception {
    String hex = "ab".repeat(16);
    String base64 = "q6urq6urq6urq6urq6urqw==";
    String yesterday = "\t" + Instant.now().minus(Duration.ofDays(1)).toEpochMilli();
    publish(
        0,
        message("s", "today", "add"),
        message("stays", hex, "add"),
        message("stays", base64, "remove"),
        message("stays", hex, "add"),
        message("s", hex, "add") + yesterday,
        message("s", base64, "remove"));

    copyThrough("6");

    assertThat(count("stays")).isEqualTo(1);
    assertThat(count("s")).isEqualTo(3);
  }

  @Test
  void badAddsThatABadRemovalFollowsAreDeadLettersToo() throws Exception {
    String add = message("s", "undefined", "add").substring("undefined".length());
    publish(0, "h1" + add, "h2" + add, message("s", "undefined", "remove"));
    assertThat(refusal()).contains("offset 0 of partition 0", "--dead-letters");

    String cutShort = "{\"partition\": 0, \"off";
    Path dead = Files.writeString(temp.resolve("dead"), cutShort);
    copyThrough("3", "--dead-letters", dead.toString());

    List<String> lines = Files.readAllLines(dead);
    assertThat(lines.getFirst()).isEqualTo(cutShort);
    assertThat(
            lines.stream().skip(1).map(line -> Json.MAPPER.readTree(line).path("offset").asInt()))
        .containsExactly(0, 1, 2);
  }

  @Test
  void aTokenThatIsRenewedInItsFileIsUsedFromThenOn() throws Exception {
    useTokenFor("s");
    Path file = Files.writeString(temp.resolve("own.token"), token);
    publish(0, message("s", "a", "add"));
    consumer(gateway, "--token-file=" + file);
    awaitOffsets("1");

    useTokenFor("s");
    Files.writeString(file, token);
    Outcome.of("token", "revoke", "feed0", "--dir", dir()).succeeded();
    publish(0, message("s", "b", "add"));

    awaitOffsets("2");
    assertThat(count("s")).isEqualTo(4);
  }

  @Test
  void partitionsThatAreAssignedOneByOneAreAllKept() throws Exception {
    Files.createFile(temp.resolve("incremental"));
    publish(0, message("s", "a", "add"));
    publish(1, message("s", "b", "add"));
    copyThrough("1 1");
    assertThat(lastLog()).isEmpty();
  }

  @Test
  void aTopicThatIsMadeAgainOrLosesItsEndOrItsOffsetsStopsIt() throws Exception {
    publish(0, message("t", "a", "add"));
    Process running = consumer(gateway);
    awaitOffsets("1");
    Files.move(Files.writeString(temp.resolve("next"), "second"), temp.resolve("id"), ATOMIC_MOVE);
    rewrite(message("t", "b", "add"), message("t", "c", "add"));
    assertThat(refusalOf(running)).contains("made again", "--accept reset");
    accept("reset");
    copyThrough("2");
    assertThat(count("t")).isEqualTo(3);

    rewrite(message("t", "b", "add"), message("t", "a", "remove"), message("t", "c", "remove"));
    assertThat(refusal()).contains("other messages than were read");
    accept("reset");
    copyThrough("3");
    assertThat(count("t")).isEqualTo(1);

    Files.delete(offsets());
    assertThat(refusal()).contains("dropped the group's offsets");
    accept("reset");
    copyThrough("3");
  }

  @Test
  void aPairThatWaitsInAnotherConsumersPartitionStopsIt() throws Exception {
    publish(1, message("t", "a", "add"));
    publish(0, message("t", "a", "remove"));
    Path stranger = Files.writeString(temp.resolve("members/reach." + cluster), "1");
    assertThat(refusal()).contains("another topic", "--group");
    Files.delete(stranger);

    Files.writeString(temp.resolve("elsewhere"), "1");
    assertThat(refusal()).contains("no order");

    Files.writeString(offsets(), "0\n1");
    copyThrough("1 1");
  }

  @Test
  void anAbortedChangeIsNoRivalAndHidesNone() throws Exception {
    publish(0, message("t", "a", "add"));
    publish(1, "!" + message("t", "a", "remove"), "");
    copyThrough("1 2");
    assertThat(count("t")).isEqualTo(1);

    Files.writeString(temp.resolve("elsewhere"), "1");
    publish(0, message("t", "b", "add"));
    publish(1, message("t", "b", "remove"), "!" + message("t", "b", "remove"), "");
    assertThat(refusal()).contains("no order");
  }

  @Test
  void aSecondKafkaBeginsAnewButNotOneThatWasRebuiltOrHasMoved() throws Exception {
    publish(0, message("t", "a", "add"));
    copyThrough("1");
    Files.delete(offsets());

    // Each shares only one thing with the first: the given address, the topic, or the broker.
    Path host = Files.writeString(temp.resolve("host"), "west");
    Path id = Files.writeString(temp.resolve("id"), "second");
    assertThat(refusal()).contains("dropped the group's offsets");
    Files.delete(id);
    address = ".";
    assertThat(refusal()).contains("dropped the group's offsets");
    Files.writeString(id, "second");
    Files.delete(host);
    assertThat(refusal()).contains("dropped the group's offsets");

    Files.writeString(host, "west");
    rewrite(message("t", "b", "add"));
    copyThrough("1");
    assertThat(count("t")).isEqualTo(2);
  }

  @Test
  void aBackfillTakesABatchADayAndEmptyHouseholdsAndExpiredAddsAreLogged() throws Exception {
    run("expire", "--prefix", "web/", "--days", 5).succeeded();
    IntFunction<String> daysAgo =
        days -> "\t" + Instant.now().minus(Duration.ofDays(days)).toEpochMilli();
    for (int household = 0; household < 50; household++) {
      for (int days : List.of(9, 2, 8, 7)) {
        publish(0, message("web/a", "h" + household, "add") + daysAgo.apply(days));
      }
    }
    publish(0, message("web/a", "h0", "remove"), message("web/a", "h0", "add") + daysAgo.apply(9));
    publish(0, message("web/a", "H1", "remove"), message("web/a", "", "add"));
    publish(1, message("web/a", "", "remove"));
    long before = Json.MAPPER.readTree(get(0, "/v1/snapshot").body()).path("snapshot").asLong();

    copyThrough("204 1");

    assertThat(count("web/a")).isEqualTo(49);
    assertThat(lastLog()).contains("the household is empty", "dropped 1 adds that have expired");
    assertThat(Json.MAPPER.readTree(get(0, "/v1/snapshot").body()).path("snapshot").asLong())
        .isLessThan(before + 20);
  }

  @Test
  void aConsumerThatHasLostItsFolderAndItsOffsetsUndoesNoDeletion() throws Exception {
    publish(0, message("s", "a", "add"));
    copyThrough("1");
    run("delete", "s").succeeded();
    Files.delete(offsets());
    publish(0, message("s", "b", "add"));

    assertThat(refusal()).contains("dropped the group's offsets");
    ingest("s");
    assertThat(count("s")).isEqualTo(2);
  }

  @Test
  void aTokenWithOtherPrefixesDoesNotHideThatOffsetsWereDropped() throws Exception {
    useTokenFor("acme/", "geo/");
    publish(0, message("acme/1", "a", "add"));
    copyThrough("1");
    Files.delete(offsets());

    useTokenFor("acme/", "geo/", "web/");
    assertThat(refusal()).contains("dropped the group's offsets");
    useTokenFor("acme/");
    assertThat(refusal()).contains("a token of other prefixes", "--group");
    assertThat(refusal("--go-on-from", "old")).contains("no group has offsets for old");
    Files.writeString(temp.resolve("offsets/reach.old"), "1");
    copyThrough("1", "--go-on-from", "old");
  }

  @Test
  void aTokenWithOtherPrefixesMayAcceptAReset() throws Exception {
    useTokenFor("acme/", "geo/");
    publish(0, message("acme/1", "a", "add"));
    copyThrough("1");
    Files.delete(offsets());

    useTokenFor("acme/");
    assertThat(refusal()).contains("a token of other prefixes", "--accept reset");
    accept("reset");
    copyThrough("1");
  }

  @Test
  void aRestoredClusterDoesNotReadFromTheStartUnaskedOnceTheOldOffsetsAreGone() throws Exception {
    publish(0, message("t", "a", "add"));
    copyThrough("1");
    run("delete", "t").succeeded();
    run("backup", "--to", temp.resolve("place")).succeeded();
    run("down").succeeded();
    Files.move(dir(), temp.resolve("lost"));
    Files.delete(offsets());
    found();
    run("restore", "--from", temp.resolve("place")).succeeded();

    assertThat(refusal()).contains("was restored", "--from-start", "deletions");
    copyThrough("1", "--from-start");
  }

  @Test
  void aGroupThatReadBeforeTheClustersNameChangedDoesNotBeginUnasked() throws Exception {
    publish(0, message("t", "a", "add"));
    copyThrough("1");
    Files.delete(offsets());
    // The consumer learns of an accepted loss only by the name in a fence.
    Path copy = Files.createDirectory(temp.resolve("examples"));
    Files.writeString(
        copy.resolve("reach_client.py"),
        Files.readString(program.resolveSibling("reach_client.py"))
            + "\nReach.fence = lambda self, fence=Reach.fence: fence(self) | {'cluster': 'new'}\n");
    program = Files.copy(program, copy.resolve("kafka_consumer.py"));
    assertThat(refusal()).contains("accepted a loss", "--from-start");
  }

  @Test
  void aMirrorIsNotReadFromItsStartButFromOffsetsThatAreSet() throws Exception {
    publish(0, message("s", "a", "add"));
    copyThrough("1");
    run("delete", "s").succeeded();

    Files.delete(offsets());
    Files.writeString(temp.resolve("host"), "west");
    Files.writeString(temp.resolve("id"), "second");
    address = ".";
    publish(0, message("s", "b", "add"));
    assertThat(refusal()).contains("mirror", "--accept reset");

    Files.writeString(offsets(), "1");
    copyThrough("2");
    assertThat(count("s")).isEqualTo(1);
  }

  @Test
  void aRunningConsumerSeesThatItsLastOffsetsWentToOtherMessages() throws Exception {
    publish(0, message("t", "a", "add"), message("t", "b", "add"));
    Process running = consumer(gateway);
    awaitOffsets("2");
    rewrite(message("t", "a", "add"), message("t", "a", "remove"), message("t", "c", "add"));
    assertThat(refusalOf(running)).contains("other messages than were read", "--accept reset");
    assertThat(committed()).isEqualTo("2");
  }

  @Test
  void aBrokerWhoseOffsetsGoBackWithItsTopicUndoesNoRemoval() throws Exception {
    publish(0, message("t", "a", "add"));
    copyThrough("1");
    String oldOffsets = Files.readString(offsets());
    publish(0, message("t", "b", "add"), message("t", "b", "remove"));
    copyThrough("3");
    Files.writeString(offsets(), oldOffsets);
    copyThrough("3");

    Path standby = Files.createFile(temp.resolve("standby"));
    Path member = temp.resolve("members/reach." + cluster);
    Files.deleteIfExists(member);
    Process waiting = consumer(gateway);
    await().atMost(WAIT).until(() -> Files.exists(member));
    Files.writeString(offsets(), oldOffsets);
    rewrite(message("t", "a", "add"), message("t", "b", "add"));
    Files.delete(standby);
    assertThat(refusalOf(waiting)).contains("other messages than were read", "--accept reset");
    assertThat(count("t")).isEqualTo(1);
    accept("reset");
    copyThrough("2");
  }

  @Test
  void offsetsThatGoBackAloneReplayNothingUnlessAnOperatorSetThem() throws Exception {
    publish(0, message("s", "a", "add"));
    copyThrough("1");
    String old = Files.readString(offsets());
    publish(0, message("t", "b", "add"));
    copyThrough("2");
    run("delete", "t").succeeded();

    Files.writeString(offsets(), old);
    publish(0, message("t", "c", "add"));
    copyThrough("3");
    assertThat(count("t")).isEqualTo(1);

    Files.writeString(offsets(), "1");
    copyThrough("3");
    assertThat(count("t")).isEqualTo(2);
  }

  @Test
  void aRestartEndsNeitherAReplayNorThePassingOver() throws Exception {
    publish(0, message("s", "a", "add"));
    copyThrough("1");
    String old = Files.readString(offsets());
    publish(0, message("t", "b", "add"), message("t", "c", "add"));
    copyThrough("3");
    run("delete", "t").succeeded();

    Files.writeString(offsets(), old);
    Path polled = Files.writeString(temp.resolve("polled"), "2");
    copyThrough("2");
    Files.delete(polled);
    publish(0, message("t", "d", "add"));
    copyThrough("4");
    assertThat(count("t")).isEqualTo(1);

    Files.writeString(offsets(), "1");
    publish(0, message("t", "e", "add").replace("}", ", \"note\": 1}"));
    assertThat(refusal()).contains("--ignore-field");
    // As the commit before a batch's repeat leaves them.
    Files.writeString(offsets(), old);
    copyThrough("5", "--ignore-field", "note");
    assertThat(count("t")).isEqualTo(4);
  }

  @Test
  void messagesThatTakeTheOffsetsOfALostAbortedTailStopIt() throws Exception {
    String first = message("s", "a", "add");
    publish(0, first, "!" + message("s", "b", "add"), "");
    copyThrough("3");

    rewrite(first, message("s", "c", "add"), message("s", "d", "add"), message("s", "e", "add"));

    assertThat(refusal()).contains("lost its last messages");
  }

  @Test
  void columnsThatOnlyLookSwappedAreSavedOnRequest() throws Exception {
    publish(
        0,
        IntStream.range(0, 3000)
            .mapToObj(
                number -> message(new UUID(-1, number).toString(), "us/" + number % 500, "add"))
            .toArray(String[]::new));
    assertThat(refusal()).contains("--many-segments");
    copyThrough("3000", "--many-segments");
  }

  @Test
  void aMessageThatCannotBeSavedStopsItUntilItHasAPlaceForThose() throws Exception {
    String avro = "\0\0\0\0\1\2s\2h\6add";
    publish(0, message("s", "a", "add"), "h\t" + avro);
    assertThat(refusal()).contains("offset 1 of partition 0", "not a JSON", "--dead-letters");
    assertThat(refusal("--dead-letters", temp.resolve("no/such").toString())).contains("no/such");
    assertThat(committed()).isEqualTo("0");

    copyThrough("2", "--dead-letters", temp.resolve("dead").toString());
    assertThat(count("s")).isEqualTo(3);
    assertThat(deadLetters().map(letter -> new String(letter.path("value").binaryValue(), UTF_8)))
        .containsExactly(avro);

    publish(0, message("s", "1234.0", "remove"));
    assertThat(refusal()).contains("offset 2 of partition 0", "spreadsheet");
    assertThat(committed()).isEqualTo("2");
  }

  @Test
  void aRemovalWhoseHouseholdIsOnlyInItsKeyOrAnotherFieldIsNotSkipped() throws Exception {
    String unnamed = message("s", "", "remove");
    for (String removal :
        List.of(
            "a" + unnamed,
            "a" + message("s", "NULL", "remove").substring("NULL".length()),
            unnamed.replace("}", ", \"household_id\": \"a\"}"))) {
      Files.writeString(temp.resolve("partition-0"), removal + "\n");
      assertThat(refusal()).contains("offset 0 of partition 0", "--dead-letters");
      assertThat(committed()).isEqualTo("0");
    }
  }

  @Test
  void everyPartitionKeepsItsSignHoweverManyOthersThereAreAndHoweverBusy() throws Exception {
    int partitions = 300;
    IntFunction<String> allAt = offset -> (offset + " ").repeat(partitions).strip();
    for (int partition = 0; partition < partitions; partition++) {
      publish(partition, message("t", "h" + partition, "add"));
    }
    copyThrough(allAt.apply(1), "--unordered");

    Files.writeString(temp.resolve("elsewhere"), "0");
    Process busy = consumer(gateway, "--unordered");
    for (int round = 2; round < 8; round++) {
      for (int partition = 1; partition < partitions; partition++) {
        publish(partition, message("t", "h" + partition, "add"));
      }
      awaitOffsets(allAt.apply(round).replaceFirst("\\d", "1"));
    }
    busy.destroy();
    busy.waitFor();

    Files.writeString(offsets(), allAt.apply(0).replace(' ', '\n'));
    for (int partition : List.of(partitions - 1, 0)) {
      Files.writeString(temp.resolve("partition-" + partition), "");
      assertThat(refusal("--unordered")).contains("partition " + partition + " has other messages");
    }
  }

  @Test
  void aSignalInsideKafkasLibraryEndsItQuietly() throws Exception {
    publish(0);
    Files.createFile(temp.resolve("busy"));
    Process running = consumer(gateway);
    await().atMost(WAIT).until(() -> Files.exists(temp.resolve("inside")));
    running.destroy();
    assertThat(exitOf(running)).isZero();
    assertThat(lastLog()).isEmpty();
  }

  private Stream<JsonNode> deadLetters() throws IOException {
    return Files.readAllLines(temp.resolve("dead")).stream().map(Json.MAPPER::readTree);
  }

  private void useTokenFor(String... prefixes) throws Exception {
    String name = "feed" + consumers.size();
    try (ReachClient client = client()) {
      token = client.createToken(new TokenRequest(name, "producer", List.of(prefixes), null));
    }
  }

  private void rewrite(String... messages) throws IOException {
    Path next = Files.write(temp.resolve("next"), List.of(messages));
    Files.move(next, temp.resolve("partition-0"), ATOMIC_MOVE);
  }

  /// A line of the stand-in's topic, keyed by its household.
  private static String message(String segment, String household, String op) {
    Map<String, String> change = Map.of("segment", segment, "household", household, "op", op);
    return household.replace('\n', ' ') + "\t" + Json.MAPPER.writeValueAsString(change);
  }

  private void publish(int partition, String... messages) throws IOException {
    Files.write(temp.resolve("partition-" + partition), List.of(messages), CREATE, APPEND);
  }

  private Path offsets() {
    return temp.resolve("offsets/reach." + cluster);
  }

  private String committed() throws IOException {
    return Files.readString(offsets()).replaceAll(" .*", "").replace('\n', ' ');
  }

  /// @param expected each partition's, with spaces between
  private void awaitOffsets(String expected) {
    await()
        .atMost(WAIT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .failFast(() -> assertThat(consumers.getLast().isAlive()).as(this::lastLog).isTrue())
        .until(() -> committed().equals(expected));
  }

  private void copyThrough(String offsets, String... options) throws Exception {
    Process consumer = consumer(gateway, options);
    awaitOffsets(offsets);
    consumer.destroy();
    consumer.waitFor();
  }

  private void accept(String loss) throws Exception {
    assertThat(exitOf(consumer(gateway, "--accept", loss))).as(this::lastLog).isZero();
  }

  /// The log of a consumer that must stop.
  private String refusal(String... options) throws Exception {
    return refusalOf(consumer(gateway, options));
  }

  private String refusalOf(Process last) {
    assertThat(exitOf(last)).as(this::lastLog).isOne();
    assertThat(lastLog()).contains("stopped: ");
    return lastLog();
  }

  private static int exitOf(Process process) {
    await().atMost(WAIT).until(() -> !process.isAlive());
    return process.exitValue();
  }

  private String lastLog() {
    return contentOf(log(consumers.size() - 1).toFile(), UTF_8);
  }

  private Path log(int consumer) {
    return temp.resolve("consumer-" + consumer + ".log");
  }

  private Process consumer(URI url, String... options) throws Exception {
    Path folder = Files.createTempDirectory(temp, "consumer");
    Files.write(folder.resolve("cluster.json"), Json.write(Map.of("urls", List.of(url))));
    Files.writeString(folder.resolve("token"), token);
    var python =
        new ProcessBuilder(
            "python3",
            "-B",
            program.toString(),
            folder.toString(),
            temp.resolve(address).toString(),
            "changes");
    python.command().addAll(List.of(options));
    python
        .environment()
        .put("PYTHONPATH", Path.of(getClass().getResource("kafka").toURI()).toString());
    python.redirectErrorStream(true).redirectOutput(log(consumers.size()).toFile());
    consumers.add(python.start());
    return consumers.getLast();
  }
}
