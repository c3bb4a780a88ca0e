# A change ignores a query parameter that it does not know

An independent test of the clients showed it. A batch sent with `?load_id=` in place of `?load=` went live at once, and one with `?op=remove` was added.

The routes read the parameters that they knew, and never looked for others. Every change passes through `Idempotency`, which refuses any parameter that its route does not
list. Searches did so already. The cost is that a program which adds a parameter of its own must drop it.

`LateCopiesTest.aMisspelledParameterOrFenceIsRefused` shows it.
