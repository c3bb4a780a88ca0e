/// Decides when a request may hold memory and a processor.
///
/// A request waits on a virtual thread, which costs a few kilobytes, in the
/// [reach.admission.AdmissionQueue] of its class. Once it has a reservation, any long computation
/// moves to a platform thread through [reach.admission.Offload]. So reservations bound the platform
/// threads as well as the heap. Everything here is thread-safe, except that a reservation belongs
/// to one request.
///
/// ## What a client sees
///
/// A client should expect the following:
///
/// - **Tokens take turns.** The token with the fewest requests under way goes next, and a full
///   queue refuses the token with most waiting. Each class keeps 5/8 as much memory again for
///   tokens that hold little, so one token cannot take all of it. So give each team or program a
///   token of its own. One token's plans start in order of arrival, except that one pinned to an
///   old snapshot, which takes longer, moves up to 1.5 s ahead.
/// - **Fast producers are held back,** batches of over 50,000 rows first. The header
///   `Reach-Held-Ms` says for how long. More batches in flight then gain nothing.
/// - **A query stops** at its deadline, which covers every wait, or about a second after its client
///   closes the connection, or just its sending side. Do not pipeline requests behind a query,
///   since a slow one closes the connection after its answer.
/// - **A flood shortens deadlines,** because clients have already waited to connect. For 10 s after
///   a request's own class, or plans, had no room, a query or other read gets 429 after a third of
///   its timeout. Any other request gets 503 after 15 s, apart from its upload.
/// - **A query that would not end in time gets 429 as it arrives,** if 80 or more wait before it
///   and another gateway has no room either. If the queue slows later, it gets 429 then.
///   `Retry-After` grows to 10 s with the number of refusals.
/// - **Slow clients lose their places** while others wait for room, once they fall a second behind
///   256 KiB/s. One that is sending gets 429, and one that is not taking its answer is
///   disconnected.
/// - **A refusal can come in the middle of an upload.** The gateway discards the rest of the body
///   for up to 60 s, so a client that reads only after sending gets it too.
///
/// ## A gateway's classes of request
///
/// | class | at once | waiting | share of the heap |
/// |---|---|---|---|
/// | plans and counts | 1,024 | 256 | 1/16 |
/// | long ones: over 64 KiB, chunked or gzipped | 512 | 128 | 1/8 |
/// | batches, at about 100 bytes a row, and details, at about 500 | 256 | 256 | 3/16 |
/// | bulk batches that are held back | 256 | none | 3/16 |
/// | searches, and all others | 256 each | 256 each | |
///
/// A query then waits for the solver, which has working memory of its own. Beside its plans it runs
/// 6 counts, 4 searches and 2 plans with `prove`. Only 16 more of those may wait. A plan like those
/// that have lately run long may pass plans that came up to a second earlier.
///
/// All requests together hold at most 5/8 of the heap, less any tables of prices, and less the
/// households of a gateway that is a shard node too. The rest is mostly for the segments' sizes.
/// 512 MiB are kept for the oldest plan, so that one can always end. A request whose lists alone
/// need over 5/8 of the heap, less 80 MiB, gets 413. A plan with `prove` gets 429 if it holds over
/// 1/12 of the heap while another plan lacks memory.
@NullMarked
package reach.admission;

import org.jspecify.annotations.NullMarked;
