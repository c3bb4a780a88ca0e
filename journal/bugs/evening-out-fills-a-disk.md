# Evening out could leave a node nearly full

**Found by** a reading of the moves away from full disks.

**How it showed.** In a test of the leader's plan, a group of 10 MiB with 8 MB of tables moved to a node with 12 MiB to spare.

**Cause.** A node keeps room to save its tables again. Only moves away from a full disk counted that.

**Fix.** Moves that even out the load count it too. Repairs do not, since a third copy on a tight disk is better than none.

**Cost.** None.

**Test.** `GroupMovesTest.eveningOutLeavesTheTargetRoomToSaveItsTables`.
