# Signing in again changed the page's question

**Found by** an independent test of the page in Chromium, with JWTs that expired.

**How it showed.** After a sign-in, an opened plan was replaced by new picks, and a comparison lost its files. A prefix in "Never pick" became an ID, and so kept nothing out. A form with a budget of `1,000` came back empty. A second tab signed the first out.

**Cause.** Signing in leaves the page, and only a link was carried over. A link holds a valid, settled question, and neither a file nor what the user was doing. A tab that could not renew a JWT removed it from the storage that all tabs share.

**Fix.** What is to be tried again is data, and no longer a closure. That step, the form as it was typed, and the plan on the screen wait in the tab's session storage. If they do not fit, the page says to sign in from another tab. A refused JWT stays stored, and a tab that waits goes on as soon as another gets a token.

**Cost.** None.

**Tests.** `PageIT.signingInAgainGoesOnWithWhatWasOpenedOrTyped` and `aTabThatCannotRenewAJwtLeavesThatToTheOneThatCan`.

**Smaller faults of the page,** from the same test, were mended with it. A list by index did not say that its limits had been edited. A seed with no household said to lower the limits (`aSeedWithNoHouseholdIsSaidToHaveNone`). A curve's point went back to its estimate after an exact count (`aPointOfTheCurveStaysCountedExactly`). The page was blank while the issuer hung, and a refusal was far from the button for signing in.
