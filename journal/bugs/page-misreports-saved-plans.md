# The page failed on some saved plans, and gave wrong reasons

**Found by** an independent test of the page, in Chromium, on 0.7.0. The tests are in `PageIT`.

| how it showed | cause | fix | test |
|---|---|---|---|
| A target of three lists gave "Cannot read properties of undefined". | `k` came from the form's question, and there was none. | It comes from the answer. | `aSavedPlanMayHaveMoreListsThanTheForm` |
| Nothing said that a saved plan was over its budget. A comparison had no costs. | The recount had no budget, and the comparison no pricing. | Both come from the saved question. | `aSavedPlanThatIsNowOverItsBudgetSaysSo` |
| On a phone the reach stood under "Cost so far". | Rows wrapped by their content. | Figures have fixed widths, so a priced pick takes two lines of them. | `aPhoneKeepsLongFiguresUnderTheirHeadings` |
| A team was told that others' picks had no household. | Forbidden and unknown IDs were one set. | They are told apart. | `aTeamIsToldThatASavedPlansPicksAreNotItsOwn` |
| Typed words became a prefix, and the advice blamed the spelling. | The advice knew only IDs. | It says how to choose words. Taking the text for words would replace earlier ones in silence. | `wordsThatWereTakenForAPrefixGetAdvice` |
| A plan differed from its own file. A count dropped the comparison, and a reload the saved picks. | Deleted picks counted on one side, and the view was kept nowhere. | They are named and left out of both. The browser's history keeps the view. | `aComparisonNamesDeletedPicksAndOutlivesACountAndAReload` |
