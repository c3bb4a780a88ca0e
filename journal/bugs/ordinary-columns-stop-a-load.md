# Ordinary columns stopped a load

**How it showed.** An event called `remove_from_cart`, a customer called Del, a `flight_type` of `D` and `I`, a `last_visit_end_time`, and an unread first column with `#4/12 Elm St` or `Total` each stopped a load. `describe` refused a card with `TTL (days)`, and had no option for it.

**Cause.** The rules took any word beside a word of removal, but for three lists of exceptions. The things that a column can be about have no end, so those lists could never be whole.

**Fix.** `Subjects` lists the few words by which a pair is called. An end date, a phrase of removal, `del` and two letters count only among those. Plain words such as `deleted`, and the three letters of a log, count under any name. In an unread first column, a total must be the last row. `describe` has `--ignore-column`.

**Cost.** `Removed from Spring Sale`, or `A` and `D` under a name in another language, now load as adds.

**Tests.** `OtherColumnsTest` and `RateCardTest.aColumnThatEndsNoRowMayBeIgnored`.
