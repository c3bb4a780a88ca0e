# The limit on specs refuses a roll-back

The project's own records listed it. With 1,000 specs in one pin period every rollout got 429, so a bad setting could stay for an hour.

Every query reads the kept specs, so they must stay few. Past 1,000, `Timeline` refuses only settings that no kept spec has. A second fixed limit would only move the fault,
so at 2,000 a roll-back expires the pins of the oldest spec. That is the cost: such a pin gets 410 early. Commands of older releases replay under their own rule.

`TimelineTest.aRollBackIsTakenHoweverManySpecsAreKept` shows it.

**Failed try.** An independent test of the fix found that a spec which 2,000 later ones had pushed out was no longer known for a roll-back. Its settings are now remembered until a later spec expires.
They are at most 1,000, since no new settings are taken meanwhile. `TimelineTest.aRollBackIsTakenEvenToASpecThatWasPushedOut` shows it.
