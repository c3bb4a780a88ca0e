package reach.manifest.machine;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.BackupPlaces;
import reach.manifest.Command;
import reach.manifest.Expiry;
import reach.manifest.History;
import reach.manifest.SignOn;
import reach.manifest.View;
import reach.wire.Checksum;
import reach.wire.FormatLevel;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The whole manifest as a voter stores it:
///
///     varint   format version
///     bytes    the body: [Fields] as length-prefixed JSON, the [BlockLog], the [RequestTables],
///              the [SpoolTable], the [ChangeHistory]
///     4        CRC32C of the body, plus the version from version 3 on
///
/// Version 1, which release 0.3.0 wrote, lacks the request tables. Version 2, of 0.4.0 and 0.5.0,
/// lacks the fences, the digests' cases and the keys' endings. Version 3, of 0.6.0, lacks the settings of digests and the keys' figures.
/// Version 4, of format level 7, takes 24 bytes for a figure. Version 5, of level 8, lacks the spools and the history.
/// Version 6, of level 9, lacks the end of the history.
record ManifestCheckpoint(
    Fields fields, BlockLog log, RequestTables requests, ChangeHistory changes) {
  private static final int VERSION = 7;
  private static final int VERSION_WITH_SAMPLED_TIMES = 6;
  private static final int VERSION_WITHOUT_SPOOLS = 5;
  private static final int VERSION_WITH_NAMED_FIGURES = 4;
  private static final int VERSION_WITHOUT_FENCES = 2;
  private static final int VERSION_WITHOUT_REQUESTS = 1;

  /// The parts that are small enough for JSON. Their names are a stored format.
  record Fields(
      View view,
      Timeline timeline,
      long epoch,
      TreeMap<String, Long> boots,
      @JsonInclude(JsonInclude.Include.NON_EMPTY)
          @Nullable TreeMap<String, Command.BootRequest> grantedBoots,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable History history,
      @JsonInclude(JsonInclude.Include.NON_NULL) BlockLog.@Nullable Numbering numbering,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long unusedThrough,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable TreeMap<Long, Long> guessedCases,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<Long> backedUp,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long settingsAlone,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable TreeMap<String, Long> householdLimits,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable TreeMap<String, Integer> levels,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<String> backupFolders,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackupPlaces backupPlaces,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<FeedSigns.Feed> feeds,
      DigestTable.@Nullable Stored digests,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long describedAt,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long thirdLevelAfter,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Expiry expiry,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable SortedMap<Long, String> loadPrefixes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer pinSeconds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long tokensEndedMillis,
      @JsonInclude(JsonInclude.Include.NON_NULL) FenceTable.@Nullable Stored lanes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SignOn endedSignOn) {}

  /// Returns what encodes the log and the tables as they are now, whatever changes meanwhile.
  Supplier<byte[]> capture() {
    int version = versionAt(fields.view().level());
    SpoolTable spools = log.spools().copy();
    Consumer<WireWriter> tables =
        log.capture().andThen(requests.capture(figuresIn(version, fields)));
    Consumer<WireWriter> history =
        version > VERSION_WITH_SAMPLED_TIMES
            ? changes.capture().andThen(changes.captureRest())
            : changes.capture();
    return () -> {
      var body = new WireWriter();
      body.writeBytes(Json.write(fields));
      tables.accept(body);
      if (version > VERSION_WITHOUT_SPOOLS) {
        spools.write(body);
        history.accept(body);
      }
      byte[] bytes = body.toBytes();
      var out = new WireWriter(bytes.length + 32);
      out.writeVarint(version);
      out.writeBytes(bytes);
      out.writeInt(checksum(bytes, version));
      return out.toBytes();
    };
  }

  static ManifestCheckpoint read(byte[] checkpoint) {
    var in = new WireReader(checkpoint);
    int version =
        checkpoint.length == 0
            ? VERSION
            : Math.clamp(checkpoint[0], VERSION_WITHOUT_REQUESTS, VERSION);
    in.expectVersion("the manifest's checkpoint", version);
    byte[] bytes = in.readBytes();
    if (in.readInt() != checksum(bytes, version)) {
      throw new Refusal(Reason.DAMAGED, "the manifest's checkpoint fails its checksum");
    }
    var body = new WireReader(bytes);
    Fields fields = Json.read(body.readBytes(), Fields.class);
    BlockLog log =
        BlockLog.read(
            body, Objects.requireNonNullElse(fields.numbering(), BlockLog.Numbering.PLAIN));
    RequestTables requests =
        version == VERSION_WITHOUT_REQUESTS
            ? new RequestTables()
            : RequestTables.read(
                body,
                version > VERSION_WITHOUT_FENCES,
                figuresIn(version, fields),
                fields.digests());
    if (version <= VERSION_WITHOUT_SPOOLS) {
      return new ManifestCheckpoint(fields, log, requests, new ChangeHistory());
    }
    log.readSpools(body);
    ChangeHistory changes = ChangeHistory.read(body);
    if (version > VERSION_WITH_SAMPLED_TIMES) {
      changes.readRest(body);
    }
    return new ManifestCheckpoint(fields, log, requests, changes);
  }

  private static int versionAt(int level) {
    if (level >= FormatLevel.THIRD) {
      return level >= FormatLevel.FOURTH ? VERSION : VERSION_WITH_SAMPLED_TIMES;
    }
    return level >= FormatLevel.SECOND ? VERSION_WITHOUT_SPOOLS : VERSION_WITH_NAMED_FIGURES;
  }

  private static KeyTable.Figures figuresIn(int version, Fields fields) {
    if (version > VERSION_WITH_NAMED_FIGURES) {
      return KeyTable.Figures.BY_PLACE;
    }
    return fields.digests() == null ? KeyTable.Figures.NONE : KeyTable.Figures.BY_NAME;
  }

  private static int checksum(byte[] body, int version) {
    return Checksum.of(body) + (version > VERSION_WITHOUT_FENCES ? version : 0);
  }
}
