package reach.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/// How an erasure stands, with all earlier ones.
///
/// @param purged whether their pairs have left every disk of the cluster
/// @param savedIn the places of backups from which a restore keeps their households out
/// @param notSavedIn the places that are still to get them
public record ErasureStatus(
    boolean purged,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> savedIn,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> notSavedIn) {
  public ErasureStatus {
    savedIn = List.copyOf(requireNonNullElse(savedIn, List.of()));
    notSavedIn = List.copyOf(requireNonNullElse(notSavedIn, List.of()));
  }
}
