# The demo told its user to run `init`, or to restore the voters' disks

**How it showed.** On four cores, `./reach demo` from a fresh clone printed `the catalog is blank, and waits for an operator`, with both remedies, and then went on as usual.

**Cause.** `up` and `demo` say what they wait for every 15 s, and quote the first node that is not ready. The founding had taken longer than that, so the first line came just after it, when that node had not yet heard of it.

**Fix.** Once the command has sent `init` itself, it says that the node has not yet heard of the founding. Restarting the 15 s at the founding was not built, since it would only make the line rarer.

**Test.** `ReadinessTest.nobodyIsAskedToFoundAClusterThatWasJustFounded`.
