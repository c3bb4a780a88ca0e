# Prefixes hid erasures from the history

An erasure emptied a segment, and `history --prefix` of that segment showed nothing after its last batch. An entry without prefixes matched no filter, which is right for tokens and voters.
Erasures, restores and losses have none because they may touch any segment, so they now match every filter.
