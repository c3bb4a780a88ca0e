# A copy of a voter's folder gave the secrets of issued tokens

**Found by** an independent test of routine operations.

**How it showed.** A voter's folder was copied, and the authority replaced as the manual says. The secret of an operator's token followed from the copy, and still worked.

**Cause.** A retry must show the same secret, so it was derived from the issuer's secret, the hash of the idempotency key, the request's digest and the view. The folder has the founding token, and its log has the rest.

**Fix.** From format level 8 the key's text goes in too, and no node stores that. A guessable key still gives the secret, and nothing can prevent it: the folder's holder can then work out whatever the retry would be told. So a secret has a tag that says whether it is safe. One that is not, and every secret of an earlier release, ends with the authority that it was made under. A replacement's certificate is marked as one, and every node must get that file anyway.

**Options that lost.**

- Ending every token with the authority. The manual promises that issued tokens stay.
- A random secret that only its gateway remembers. A retry must work at any gateway, and after a restart.
- A flag in the catalog's record of the token. It could not protect a cluster at level 7. Its price is that an ended token stays listed until it is revoked.
- A cryptographic hash for the keys of these requests alone. Reuse of such a key for another request would no longer get 422.

**What remains.** The stored hash is XXH3, which is not made to resist inversion. No way to invert it for one UUID is known to us, but that is no proof. The commands and the Java client send two, which leaves 116 bits that no hash of 128 can hold.

**Cost.** Secrets are longer. After a leak, tokens from before the upgrade must be issued again.

**Test.** `TokenSecretsTest`.
