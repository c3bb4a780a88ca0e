# A change that was made is said not to be

Independent tests of histories and of the clients found it in two forms. One key got 200 at one gateway and "413, the load stays open" at another. And `load`,
`load --replace` and `erase` printed "Nothing was saved" after saving, when their token was revoked midway.

## Cause

The gateway looked the key up, and then read sizes that already held the other copy's commit. The Java client threw the last attempt's refusal, and forgot an earlier
attempt that got no answer. `erase` counted whole batches of its files, though one can take two requests.

## Fix

[The catalog settles every such refusal](refused-deletion-runs-later.md), so the second copy gets the first one's answer. A 401, a 403 or a proxy's refusal settles nothing.
After an unanswered attempt, the client says so in the message and in `Refusal.inDoubt`, which `load`, `load --replace` and `delete` ask. `erase` counts each request.
This costs nothing further.

## Tests

`LateCopiesTest.aCopyThatFindsItselfTooLargeAfterAnotherSucceededGetsThatAnswer`, `ReachClientTest.aRefusalOfOneAttemptLeavesAnUnansweredOneInDoubt` and
`CommandsTest.aChangeThatMayHaveBeenMadeIsNeverSaidNotToBe`.
