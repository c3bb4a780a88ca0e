# Sign-on

Planners pasted a lasting secret into the page, and nothing tied a change to a person. The gateways now take one OpenID Connect issuer's JWTs as tokens. Nimbus JOSE checks them.

## Where the issuer's keys live

| option | why not, or why |
|---|---|
| The library's own cache, in each gateway | A gateway that restarts, or has seen no JWT yet, refuses everyone while the issuer is down. |
| That, and a file on each gateway | The same for a new gateway or disk, and gateways can disagree for as long as one cannot reach the issuer. |
| **In the catalog's view** | A JWT is then judged by the view and the clock alone. It costs a few kilobytes in each view, and one commit for each change of keys. |

A gateway's note names the keys that it saw before it asked, so a slow one cannot bring a withdrawn key back. Changing grants does not call the issuer, since an outage is when one may need to end a grant.

The first plan was to ask the issuer again only for an unknown `kid`. The provider in the tests keeps one `kid` across keys, so any signature that matches no key now asks, at most once a second. The claims are checked first, so that stale and foreign JWTs ask nothing.

## What the catalog knows of a subject

The catalog judges every change's token again as it commits, and keeps teams' fences apart, both by its list of tokens.

Adding each subject to that list would have reused all of it, but every first change would alter the view of every node, and the list holds 1,000. So a request carries its subject's name, expiry and grants, and each grant with prefixes has a lane of fences. A change that relies on several grants uses the common lane, which is safe and only waits more.

## Several grants

Taking the first grant that matches hides a planner's second team. Taking the highest role with all prefixes lets a producer of `acme/` who plans on `geo/` plan on `acme/`. So each right has the prefixes of just the grants that give it. A search has both, since a replacement of a prefix lists it first, but a search by index has only the planner's.

## What a subject cannot do

A token that expires may make none that outlives it. Setting sign-on would be a way around that, through an issuer of one's own, so it needs a token that never expires.

## What it costs

One connection asked a warm gateway whether a segment exists, with each kind of token in turn. These are medians of 500 requests in microseconds, in three runs on three shared cores.

| token | wait |
|---|---|
| Issued | 917, 948, 917 |
| A JWT that the gateway has seen, RS256 | 925, 960, 920 |
| The same, ES256 | 891, 932, 908 |
| A new JWT each time, RS256 | 1,206, 1,261, 1,220 |
| The same, ES256 | 2,012, 2,048, 2,009 |

In a trial of three nodes rolled from 0.8.0, a new key worked at both gateways at once, and a withdrawn one was refused after 35 s. After a full restart with the issuer stopped, both went on.

## The page

It trades its code at the issuer itself. A relay through the gateway would need no allowed origin there, but would be the only route that works for a caller with no token. The page's policy allows the token endpoint's origin and no other.
