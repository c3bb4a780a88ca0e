/// Turns a request into rounds of questions for the shards, and their replies into an answer.
///
/// Counts and searches are here, with what all queries share. Plans are made in [reach.plan.loop],
/// and [Source] is all that they read.
///
/// Free of I/O and clocks. Every choice here follows from the snapshot's pairs, the spec and the
/// request, never from sharding, batching or segment numbers. An instance serves one request on one
/// thread.
///
/// ## The reported reach
///
/// Picks have more than their share of households in the sample that chose them, and so fewer
/// outside it. So those households count once each, and a second sample is scaled up to the rest of
/// the circle only. It is a [Comb], since the data may come of other plans' picks. A count of `n`
/// households at rate `r` is accepted if `n / (1 - r)` is at least 95,000. Its bounds are 3.29
/// standard deviations either side, and never above what the sizes of the segments and of the
/// target allow.
///
/// ## Hindsight
///
/// Each bound holds for all lists of one length at once, by a union bound that costs `h`. Every
/// margin of `z` standard deviations becomes `√(z² + 2h)`, and a count takes `5,000 × h` more
/// households. `h` is added up over a question's lists. Among 100M segments, a list of `L` names
/// has at most `h = L × (1 + ln(100M / L))`. A plan needs less:
///
/// - **Large segments are few.** Give a segment the weight `w = (size / all pairs + 1 / 100M) / 2`.
///   The weights add up to at most 1, so `L! × ∏w` does too, over all lists of `L`. So `h = -ln(L!
///   × ∏w)` is enough. The first term is used only for a pool of over 200,000 segments.
/// - **A bound concerns at most two plans,** so a list of candidates needs no more than twice the
///   `h` of its `k` smallest.
/// - **A small name changes a count only by its own households.** The count is that of the question
///   without its smallest names, plus a difference among their `m` households. Only that difference
///   needs the whole `h`, and at rate `r` it is out by at most `√(2xmr) + x / 3` sampled
///   households, where `x` is `h` plus about 23 (Bernstein). The reach and the sign test take
///   whichever split gives the least margin. Ceilings and costs take none.
///
/// The last step takes the picks as given. A small name can also tip the planner to other picks by
/// chance, as another `k` can, and neither gets an allowance.
@NullMarked
package reach.plan;

import org.jspecify.annotations.NullMarked;
