# The Kafka consumer drops good messages

An independent test of the connectors found it, with a real broker and no fault. One UUID in upper case at the head of a batch made the consumer skip the 12,000 messages
behind it, and commit their offsets. It also skipped valid IDs that hold a no-break space, a full-width space or a joiner.

## Cause

The consumer took every row in `bad_rows` to be bad in itself. The rule on case is about two rows, and lists those that differ from the first. Its own check used
`isprintable`, which is false for far more than control characters.

## Fix

After a refusal for case it drops nothing. It sends each length of digest apart. A length that is still refused is put in the case that most of its rows have, or in the other if that is refused too.
Dropping the minority would lose half of a topic that mixes Apple's and Android's device IDs, and sending them verbatim would count a household twice.

It checks only what would upset the gateway's list of bad rows: line breaks and other ASCII controls, IDs over 256 bytes, and text that has no UTF-8 form. A deeply nested
message, which stopped the topic, is skipped. An ID that is a JSON integer is taken, as `load` takes it. The other rules behind `bad_rows` were checked, and each concerns one row.

The Python client stays with a gateway that works, so a paused one delays one call and not each. The fix costs a batch that has a mix one refused request, and up to three requests for each length.

## A failed try

The first fix put all lengths in the majority's case, split by length only when both cases had failed, and kept that case for later batches. An independent test of it upgraded a
cluster with upper-case UUIDs and lower-case SHA-256 digests. The consumer lowered the UUIDs, so 300 removals missed, 100 adds counted twice, and the cluster settled on the wrong case.
The consumer keeps no case between batches, since a batch of removals is taken in any case that is not settled, and so proves nothing.

## Tests

`LateRequestsIT.theConsumerDropsOnlyMessagesThatAreBadThemselves` and `theConsumerLeavesEachLengthOfDigestInItsOwnCase`.
