# The Kafka consumer stops where the topic cannot give a right answer

**The problem.** The example trusted its topic. With Kafka 4.1.1, 0.6.0's consumer did these with no message of its own.

| case | right | 0.6.0 | now |
|---|---|---|---|
| 40 removals and 30 adds expire while it is down | sizes of 60, 30 and 5 | 100, none and 5 | stops |
| A new group reads 100 adds, of which 70 have expired | 100 | 30 | stops |
| 1,000 adds, a third partition, 990 removals, and then a new group | 10 | 514 | stops |
| A compacted topic with 100 households in three segments | three segments | one | stops |
| A message has `expires_at` | the pair ends | it stays for good | stops |
| `--go-on-from` beside the old cluster's consumer | each has the whole topic | [4 of 12 topics were split](bugs/go-on-from-races-the-old-consumer.md) | refused |

## One group for each cluster

0.6.0 shared one group, and checked a cluster's name in its offsets, which is a race. With the name in the group's name there is nothing to check.
But every upgraded or restored cluster then has a new group, which would replay the topic unasked and bring deleted segments back. So a new group first looks for earlier ones, and asks.

## Added partitions

| option | result |
|---|---|
| Commit the number of partitions with each offset | Not needed. The group commits every partition as it begins, so its offsets give the number. That also holds for a group of 0.6.0's. |
| Go on if there is no backlog | Not built. A producer keeps the old number for minutes, so an idle moment proves nothing. |
| Check at each rebalance | Too late. Keys move among the old partitions before the consumer hears of the new one. |
| **Read the number after each poll, before sending** | Chosen. It costs one call a batch, and the check for compaction another. |
| **Stop at a pair that comes from two partitions** | Added for a new group, which has no earlier number. It stopped the third case above before anything was saved. It remembers 500,000 pairs, so it is no proof. |

## Waivers do not linger

An `--accept` that stayed in a service's command line would hide the next loss. So it moves the offsets and exits, and fails if there is nothing to accept.

## Compaction

Stopping at any gap in the offsets would also find a topic that was compacted once. But transactions leave gaps too: an aborted one of three messages left five. So the setting stops it, and a gap is logged.

## Folding at the gateway

The gateway now folds digests, so the waves, kinds and retries in another case are gone. One promise does not follow from folding. Kafka hashes a key's bytes, so two spellings go to two partitions, and
[a removal can overtake its add](bugs/kafka-consumer-joins-unordered-spellings.md). The gateway's refusal used to show that, and now nothing would.

Noting each length's case in the offsets would need no option, but is the old logic again, with a race between consumers. Instead, keys on a topic of several partitions must have one stated case. That needs no memory,
and a producer that keys in lower case may spell its households as it likes. The cost is `--key-case` for a topic with upper-case keys.

## A transaction's marker

The consumer committed the offset after its last message, which under transactions is the closing marker. Once an idle topic had expired, that offset was gone, and it stopped though it had missed nothing.
Letting one expired offset pass would also hide one lost removal. So it now asks for Kafka's notice of a partition's end, which comes in order with the messages, and commits that offset.

## On a real broker

It was run with Kafka 4.1.1 and `confluent-kafka` 2.14.0, without TLS or SASL. With 600,000 changes, and one of two consumers killed, every segment's size matched the topic.
