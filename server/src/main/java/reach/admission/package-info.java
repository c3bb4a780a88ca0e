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
@NullMarked
package reach.admission;

import org.jspecify.annotations.NullMarked;
