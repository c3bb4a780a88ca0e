package reach.client;

import static reach.base.Checks.require;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.PlanAnswer;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/// The JSON that requests, answers and problem documents take over HTTP.
final class WireForm {
  private WireForm() {}

  record Problem(
      @Nullable String type,
      @Nullable String detail,
      @Nullable List<String> unknownSegments,
      @Nullable List<String> unpricedSegments,
      @Nullable List<String> forbiddenSegments,
      @Nullable List<Refusal.BadRow> badRows) {}

  static byte[] write(Object body) {
    return Json.write(body);
  }

  /// Skips unknown fields, which a newer gateway may add.
  private static ObjectReader readerFor(Class<?> type) {
    return Json.MAPPER.readerFor(type).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
  }

  static PlanAnswer savedPlan(InputStream json) throws IOException {
    try {
      PlanAnswer plan = readerFor(PlanAnswer.class).readValue(json);
      require(
          plan != null && plan.question() != null && plan.segments() != null,
          "it is not a saved plan, which has a question and segments");
      return plan;
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException e) {
      throw new Refusal(Reason.MALFORMED, "it is not a saved plan, or is cut short");
    }
  }

  static <T> T read(byte[] json, Class<T> type) {
    if (type == byte[].class) {
      return type.cast(json);
    }
    try {
      return readerFor(type).readValue(json);
    } catch (JacksonException e) {
      throw new Refusal(
          Reason.MISMATCH,
          "the answer is not a %s: %s".formatted(type.getSimpleName(), e.getOriginalMessage()));
    }
  }

  /// The refusal that an unsuccessful response reports. A proxy's error page has only its status.
  static Refusal refusal(HttpResponse<byte[]> response) {
    int status = response.statusCode();
    Problem problem = problemIn(response.body());
    String detail =
        Objects.requireNonNullElse(
            problem.detail(), "%s answered with status %s".formatted(response.uri(), status));
    return new Refusal(
        reason(status, Objects.requireNonNullElse(problem.type(), "")),
        detail,
        Stream.of(
                problem.unknownSegments(), problem.unpricedSegments(), problem.forbiddenSegments())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(List.of()),
        Objects.requireNonNullElse(problem.badRows(), List.of()));
  }

  /// Whether a final refusal is the cluster's word on a keyed request. One from a proxy, of the
  /// token or of the key's age says nothing of the other attempts.
  static boolean refusesEveryAttempt(HttpResponse<byte[]> response) {
    String type = problemIn(response.body()).type();
    return type != null
        && type.startsWith("urn:reach:")
        && !type.endsWith(":key-expired")
        && response.statusCode() != Reason.UNAUTHENTICATED.status()
        && response.statusCode() != Reason.FORBIDDEN.status();
  }

  private static Problem problemIn(byte[] body) {
    var blank = new Problem(null, null, null, null, null, null);
    try {
      return Objects.requireNonNullElse(read(body, Problem.class), blank);
    } catch (Refusal notAProblem) {
      return blank;
    }
  }

  private static Reason reason(int status, String type) {
    String name = type.toUpperCase(Locale.ROOT).replace('-', '_');
    List<Reason> possible =
        Arrays.stream(Reason.values()).filter(reason -> reason.status() == status).toList();
    return possible.stream()
        .filter(reason -> name.endsWith(reason.name()))
        .findFirst()
        .or(() -> possible.stream().findFirst())
        .orElse(status >= 500 ? Reason.UNAVAILABLE : Reason.MALFORMED);
  }
}
