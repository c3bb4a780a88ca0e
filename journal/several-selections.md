# Several selections, and words in any Unicode form

## The problems

A plan had one selection to pick from and one to rule out, and a selection's words narrow its prefixes. So "no Health and nothing from Zenith" could not be asked, and the command and the page each asked something else without saying so. Words also missed a name whose accents were decomposed.

## The request

| option | verdict |
|---|---|
| Clients spell words out as IDs, as the page did. | It stops at 1,000 matches, and misses later segments. Deleted. |
| `PlanRequest` holds two lists. | Source that calls `exclude()` would stop compiling. |
| A `Selection` may be the union of others. | **Chosen.** A union of one is that selection, so it keeps its JSON and its answers. |

A gateway of 0.8.0 cannot read a union, so below level 9 none is forwarded. The gateway answers it itself, or gives 409 if the snapshot needs the other solver. Refusing every list until `reach upgrade` was simpler, but the page could already mix words and a prefix, and would have lost that during a roll.

## Searching for many sets of words

Each search reads every ID and every name. A plan's searches now share a pass for as long as their words' sets fit in 32 MB, and each is cached by itself.
These are for 2M named segments, on three nodes that share four cores, with new words each time. Plans have `k` = 30.

| question | median | worst |
|---|---|---|
| one selection with one word | 167 ms | 188 ms |
| 32 searches in turn, which is what 32 selections would take with a pass each | 3,633 ms | 4,010 ms |
| 32 selections of one word | 461 ms | 486 ms |
| 32 to pick from and 32 to rule out | 879 ms | 963 ms |
| the same again, from the cache | 94 ms | 98 ms |
| 64 of eight words, the most that may be asked | 6,071 ms | 6,936 ms |

## Unicode forms

| option | verdict |
|---|---|
| Normalize names when they are set. | It misses stored names, and changes users' text. |
| Send old replicas each word in both forms. | `rose` still finds a decomposed `rosé`, and mixed forms are missed. |
| Normalize in the search, by the node's level. | A pinned plan would change at `reach upgrade`. |
| Normalize in the search, by the level that the snapshot was made at. | **Chosen.** The catalog notes the last snapshot before level 9, and the upgrade adds an empty one. |

NFKC was chosen over NFC since it makes all four forms alike, and with them full-width letters and half-width kana.

**A wrong try** kept the level in each spec (`7949551a`). Founding a cluster then changed the spec of snapshot 0, which the simulation caught. Dating that spec from the next snapshot broke the rule that the newest spec governs the newest snapshot.

| milliseconds, in three runs | 0.8.0's rule | NFKC |
|---|---|---|
| a search of 2M ASCII names, medians | 121, 118, 112 | 129, 121, 111 |
| one thread's sieve on 1M ASCII names | 62, 74, 53 | 65, 65, 50 |
| on 1M with an accent, half of them decomposed, all normalized | 147, 150, 147 | 782, 505, 727 |
| the same, normalizing only those with a mark or an unstable character | 100, 112, 90 | 511, 338, 326 |

In a roll from the real 0.8.0, both releases gave the same answers on one snapshot, and so did its pin after the upgrade.
