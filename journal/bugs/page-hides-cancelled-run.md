# The page hid a cancelled run, lost a form on reload, and blamed the wrong box

**Found by** an independent test of the page, in Chromium.

| how it showed | cause | fix |
|---|---|---|
| After Cancel, or Count exactly during a run, the earlier result came back with no word. | Only screen readers were told. | A notice stays until the next run. |
| A reload lost a long or refused question, or ran an earlier one. | The address holds only the last question that was answered and fits. | The browser asks first whenever the form differs from the address. |
| A refusal for "And in at least one of" named "In all of". | Both boxes fill `target.all_of`. | The page tells them apart by the refusal's index, or by which has the included segment. |
| A proxy's page with status 200 showed a parser's error. | Any success was parsed as JSON. | The page says that the answer is not a gateway's. |

A new plan's table also starts at its top, and the focus goes to Run when its button disappears.

**Option that lost.** Keeping the form in the browser's storage, whose quota is smaller than the lists that a question may have.

**Cost.** None.

**Tests.** In `PageIT`: `aCancelledRunIsSaidToBeUntilTheNextBegins`, `leavingAsksFirstIfTheAddressLacksTheQuestion`, `aRefusalNamesTheSecondListOfAlternatives` and `aProxysPageIsNotTakenForAnAnswer`.
