# Cheaper counts

## The problem

With [the dual bound](dual-bound.md) in, the count and the comparison with the largest segments took 2.9M of a wide plan's 4.2M pairs, on 100M. Most of that was [hindsight](bugs/earlier-picks-sway-the-reach.md).
Four excluded IDs of a few households each made a count sample 450,000 households in place of 95,000, and made the sign test's first look seven times as large.

## The design

The union bound stays, and is made tighter in three ways, which [the manual](../docs/accuracy.md#questions-that-come-of-earlier-answers) derives: large segments are few, only picks are counted, and a small name changes only its own households.
The sign test keeps its full margins. A look's size is only a matter of cost, so it is now chosen to show the lead that the last sample did, and hopeless looks are skipped.

The sum of all sizes is used only for a huge pool. A pinned query of a smaller pool does not have it, and got other answers when it was used.

## What lost

| option | result |
|---|---|
| No hindsight in the sign test or for spare slots | 2.4M pairs a wide plan against 3.3M, and 13M at the p99 against 21M. But it is not true: both sides are counted on the same households, yet a list can still be lucky among those that only one side reaches. |
| A comb of eight arcs, placed by a hash of the question | It saved 4% on 200M pairs, and none of 360 swayed counts was over 0.7% out. But at odds of one in a billion, about `j = 21 / ln(1 / rate)` teeth can all fall where earlier answers looked. So `T` teeth provably divide `h` only by about `T / j`. That is next to nothing for eight, and 64 would cost 64 look-ups for each of a count's lists. |
| A small first look always, and then one of the right size | 3.2M pairs against 3.3M, but 2.55 rounds against 2.51, and a wasted look for every long list. |
| The small names' argument for costs too | 4.87M pairs against 4.92M on priced questions, for 25 more lines. |

## What remains

A list of hundreds of candidates, a target of thousands of places, and `none_of` with many large segments are still counted and compared exactly, up to a reach of 34M. They are the dearest wide plans.
Where the picks should cover the whole target, an exact count of it could replace the large sample that checks the spare slots.

Priced plans use the bound through their ordinary plans. On 60 priced wide questions, both changes took 8.2M pairs to 4.9M and 6.5 rounds to 5.5, but not the mean CPU, which stayed near 1 s on a busy machine.
One question took 19 to 21 s before and after. Another went from 2.4 s to 8.6 s. In a profile of ten questions with those two, three quarters of the time was `PricedGreedy.reach`, mostly after `amongTooMany` had read the rivals whole.
