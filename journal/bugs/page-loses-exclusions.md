# The page lost exclusions, and showed old answers as the new question's

**Found by** an independent test of the page, in Chromium.

**How it showed.**

- Typed text was dropped by a paste into the same box. A pasted `mass/`, and a pasted `'007` from the page's own download, barred nothing.
- Text that was typed and not yet entered did not mark the plan as stale. A message, such as that nothing can be picked, was never marked.

**Cause.** Typing and pasting were two paths, and only typing asked the gateway what the text meant. The notice looked only at entries, and sat inside the plan's panel.

**Fix.** Both paths make entries in `entered.js`, and one request settles all that are in doubt. A paste first enters what was typed. The page remembers which question
the screen is about, whatever it shows, and typed text counts as a change.

**Option that lost.** Reading every unknown pasted line as a prefix, as typed text is. A list of exclusions outlives its segments, and a deleted `cars/1` would have barred `cars/10`.
So a line is a prefix only if it stands alone or ends in a separator, and starts some segment.

**Cost.** One count and one search for a pasted prefix.

**Tests.** In `PageIT`: `aPasteKeepsWhatWasTyped`, `aPastedPrefixIsAPrefix`, `aColumnOfADownloadedPlanCanBePasted`, `textThatIsOnlyTypedMakesAnAnswerStale` and `aMessageGoesStaleAsAPlanDoes`.
