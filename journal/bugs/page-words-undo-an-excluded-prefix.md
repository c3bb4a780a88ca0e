# Words and a prefix in "Never pick" undid each other

**Found by** an independent test of the page, in Chromium, on 0.7.0.

**How it showed.** With "shoppers" and then `acme/` in the box, only the one segment that matched both was kept out.

**Cause.** A request's words narrow its prefixes, and the page sent both as they were.

**Fix.** The page replaces the words by the IDs that they match, or else the prefixes. If both match over 1,000, it says that it cannot. Words that come with prefixes from a link or a saved plan stay one entry, and keep their meaning.

**Option that lost.** A second selection in the request. That is a new feature, which the gateways of 0.7.0 would refuse during an upgrade.

**Cost.** The IDs are those of the moment, so a later segment with those words is not kept out. The box shows that.

**Test.** `PageIT.wordsAndAPrefixInNeverPickBothKeepSegmentsOut`.
