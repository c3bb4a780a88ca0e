# One node's folder could run on two machines

**Found by** reading the code, and then shown with a copy of a folder that listens on another interface.

**How it showed.** Both processes ran on, and neither said anything. The one that nobody calls can still stand for election beside the other's vote, and counts a block
on its own disk as the other's copy, since a node's calls to itself never leave the process.

**Cause.** The lock on a data folder holds only on one machine.

**Fix.** At its start, and then every 5 s, a node has one of the next three founders call its address. If another process of its name answers, it exits with 70 and says why.

**Not covered.** The twin runs until its first check is answered. If the address leads to a different one for each caller, both can pass.
A proof would need every vote and every copy to name its process.

**Cost.** Two small calls for each node every 5 s.

**Test.** `TwinIT`.
