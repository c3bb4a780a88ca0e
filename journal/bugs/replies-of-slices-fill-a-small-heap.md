# Replicas that were behind could fill a log node's small heap

**Found by** a reading of `SliceServer`.

**How it showed.** Four log nodes have 80 MB each. While the shard nodes are paused, 8M pairs are loaded, and two log nodes are killed. When the twelve replicas resume, and the other two log nodes are paused for moments, one of those ran out of heap.
With 128 MB no node died, in five variants of this on three cores.

**Cause.** Up to 16 threads each made a reply of 8 MiB and one block, whatever the heap. Each is copied twice as it is encoded, which no thread bounded.

**Fix.** A reply of over 256 KiB first takes room from a 16th of the heap, and keeps it until it is encoded (`ReplyRoom`). It waits without a thread, and one that is larger than the room is made alone. Heaps under 512 MiB also make smaller replies.

**Option that lost.** Fewer threads in a small heap would let a few slow holders stall the small replies of replicas that keep up.

**Not bounded.** A reply's size is estimated as a band's even share of its blocks. A finished reply that waits for a slow link is counted only by the transport.

**Cost.** A large reply takes a second turn on a thread. A log node with the default 1 GiB makes about eight of the largest at once, where it made 16. In the case above the cluster was healthy after 21 s, against 20 s before with 128 MB.

**Tests.** `SliceServerTest` sends 32 polls to a JVM with 128 MB, and failed with `OutOfMemoryError`. Its first version passed with the room alone taken out, since smaller replies were enough for its slices of 2.5 MB.
It now has slices of 7 MB too, which end in `OutOfMemoryError` without the room. Without the smaller replies, both cases fail on a reply's length.
`ReplyRoomTest` shows that a refusal loses no room, and sees no refusal if everything fits. On real nodes, the case above ends with all alive.
