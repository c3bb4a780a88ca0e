# Tokens take turns

## The problem

Plans waited in one order of arrival, so one token's 64 plans took another's wait from 0.3 s to 12 s.

## Options

| option | verdict |
|---|---|
| A limit for each token | Not built. It needs a setting, and wastes a gateway that one program uses alone. |
| Plain turns | Not built. A token with dear plans would soon hold every place. |
| The token with the fewest under way goes next, equals take turns, and a token with none may take one spare place | Chosen. Without the spare place, a cheap plan would wait for a dear one to end. |

A request gets its place in the gateway before its token is checked, so those queues go by the header as it was sent. The solver's go by the token's name.

## Measurements

One run on one node with 30M wide pairs, on four cores that other work shared. Every plan had 300 picks from all segments.

| one planner | median wait, s |
|---|---|
| alone | 0.11 |
| beside 64 with its own token, which is the old order | 2.75, of two plans |
| beside 64 with another token | 0.38 |

The goal was twice the wait alone, and this is 3.5 times. The plan no longer queues, but it shares the cores with four others, and shard nodes know nothing of tokens.

With one token, 27 planners got 24 plans a second and 270 got 25. The longest wait was 10.9 s, and nothing was refused.
