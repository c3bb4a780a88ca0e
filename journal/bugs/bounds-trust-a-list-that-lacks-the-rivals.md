# Bounds trusted a list that lacked the rivals

**Found by** attacks on [the exit](../one-exit.md), while it was being built. A bound that sees only the shortlist can clear a plan that greedy is far ahead of.

## Copies fill the list

**How it showed.** Three regions each had two halves, and 800 near copies of one look-alike that tied with them. Ten plans in 30 got 87% to 93% of greedy.

**Cause.** The copies pushed a region's halves off the list of contenders, and off that of the picks' likes. A fractional plan of copies has no room, and the stake was 0, so no crowd was asked for.

**Fix.** The dual bound does not stand if the list has over 300 ties, they come in over 16 copies each, and sizes leave the unlisted segments 3% to win.

## A screen is unlucky

**How it showed.** Eight counties led 8,000 look-alikes by 16%, and those hardly overlapped. About one seed in 50 got 91% to 94%.

**Cause.** Thousands of look-alikes passed the screen's cut, so it named a county with even odds. Its doubt goes by what it found, and it found none. The list then had no room.

**Fix.** A screen also says what it may have missed *at worst*, for rivals of any one gain: as many as all escape once in 500 screens, and more for each that it found. A bound on the list must leave room for that.
It draws no further sketch. To put it in the loop's doubt would have screened every crowd again, where following is often cheaper.

**Cost.** A quarter more pairs on `flat`, and under 2% more on `wide`, `like` and `crowd`.

**Tests.** `ExitTest.halvesAreFoundBehindCopiesOfOneLookAlike` got 93.3% without the first fix, and `boundOnTheListAllowsForAnUnluckyScreen` 94.1% without the second. On the two catalogs of the second kind, 5 of 240 seeds were under 95%, and none is now. The worst has 95.4%.

## An attack that failed

A screen's cut lies half a deviation under the bar, so it misses three ties in ten. One look-alike and two halves in a target of 2M households should have used that. Six catalogs did not, as likes, rows or the handover caught each. A lower cut for large picks changed nothing, and was taken out.
