# Sound exports were refused, with advice that did harm

**Found by** an independent test of files as users save them.

**How it showed.** A null list was told to become a segment. `erase` advised options of `load`. Base64 that starts with `//` and the first IPv6 address passed for comments.

**Cause.** A null list was checked as an ID, messages were shared between the commands, and the first cell was judged apart from its column.

**Fix.** A null list is empty. `erase` has its own advice, takes `--ignore-column segment`, `--ragged-rows` and `--no-quotes`, and minds a missing line end only after an ID. A cell as random as its column is no comment, and a network address is a code.

**Tests.** `TwoReadingsTest`.

**Rejected.** Erasing an export without `--ignore-column` if all its rows say `opted_out`. The next part of the export may say `subscribed`, and an erasure cannot be undone.
