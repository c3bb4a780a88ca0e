# Ordinary columns stopped a load

**How it showed.** An event called `remove_from_cart`, a customer called Del, a `flight_type` of `D` and `I`, a `last_visit_end_time`, and an unread first column with `#4/12 Elm St` or `Total` each stopped a load. `describe` refused a card with `TTL (days)`, and had no option for it.

**Cause.** The rules took any word beside a word of removal, but for three short lists of exceptions.

**Fix.** `Subjects` has one list of things that are not the pair, such as a cart, a visit or a flight. An end date, a phrase of removal and two letters are ignored beside those. `del` and `drop` count under a name of the pair's, or in a column that has only such codes. In an unread first column, a total must be the last row. `describe` has `--ignore-column`.

**What failed.** The first fix listed the words for a pair instead, and ignored the rest. That list cannot be whole either, and its gaps cost more: `Removed from Spring Sale`, `Newsletter Unsubscribed`, and `A` and `D` under `feed_action` or `aktion` loaded as adds, in silence. A gap in the present list costs a refusal that names its remedy.

**Tests.** `OtherColumnsTest` and `RateCardTest.aColumnThatEndsNoRowMayBeIgnored`.
