package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/// How far a change of the number of groups has come.
///
/// @param groups how many there are to be
/// @param step `waiting`, `building`, `copying`, `comparing`, or `failed` once the cluster has
///   given up and dropped the new groups. All numbers are then 0.
/// @param built the new groups that have a replica
/// @param ready those whose replicas are all made, checked and up to date
/// @param detail the same in a sentence, with what it waits for or why it failed
/// @param awaitedLoad the snapshot that opened the oldest load that it waits for
public record RegroupingStatus(
    int groups,
    String step,
    int built,
    int ready,
    String detail,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long awaitedLoad) {
  public static final String FAILED = "failed";

  public boolean hasFailed() {
    return step.equals(FAILED);
  }
}
