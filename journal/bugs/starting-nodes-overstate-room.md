# Nodes that were starting overstated their disks' room

**How it showed.** A sweep in parts had room for 43,000 changes. When two of three holders restarted, it removed the other 440,000 pairs within 5 s, and took room that the stores keep for their tables.

**Cause.** A node reported its room before it had opened its replicas, and so left nothing for their tables. With another holder down or starting too, the leader took that figure.

**Fix.** A node reports no room until its replicas are open. Sweeps wait if no node does.

**Test.** `StartingRoomTest`.
