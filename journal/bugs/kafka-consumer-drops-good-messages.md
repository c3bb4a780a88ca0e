# The Kafka consumer drops good messages

An independent test of the connectors found it, with a real broker and no fault. One UUID in upper case at the head of a batch made the consumer skip the 12,000 messages
behind it, and commit their offsets. It also skipped valid IDs that hold a no-break space, a full-width space or a joiner.

## Cause

The consumer took every row in `bad_rows` to be bad in itself. The rule on case is about two rows, and lists those that differ from the first. Its own check used
`isprintable`, which is false for far more than control characters.

## Fix

After a refusal for case it drops nothing. It puts digests and UUIDs in the case that most of the batch has, or in the other if that is refused too, and keeps to it.
Dropping the minority would lose half of a topic that mixes Apple's and Android's device IDs, and sending them verbatim would count a household twice.

It checks only what would upset the gateway's list of bad rows: line breaks and other ASCII controls, IDs over 256 bytes, and text that has no UTF-8 form. A deeply nested
message, which stopped the topic, is skipped. An ID that is a JSON integer is taken, as `load` takes it. The other rules behind `bad_rows` were checked, and each concerns one row.

The Python client stays with a gateway that works, so a paused one delays one call and not each. The fix costs one more request when a mix is first met.

## Test

`LateRequestsIT.theConsumerDropsOnlyMessagesThatAreBadThemselves`.
