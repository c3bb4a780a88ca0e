package reach.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.api.DigestSettings;
import reach.api.HistoryPage;
import reach.base.Reason;
import reach.manifest.ManifestReader.ActiveSpec;

/// What became of a command, and the state just after it.
///
/// @param refused why it changed nothing; `STALE` means that it was decided on an older state
/// @param number the snapshot of a commit or a spec, or a boot's number; 0 for a rejected block
/// @param verdicts for each request of a block that was rejected, or of a [Command.Judge]
/// @param load what a [Command.Judge] found in its load
/// @param digests what a [Command.ReadDigests] found
/// @param expiry what a [Command.ReadExpiry] found
/// @param signs what a [Command.ReadFeed] found
/// @param backupPlaces what a [Command.ReadBackupPlaces] found
/// @param spool what a [Command.FindSpool] found
/// @param history what a [Command.ReadHistory] found
/// @param activity what a [Command.ReadActivity] found
/// @param unusedThrough see [ManifestReader.Head]
/// @param describedAt likewise
/// @param thirdLevelAfter likewise
/// @param view present when the sender's is older
public record Outcome(
    @Nullable Reason refused,
    String detail,
    long number,
    List<Verdict> verdicts,
    @Nullable LoadContents load,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable DigestSettings digests,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Expiry expiry,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> signs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackupPlaces backupPlaces,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Spool spool,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable HistoryPage history,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Activity activity,
    Progress progress,
    List<ActiveSpec> specs,
    long unusedThrough,
    long describedAt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long thirdLevelAfter,
    @Nullable View view) {
  public ManifestReader.Head head() {
    return new ManifestReader.Head(
        progress.snapshot(),
        progress.horizon(),
        specs,
        unusedThrough,
        describedAt,
        thirdLevelAfter);
  }
}
