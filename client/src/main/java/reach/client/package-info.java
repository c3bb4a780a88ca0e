/// A Java client for the HTTP interface. It depends only on `reach.api` and `reach.base`.
///
/// Every failure reaches the caller as a `Refusal`. A query, or a change with an idempotency key,
/// may be in flight at several gateways at once; any other request is in flight at one. A
/// `ReachClient` is safe to share between threads, and its calls block.
///
/// | to | use |
/// |---|---|
/// | repeat a plan | `new When(plan.snapshot(), null, 30_000, plan.cluster())` |
/// | pick from, or rule out, several selections | `first.or(second)`, `Selection.anyOf(list)` |
/// | keep to segments like a seed | `selection.like(Likeness.of(id))`, `search.like(…)` |
/// | ask for a proof, or set a budget | `request.withProof()`, `request.withPricing(…)`, `curve`, `planFor` |
/// | save a plan, and read it back | `planJson(request)`, `ReachClient.readPlan` |
/// | ask its question again, without retired segments | `plan.question()`, `request.without(ids)` |
/// | explain a plan, or compare two | `reach(plan.recount().withBreakdown())`, `overlap(a.recount(), b.recount())` |
/// | replace segments | `openLoad`, `stage`, `measure`, `commit`, `abandon` |
/// | allow unusual IDs | `ingest` with a `BatchOption` or an `AllowedSegment` |
@NullMarked
package reach.client;

import org.jspecify.annotations.NullMarked;
