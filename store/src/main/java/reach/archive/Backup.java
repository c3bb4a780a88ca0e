package reach.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.DigestCase;
import reach.api.DigestSettings;
import reach.api.ExpiryRule;
import reach.base.DigestCases;
import reach.base.Json;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// The list of all that one backup holds. It is written last, and without it there is no backup.
///
/// It is stored as one line with the SHA-256 of the rest, and then this record as JSON.
///
/// @param cluster the name that the cluster's answers gave
/// @param segmentNames the pages of [SavedNames], in order
/// @param unreplaced the paths of lists that a prune must keep beside this one. 0.6.0 let a cluster
///   follow a larger one unasked, and named that one's last backup here.
/// @param digestCases what version 2 has in place of `digests`
/// @param expiryRules those of its snapshot; absent before version 3
/// @param pinSeconds the pin period, if an operator had set one; absent before version 4
/// @param carriedErasures the pages of [ForgottenErasures]; absent before version 4
@JsonIgnoreProperties("former_clusters") // Version 2 has it.
public record Backup(
    int format,
    String cluster,
    long snapshot,
    int specNumber,
    SketchSpec spec,
    List<Chunk> segmentNames,
    List<Group> groups,
    List<String> unreplaced,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DigestCases digestCases,
    DigestSettings digests,
    List<ExpiryRule> expiryRules,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer pinSeconds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Chunk> carriedErasures) {
  /// The version of this record and of all that it names, apart from the stores' own files. Version
  /// 1 has no generations, no pages of erasures, nothing of other clusters and no cases of digests.
  /// Version 5 says that its place may have an [ErasureLog], which earlier releases would miss.
  public static final int FORMAT = 5;

  private static final int CHECKSUM_LINE = 65;

  public Backup {
    unreplaced = requireNonNullElse(unreplaced, List.of());
    expiryRules = requireNonNullElse(expiryRules, List.of());
    carriedErasures = requireNonNullElse(carriedErasures, List.of());
    digests =
        requireNonNullElse(
            digests,
            DigestSettings.inherited(
                requireNonNullElse(digestCases, DigestCases.NONE), DigestCase.UNKNOWN));
  }

  /// One shard group's part.
  ///
  /// @param node whose replica it was
  /// @param store holds the [SavedStore]
  /// @param pairs how many it has at the backup's snapshot
  /// @param bytes the size of its files
  /// @param erased the pages of [SavedErasures]
  public record Group(String node, Chunk store, long pairs, long bytes, List<Chunk> erased) {
    public Group {
      erased = requireNonNullElse(erased, List.of());
    }

    /// Every chunk that it needs.
    public List<Chunk> chunks(Archive archive) {
      List<Chunk> chunks = new ArrayList<>(erased);
      chunks.add(store);
      SavedStore.load(archive, store).files().forEach(file -> chunks.addAll(file.chunks()));
      return chunks;
    }

    private long allBytes() {
      return bytes + store.bytes() + erased.stream().mapToLong(Chunk::bytes).sum();
    }
  }

  /// The newest version that a cluster writes and restores at a [FormatLevel].
  public static int formatAt(int level) {
    return level >= FormatLevel.THIRD ? FORMAT : 4;
  }

  /// Whether its groups have [pages of erasures][SavedErasures]. If not, only their stores tell.
  public boolean listsErasures() {
    return format > 1;
  }

  /// Whether it has all that its cluster had [forgotten][ForgottenErasures].
  boolean carriesErasures() {
    return format > 3;
  }

  List<ListName> unreplacedAmong(List<ListName> lists) {
    return lists.stream().filter(list -> unreplaced.contains(list.path())).toList();
  }

  public long pairs() {
    return groups.stream().mapToLong(Group::pairs).sum();
  }

  public long bytes() {
    return groups.stream().mapToLong(Group::allBytes).sum()
        + pages().stream().mapToLong(Chunk::bytes).sum();
  }

  /// The chunks that belong to no group.
  public List<Chunk> pages() {
    return Stream.concat(segmentNames.stream(), carriedErasures.stream()).toList();
  }

  /// Tells it from every other, as the end of its [ListName].
  public String digest() {
    return Chunk.sha256Of(toBytes()).substring(0, 16);
  }

  byte[] toBytes() {
    return sealed(Json.write(this));
  }

  /// The JSON of a stored list, unless it fails its checksum.
  static Optional<byte[]> unseal(byte[] stored) {
    byte[] json = Arrays.copyOfRange(stored, Math.min(CHECKSUM_LINE, stored.length), stored.length);
    return Arrays.equals(sealed(json), stored) ? Optional.of(json) : Optional.empty();
  }

  static byte[] sealed(byte[] json) {
    return (Chunk.sha256Of(json) + "\n" + new String(json, UTF_8)).getBytes(UTF_8);
  }
}
