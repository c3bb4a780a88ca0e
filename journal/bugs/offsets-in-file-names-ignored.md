# Offsets from UTC in files' names were ignored

**Found by** an independent test of the clients and connectors.

**How it showed.** At the end of summer time, `T0215+0100.csv` was read before the earlier `T0245+0200.csv`, and removed pairs stayed.

**Cause.** An offset was known only after a colon or six digits.

**Fix.** A folder is refused if every name has an offset after its time, and they differ. Asking it of every name spares a counter that passes `-0100`.

**Cost.** Such files must be named in their order.

**Tests.** `FileOrderTest.namesWithNoSureOrderAreRefused`.
