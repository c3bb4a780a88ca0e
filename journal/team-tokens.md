# Tokens for teams

**Problem.** Any provider's token could replace the customer list, and any planner's could list every segment. A check in each route would hold only until someone added a field or a route and forgot it.

## Where the decision is made

| layer | rule | what forgetting it does |
|---|---|---|
| `Access` | A token with prefixes may use only the listed routes. | A new route gives it 403, and `TeamTokensTest` fails. |
| `JsonBody` | Every list of IDs must lie inside the scope, unless its shape is `Filter`. | A new list is checked. The test walks the shapes, and fails on a new `Filter`. |
| `BatchCsv`, `DetailCsv` | Every row must. | They cannot be called without a scope. |

## Options

None of the losers was built. Each lost on reading, for the reason given.

| question | chosen | others |
|---|---|---|
| Keeping a plan inside | Rewrite its selections at the gateway (`ScopedPlan`). The solver and its caches know nothing of tokens, and the rewritten request is the `question` that any token can repeat. | A filtered view of the dictionary misses word matches and "all segments", which are sets of numbers. A new field of the request must be honoured by every later selection. |
| Whose load is it | Its ID carries a signature, from a salt that the catalog keeps with the token. No state is added, and an ended or invented load gets the same 403 as a live one. | An owner in the load table needs a read of the catalog for batches, and a new checkpoint field. A signature from the token's secret could be forged by its own bearer, since load numbers are consecutive snapshots. |
| Whose key is it | The same signature goes into the key's hash. | An owner beside each of two million keys takes memory, and refusing a used key shows that it was used, and lets one team take another's keys first. |
| When a token ends | The wall clock of the node that checks it. | The catalog's time needs no clock, but stands still while the cluster is down, and loses each tick's commit time. A token would outlive the date that its operator was shown. |

An expired token stays in the view until its name or its room is wanted. Removing all at once would let one gateway whose clock is a year ahead destroy them for good.

## Leaks that the survey found

- The guard against swapped columns refused a batch whose households were known segments' IDs. That tested any guessed name. It now looks only inside the scope.
- `exclude.words` alone was listed as unmatched only if no segment of the cluster had the words, which would spell out names letter by letter. So did an excluded prefix.
- Words whose prefixes had all been narrowed away would have searched every segment.
- A search with no prefix took `pairs` from the table's total.
- The example Kafka consumer skipped any `bad_rows`, and with the wrong team's token would have skipped the whole topic. It stops on 403.
- The page forgot the token on any 403.

1,000 tokens with 32 prefixes of 256 bytes would make each view 8 MB, so all tokens together are limited to 2 MiB.
