# A voter in a read-only folder lost its guard against old disks

**How it showed.** It logged one warning, and `status` said `Healthy`. An old image of its data volume would have passed for the latest.

**Cause.** `members/` was always beside `secrets/`, which is often mounted read-only, and was treated as optional.

**Fix.** `node.json` names the folder, and a voter that cannot write it does not start. One whose write fails later exits, since a stale copy guards nothing. Only reporting it as unhealthy
would have left it voting. The mark is overwritten in place, so a full disk stops a voter only when the members change.

**Test.** `MembersFolderIT`.
