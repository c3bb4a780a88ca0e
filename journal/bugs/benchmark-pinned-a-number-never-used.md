# The benchmark pinned a number that was never used

`reach bench paths` was refused its "plan pinned halfway back" on 0.8.0 and later, and so exited with 1. It halved the newest snapshot's number, but a cluster's numbers begin at a random one. No test ran the command.

It now finds the oldest snapshot that can be pinned by bisection, and takes the middle from there. A first try probed with a plan from one named segment, which early snapshots refuse because it has no pair yet. `BenchIT` runs the path.
