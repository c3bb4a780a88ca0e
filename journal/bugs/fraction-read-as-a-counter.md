# A fraction of a second was read as a counter

**Found by** an independent test of the loader. [The fix of the files' order](folder-misread-by-its-names.md) caused it.

**How it showed.** With `--op-column`, `changes-1799353538.5.csv` was applied before `changes-1799353538.25.csv`, so a removal came before its add. `20270107T10` also went before `20270107T9`.

**Cause.** Any short number was a counter, and any word that starts with a date went as text.

**Fix.** Neither rule covers these, so they fall under the refusal of names with two orders. Text order would be right for fractions, but `1799353538.9` and `.10` may as well be a counter.

**Cost.** Such files must be named in order.

**Test.** `AmbiguousNamesTest`.

**Failed try.** An independent test of the fix found that Python leaves a fraction of 0 out, so `10:30:05.500000.csv` went before `10:30:05.csv`. A time with no fraction is compared as if it had `.0`. `T930` is doubted as `T9` is.
A later test found that this held only for times with a `T` or colons, so `1799317805.5.csv` still went before `1799317805.csv`. Two patterns knew what a time is. Now one does, and a name gets `.0` wherever another goes on with a fraction.
