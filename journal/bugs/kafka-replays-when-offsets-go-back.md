# The Kafka example replayed messages when only its offsets went back

**Found by** an independent test of the clients. The broker with the group's offsets returned on an older disk, and the topic was whole. The replay brought a deleted segment back, and undid a replacement.

**Cause.** The consumer checked that the messages of its signs in Reach still existed, but never compared their offsets with the committed ones.

**Fix.** It passes over the messages through its last sign. Offsets that an operator sets have no trace in their metadata, so those are obeyed.

**Test.** `KafkaConsumerIT.offsetsThatGoBackAloneReplayNothingUnlessAnOperatorSetThem`.
