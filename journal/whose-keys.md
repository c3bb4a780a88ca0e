# Whose keys and loads are

A key's name and a load's ID are signed with the sender's salt. A subject's salt [followed its prefixes](bugs/a-changed-grant-repeats-a-retry.md). From format level 10 it follows from the issuer, the subject and one salt that the catalog keeps for good, also while sign-on is off. A subject with no prefixes has one too, or a retry would be new to it once it had some. So it no longer shares keys with other tokens.

## Across the upgrade

Gateways of 0.9.0 look a key up under the old name, so level 9 keeps that, with its fault. At the upgrade the catalog stores the grants in force, and when the last older key will be forgotten. Until then a gateway asks which of a key's possible names is known, and uses that one. The names are those for the JWT's groups under the stored grants, and for those groups with any one more, one fewer, or one in place of another. The first version lacked that last case, and an independent test of it had a retried deletion take 1,000 later pairs. Still missed are a grant that changed before the upgrade, two moves, and a move from no prefixes to some.

Looking up and then writing would race with a copy that was read at level 9 and is still on its way. So from level 10 the catalog refuses a subject's request that does not say that it was named the new way. The old names are then a fixed set, and every copy finds the same.

| not built | against |
|---|---|
| Send all names with each request, and let the catalog choose. | Refusals, figures, turns and a load's ID all go by the key, so each would need the list. |
| Store each key under both names. | It halves the 3,000 keys a second, and still misses a grant that changes. |
| Keep each load's owner in the catalog. | A repeated commit comes after the load has gone. |
| Let a subject keep a load that it opened with no prefixes before the upgrade, once it has some. | That ID has no signature, so a team could name anybody's load. |

## A request under way

A request is read under the grants of its start, and the catalog checks their IDs at the commit. If one has changed, it could go on where the new prefixes cover it. But only its rows show that, and they are numbers by then. So it gets 503 if the JWT still has the right, and the retry is read anew. It gets 401 if no grant is left.
