# Included households made rivals look too dear

**Found by** random like catalogs with odd prices, targets and included segments. One plan in 2,000 had 83% of the yardstick. A catalog that was then made for it had 67%, with the default settings.

**Cause.** A plan of few picks first screens all of its target, so a rival's cost counted the households that an included segment had paid for already. No rival seemed to fit. The draft then looked sure, and the second screen, among the households that it leaves, was skipped.

**Fix.** That screen is not skipped if the first counted included households.

**Test.** `BudgetTest.planFindsASegmentThatFitsSinceAnIncludedOneOverlapsIt`.
