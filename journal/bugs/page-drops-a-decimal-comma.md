# The page planned a budget of 400,50 as 40,050

**Found by** an independent test of the page, in Chromium, on 0.7.0.

**How it showed.** `400,50`, `1.000,50`, `0,75`, `1.000` and `5k` were sent as 40050, 1.0005, 75, 1 and 5.

**Cause.** The boxes had `type="number"`, so the browser dropped characters before the page saw them.

**Fix.** They are text boxes, which `amounts.js` reads in one way in every language. Text with no reading or two stops the form, with a message that quotes it.

**Option that lost.** Refusing every comma, as the command does. The decimal keypad of some phones has no point.

**Cost.** The arrow keys no longer step the numbers.

**Tests.** In `PageIT`: `aDecimalCommaIsADecimalPoint` and `anAmountWithNoSureReadingIsRefused`.

**A gap in the first fix.** An independent reading found that it refused a budget of `2.500` but took `12.345`, which has two readings too. Both are now refused. So that a link or saved plan with such a budget still runs, the page writes it as `12.3450` (`aLinksBudgetWithThreeDecimalsHasOneReading`).
