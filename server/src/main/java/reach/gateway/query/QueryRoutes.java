package reach.gateway.query;

import static reach.base.Checks.require;

import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.SearchRequest;
import reach.api.SegmentList;
import reach.api.Target;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;
import reach.gateway.http.Caller;
import reach.gateway.http.ClusterName;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.Reply;
import reach.solver.Queries;

/// Serves the endpoints that the solver answers.
public record QueryRoutes(Queries queries, ClusterName cluster) {
  private static final int BYTES_PER_PICK = 192;

  public Reply plan(Exchange exchange) {
    refuseInQuery(exchange, Questions.PLAN);
    Scope scope = exchange.caller().scope();
    PlanRequest request =
        exchange.parseLists(json -> Questions.plan(json, scope, exchange::holdLists));
    exchange.log(request);
    exchange.reservation().growTo((long) request.k() * BYTES_PER_PICK);
    Function<PlanRequest, PlanAnswer> solver =
        question ->
            solve(
                exchange,
                question.when(),
                (when, deadline) -> queries.plan(question.at(when), exchange.tokenName(), deadline),
                PlanAnswer::snapshot);
    Supplier<PlanAnswer> answer =
        () -> withTotalReach(exchange, request, new ScopedPlan(request, scope).answer(solver));
    return Reply.ok(onAKeptSnapshot(request.when(), answer).withCluster(cluster.get()));
  }

  private PlanAnswer withTotalReach(Exchange exchange, PlanRequest request, PlanAnswer plan) {
    PlanAnswer.Comparison comparison = plan.comparison();
    if (comparison == null || request.target().equals(Target.EVERYONE)) {
      return plan;
    }
    List<String> picks = plan.segments().stream().map(PlanAnswer.Pick::id).toList();
    When pin = pinned(request.when(), plan.snapshot());
    return plan.withComparison(
        comparison.with(totalReach(exchange, picks, plan.reach(), request.exact(), pin)));
  }

  public Reply reach(Exchange exchange) {
    refuseInQuery(exchange, Questions.REACH);
    ReachRequest request =
        exchange.parseLists(
            json -> Questions.reach(json, exchange.caller().scope(), exchange::holdLists));
    exchange.log(request);
    Supplier<ReachAnswer> answer =
        () -> withTotalReach(exchange, request, count(exchange, request.comparing(false)));
    return Reply.ok(onAKeptSnapshot(request.when(), answer).withCluster(cluster.get()));
  }

  private ReachAnswer withTotalReach(Exchange exchange, ReachRequest request, ReachAnswer count) {
    if (!request.compare()) {
      return count;
    }
    When pin = pinned(request.when(), count.snapshot());
    return count.withComparison(
        request.target().equals(Target.EVERYONE)
            ? new ReachAnswer.Comparison(count.reach(), count.exact())
            : totalReach(exchange, request.segments(), count.reach(), request.exact(), pin));
  }

  /// A count of its own, so that the solver may be that of either release.
  private ReachAnswer.Comparison totalReach(
      Exchange exchange, List<String> segments, long inTarget, boolean exact, When pin) {
    if (segments.isEmpty()) {
      return new ReachAnswer.Comparison(0, /* totalReachExact= */ true);
    }
    ReachAnswer all =
        count(exchange, new ReachRequest(segments, Target.EVERYONE, exact, pin).skippingUnknown());
    long total = all.exact() ? all.reach() : Math.max(inTarget, all.reach());
    return new ReachAnswer.Comparison(total, all.exact());
  }

  private ReachAnswer count(Exchange exchange, ReachRequest request) {
    return solve(
        exchange,
        request.when(),
        (when, deadline) -> queries.reach(request.at(when), exchange.tokenName(), deadline),
        ReachAnswer::snapshot);
  }

  private static When pinned(When asked, long snapshot) {
    return new When(snapshot, null, asked.timeoutMs(), asked.cluster());
  }

  /// An answer of several queries pins the first one's snapshot. If the request pinned none and
  /// that one expires, it starts over.
  private static <A> A onAKeptSnapshot(When when, Supplier<A> answer) {
    try {
      return answer.get();
    } catch (Refusal refusal) {
      if (refusal.reason() != Reason.SNAPSHOT_EXPIRED || when.snapshot() != null) {
        throw refusal;
      }
      return answer.get();
    }
  }

  /// Ignoring one would answer another question than was meant.
  private static void refuseInQuery(Exchange exchange, JsonBody.Fields fields) {
    for (String name : exchange.context().queryParamMap().keySet()) {
      require(!fields.byName().containsKey(name), name + " belongs in the body, not in the query");
    }
  }

  /// An answer whose snapshot cannot be marked is made again on the newest that is.
  private <A> A solve(
      Exchange exchange,
      When when,
      BiFunction<When, Deadline, A> query,
      ToLongFunction<A> snapshotOf) {
    return exchange.solve(
        when,
        deadline -> {
          cluster.check(when, deadline);
          A answer = query.apply(when, deadline);
          long snapshot = snapshotOf.applyAsLong(answer);
          long oldest =
              when.snapshot() != null
                  ? snapshot
                  : Objects.requireNonNullElse(when.minSnapshot(), 0L);
          long marked = cluster.manifest().markOrGoBack(snapshot, oldest, deadline);
          return marked == snapshot ? answer : query.apply(pinned(when, marked), deadline);
        });
  }

  public Reply search(Exchange exchange) {
    SearchRequest search =
        Search.parse(Objects.requireNonNullElse(exchange.context().queryString(), ""));
    exchange.log(search);
    Scope scope =
        search.like() == null
            ? exchange.caller().scope()
            : scopeForSeed(search.like().seed().allOf().getFirst(), exchange.caller());
    return Reply.ok(
        solve(
                exchange,
                search.when(),
                (when, deadline) ->
                    queries.search(
                        search.pinned(when.snapshot()), scope, exchange.tokenName(), deadline),
                SegmentList::snapshot)
            .withCluster(cluster.get()));
  }

  private static Scope scopeForSeed(String id, Caller caller) {
    Scope scope = caller.planScope();
    if (scope == null) {
      throw new Refusal(Reason.FORBIDDEN, "a producer token may not search with like");
    }
    if (!scope.covers(id)) {
      throw new Refusal(Reason.FORBIDDEN, scope.objectionTo(id), List.of(id));
    }
    return scope;
  }
}
