# Excluded words and prefixes undid each other

**How it showed.** On 0.7.0, with "shoppers" and then `acme/` in "Never pick", only the one segment that matched both was kept out. On 0.8.0, `plan --exclude-words health --exclude-prefix zenith/` still bought from Zenith, and on the page a second set of words dropped the first.

**Cause.** A request had one selection to rule out, and its words narrow its prefixes.

**First fix.** The page replaced the words by the IDs that they matched. That failed past 1,000 matches, and left the command as it was.

**Fix.** A request takes [lists of selections](../several-selections.md). Words that come with prefixes from an old link or saved plan stay one entry, and keep their meaning. A link with a list has another version, which the old page refuses.

**Tests.** `SelectionsIT`, `PageIT.wordsAndAPrefixInNeverPickBothKeepSegmentsOut` and `PageIT.everySetOfWordsIsKeptInTheFormALinkAndASavedPlan`.
