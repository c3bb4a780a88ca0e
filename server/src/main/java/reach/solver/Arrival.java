package reach.solver;

/// What decides a query's place in a queue.
///
/// @param token the name of the caller's token
/// @param nanos when the query came to the solver, by [System#nanoTime]. A client that waits sends
///   copies to other gateways. They come later, so they queue behind first attempts, and most are
///   given up before they start.
record Arrival(String token, long nanos) {
  static Arrival now(String token) {
    return new Arrival(token, System.nanoTime());
  }
}
