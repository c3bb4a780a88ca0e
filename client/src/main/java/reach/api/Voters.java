package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The answer of `GET /v1/voters`. A change is over when nobody is joining or leaving.
///
/// @param joining a node that is catching up, to become a voter
/// @param leaving one of `voters`, which loses its vote once nobody is joining
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Voters(List<String> voters, @Nullable String joining, @Nullable String leaving) {}
