# Holding expiry when the date jumps

When most voters' clocks jumped ahead, [pairs expired for good](bugs/fast-clocks-expire-pairs.md). A cluster cannot tell that from a week switched off, so an operator must. The options were judged on paper.

## Where to hold

| option | for | against |
|---|---|---|
| The catalog takes the new date, and marks it unconfirmed | The leader can report it alone. | It needs a new field and a new command, so nothing is held before the upgrade. Every reader of the date must remember the mark, and one that forgets deletes data. |
| The date advances one day for 20 hours of running | Nobody is asked. | After a week off, batches get an old day, and so expire early. |
| **The catalog keeps the old date, and batches take the voters'** | Whatever reads the catalog's date is safe unchanged. Confirming is the old command `SetDate`, which compares and sets. There is no state of waiting to store, clear or lose, so restarts, new leaders and mended clocks need no code, and level 8 is protected too. | A gateway must add the warning to the status. While a date waits, a batch in flight at midnight may get the earlier day. |

A change that expires also dates the pairs that have no day. So it names the voters' day, and its rule's days grow by the jump. Stores of 0.8.0 apply that as it is.

## What counts as a jump

**One step of over two days.** While there is a rule, gateways follow the date every second, so running time explains one day of a step at most. That needs nothing stored, and is the same at both levels. It lets many small steps through, and asks needlessly after days without a gateway or an agreed date.

The option that lost added small steps up (`Drift`, in `79fd2e35`). The catalog stored how far the date had run ahead of its own time, and forgave a third of the running time, as that time stands still while each tick commits.
It needed a new stored field, asked a cluster that is off at night every week or so (calculated), and stopped every test that moves the date a day at a time on its third day.

## What is not done

Days that were given while clocks were ahead stay. A sweep could lower them to today, but clocks that are behind would then age every pair, which is the same loss again.
