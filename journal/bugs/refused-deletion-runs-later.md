# A refused deletion runs later

An independent test of the clients found it, with one paused gateway. `delete` sent one request to two gateways. The live one answered 413, the command
deleted in parts and exited with 0, and a new export was loaded. Then the paused gateway woke, found that the deletion fitted, and deleted the new export.

## Cause

The 413 was one gateway's opinion of one moment. Only a success was recorded under a key, so the other copy was still good.

## Fix

A gateway that would refuse a keyed request with 400, 404, 409 or 413 first asks the catalog (`Command.Refuse`, from `Idempotency.settle`). If another copy has
succeeded, it gives that answer. Otherwise the catalog records the refusal, it is marked like a commit, and every later copy gets it.

The refusal is filed under the key and the request's digest together. So the key stays free for a corrected request, as released programs expect. Only the reason
is stored, in one byte, since two million messages would not fit a checkpoint.

Having the client wait for all its attempts was considered and dropped: a paused gateway never answers, and other clients would still have the fault.

## Other places

| refusal | |
|---|---|
| a load's commit that is too large; swapped columns and the limits on names; a revocation, token or drain that conflicts | settled in the same way |
| a fault in the body itself | needs no record, since every copy has it |
| a load that has ended | is the catalog's verdict already, and final |
| 401, 403, 412, 429 | hold for one attempt only; see [the false accounts](nothing-was-saved-after-saving.md) |

## Cost

Such a refusal takes a commit and a mark, and is a 503 while those cannot be had. To have the same request judged again takes a new key. A key takes 8 more
bytes of heap and 2 more of a checkpoint, whose format is version 3.

## Tests

`LateCopiesTest`: `aChangeThatWasTooLargeStaysRefusedOnceItWouldFit`, `refusedSettingsStayRefused` and `aBatchThatLookedSwappedStaysRefusedAndLeavesItsKeyToAnother`.
