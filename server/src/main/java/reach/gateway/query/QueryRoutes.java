package reach.gateway.query;

import static reach.base.Checks.require;

import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.SearchRequest;
import reach.api.SegmentList;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Scope;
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
    exchange.reservation().growTo((long) request.k() * BYTES_PER_PICK);
    Function<PlanRequest, PlanAnswer> solver =
        question ->
            solve(
                exchange,
                question.when(),
                deadline -> queries.plan(question, exchange.tokenName(), deadline),
                PlanAnswer::snapshot);
    return Reply.ok(new ScopedPlan(request, scope).answer(solver).withCluster(cluster.get()));
  }

  public Reply reach(Exchange exchange) {
    refuseInQuery(exchange, Questions.REACH);
    ReachRequest request =
        exchange.parseLists(
            json -> Questions.reach(json, exchange.caller().scope(), exchange::holdLists));
    return Reply.ok(
        solve(
                exchange,
                request.when(),
                deadline -> queries.reach(request, exchange.tokenName(), deadline),
                ReachAnswer::snapshot)
            .withCluster(cluster.get()));
  }

  /// Ignoring one would answer another question than was meant.
  private static void refuseInQuery(Exchange exchange, JsonBody.Fields fields) {
    for (String name : exchange.context().queryParamMap().keySet()) {
      require(!fields.byName().containsKey(name), name + " belongs in the body, not in the query");
    }
  }

  private <A> A solve(
      Exchange exchange, When when, Function<Deadline, A> query, ToLongFunction<A> snapshotOf) {
    return exchange.solve(
        when,
        deadline -> {
          cluster.check(when, deadline);
          A answer = query.apply(deadline);
          cluster.manifest().markAnswered(snapshotOf.applyAsLong(answer), deadline);
          return answer;
        });
  }

  public Reply search(Exchange exchange) {
    SearchRequest search =
        Search.parse(Objects.requireNonNullElse(exchange.context().queryString(), ""));
    return Reply.ok(
        solve(
                exchange,
                search.when(),
                deadline ->
                    queries.search(
                        search, exchange.caller().scope(), exchange.tokenName(), deadline),
                SegmentList::snapshot)
            .withCluster(cluster.get()));
  }
}
