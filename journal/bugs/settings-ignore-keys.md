# Rollouts, tokens and drains ignore their keys

An independent test of the operator's tools found it. A rollout and a revocation waited at a paused gateway, and were retried at another. When it woke, they undid a
roll-back and revoked a new token.

## Cause

Keys were judged only with blocks, and these routes never read the header.

## Fix

A command's `Envelope` carries the client's request, and the catalog applies the command only if that is new. A copy is refused, and finds the first answer when it
[settles that refusal](refused-deletion-runs-later.md). A rollout that changes nothing is recorded too, or its copy would be a change later. These requests also take
[fences](late-change-undoes-later-one.md).

A replay must show a new token's secret, which is stored nowhere. A keyed request therefore derives it by HMAC from the operator's own token, the key, the request and
the view's version. The version keeps a revoked secret from coming back when the key is used anew. A copy from another operator, or after a revocation, gets 409.

Backups and restores were checked too. They are named by the `id` in their body, and are meant to be repeated.

## Cost

A rollout that changes nothing takes a commit. Whoever has an operator's token and a request's key can work out the token that this operator made with it. The commands' keys are random and kept nowhere.

## Tests

`LateCopiesTest`: `afterItsRetryACopyGetsTheFirstAnswer`, `aRolloutThatChangedNothingChangesNothingLater` and `aRevokedTokenIsNotShownOrMadeAgain`.
