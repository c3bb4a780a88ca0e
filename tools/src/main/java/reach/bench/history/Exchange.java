package reach.bench.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.api.PlanAnswer;
import reach.bench.workload.Mix;
import reach.bench.workload.Novelty;
import reach.bench.workload.QueryClass;
import reach.generate.PairSource;

/// One question and what came of it.
///
/// @param question its number in the mix
/// @param startMicros when it was first sent, counted from the end of the warm-up
/// @param waitMicros from then until it was answered or given up, retries included
/// @param answer null if it was given up
public record Exchange(
    Mix mix,
    long question,
    QueryClass kind,
    long startMicros,
    long waitMicros,
    @Nullable Answer answer) {

  /// @param qualityFloor 0 from a release that claims none
  /// @param cost null unless the question was priced
  /// @param picks segment numbers; null if they were dropped to keep the history small
  public record Answer(
      long snapshot,
      long reach,
      long reachLow,
      long reachHigh,
      boolean exact,
      @JsonSetter(nulls = Nulls.AS_EMPTY) double qualityFloor,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean proved,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigDecimal cost,
      PlanAnswer.Effort effort,
      @Nullable List<Integer> picks) {

    public static Answer of(PlanAnswer plan, PairSource source) {
      return new Answer(
          plan.snapshot(),
          plan.reach(),
          plan.reachLow(),
          plan.reachHigh(),
          plan.exact(),
          plan.qualityFloor(),
          plan.proved(),
          plan.cost(),
          plan.sketch(),
          IntArrayList.toList(plan.segments().stream().mapToInt(pick -> source.find(pick.id()))));
    }

    Answer withoutPicks() {
      return new Answer(
          snapshot, reach, reachLow, reachHigh, exact, qualityFloor, proved, cost, effort, null);
    }
  }

  public Novelty novelty() {
    return mix.novelty(question);
  }

  public long endMicros() {
    return startMicros + waitMicros;
  }

  Exchange later(long micros) {
    return new Exchange(mix, question, kind, startMicros + micros, waitMicros, answer);
  }

  public Exchange withoutPicks() {
    return new Exchange(
        mix,
        question,
        kind,
        startMicros,
        waitMicros,
        answer == null ? null : answer.withoutPicks());
  }
}
