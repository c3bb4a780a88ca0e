# `scripts/faults` did not compile

**Found by** running it for a new fault.

**Cause.** `Nemesis` named a constant of the product. Maven has that on the class path, so the tests passed, but the script leaves it off on purpose.

**Fix.** The harness asks the cluster for its solver's version. No test runs the script.
