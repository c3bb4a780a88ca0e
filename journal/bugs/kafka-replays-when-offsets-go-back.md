# The Kafka example replayed messages when only its offsets went back

**Found by** an independent test of the clients. The broker with the group's offsets returned on an older disk, and the topic was whole. The replay brought a deleted segment back, and undid a replacement.

**Cause.** The consumer checked that the messages of its signs in Reach still existed, but never compared their offsets with the committed ones.

**Fix.** It passes over the messages through its last sign. Offsets that an operator sets have no trace in their metadata, so those are obeyed.

**The first fix had two faults,** which an independent test of it found. Both took a restart.

- It dropped the rest of an operator's replay. Any commit writes metadata, so the offsets then looked old. The place in the cluster is now forgotten as soon as an operator's offset is seen.
- It moved that place back while it passed over messages. No place is left below the saved one now.

**Tests.** `KafkaConsumerIT.aRestartEndsNeitherAReplayNorThePassingOver`, and `KafkaConsumerIT.offsetsThatGoBackAloneReplayNothingUnlessAnOperatorSetThem`.
