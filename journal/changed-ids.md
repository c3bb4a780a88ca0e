# Finding IDs that a tool has changed

**The problem.** `IdRules` had a pattern for each tool's mark on one ID. Public reports gave seven more changes that it did not know, and in most of them each ID is valid by itself: a digest of 63 digits, a number that ends in 0.

**The options.**

- *A pattern for each.* It never ends, and one ID seldom shows enough.
- *Repair the IDs.* Padding with zeros, or putting back dashes, would part new pairs from those that an earlier release stored as written. Rounding and masks cannot be undone. Only an erasure now adds a spelling, since a UUID's twin has the same 128 bits.
- *Refuse any ID that is unlike most others.* Files that mix addresses, digests and device IDs are ordinary.
- *Judge an ID by the others, and by the cluster.* This was chosen.

**The rules.**

| rule | where | finds |
|---|---|---|
| Taking an encoding off gives a digest or an address. | `Recodings`, on every route | `%2B`, `\/`, `&#43;`, a space for `+`, Base64 of hexadecimal digits |
| One ID nearly has a strict shape that another has exactly. | `NearMisses`, for each file | lost zeros, a sign, dropped or replaced characters |
| All IDs share what chance would not give. | `RoundedNumbers`, `IdShapes` | floating point, broken lines, one case, masks |
| Many rows would leave few distinct pairs. | `Shrinkage.checkMerging` | any mask or cut that merges households |
| The cluster has the other spelling. | `DashedTwins` | UUIDs with and without dashes |
| The load's own files have it. | `UuidSpellings` | the same, in one replacement |
| The cluster has pairs for an erased number with zeros in front. | `LostZeros` | numbers without leading zeros, also on a retry |
| The cluster knew none of a list's IDs with some trait, against the odds. | `OddIds`, in `erase` | capitals, garbled accents, cut addresses |

A tool that changes only some IDs leaves the rest whole, which is what the second and last rules need. One that changes all makes an erasure find nobody, which already failed.

**Wrong guesses.** The first rule for rounding looked for a run of round numbers, which any large file has by chance. Now one number that is not round clears the file. IDs with a counter in their high bits are all exact doubles, so a number counts only if it is as round as floating point makes it, and no rounder. Lost zeros were first judged by the odds, which missed a list in which most had lost one, and every retry. A list of 63-digit IDs cannot be refused by itself, since IDs of 30 or 31 digits may be somebody's kind.

**What has no sign.** A load in which every ID became another valid one: cut to one length, given a prefix, salted, or numbers that lost their zeros. In an erasure, a few such IDs among sound ones. Programs that post batches get only the first and fifth rules, since a batch is not a whole file.
