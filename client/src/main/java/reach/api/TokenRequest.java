package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The body of `POST /v1/tokens`.
///
/// @param role planner, producer, operator, eraser or backup
/// @param prefixes 1 to 32, under which lie the only segments that it sees and changes; null for
///   all
/// @param expiresSeconds 60 to 31,536,000; null for never
@JsonInclude(JsonInclude.Include.NON_NULL)
public record TokenRequest(
    String name, String role, @Nullable List<String> prefixes, @Nullable Integer expiresSeconds) {}
