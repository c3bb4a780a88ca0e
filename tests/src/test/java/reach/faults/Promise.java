package reach.faults;

/// What a history can be found to break.
enum Promise {
  DURABILITY,
  SNAPSHOTS,
  COMPLETENESS,
  HONEST_REPORTING,
  DETERMINISM,
  /// A key takes effect once: a repeat gets the first answer, marked, and another body gets 422.
  IDEMPOTENCY,
  /// A pair counts for its days, and is gone once they have passed and no lag shows.
  EXPIRY,
  /// The history of changes has one entry for each that took effect, and no other.
  HISTORY,
  /// Replies have the documented statuses and headers, and plans obey their constraints.
  INTERFACE,
  /// A healed cluster repairs itself and answers.
  PROGRESS,
  /// A flood is met with 429 or 503, and never with silence. A batch that got 429 is not saved.
  OVERLOAD_REFUSED,
  /// With one node dead or paused, no live gateway refuses.
  NO_REFUSAL,
  /// A new token works at once on every gateway, and a revoked one stops within a second.
  TOKENS,
  /// With one node dead or paused, a wait grows by at most 3 s, and a gateway that runs keeps to
  /// `timeout_ms` whatever else fails. Only this one depends on speed.
  SHORT_WAIT
}
