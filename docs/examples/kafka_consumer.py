"""Copies a Kafka topic of changes into Reach: kafka_consumer.py CLUSTER_FOLDER BROKERS TOPIC [--one-key]

A message is JSON, such as {"segment": "acme/auto/7", "household": "h-1", "op": "add"}. Its key must
be the household, so that each pair's changes stay in order in one partition. --one-key says
that no digest or UUID is a key in two cases, so that its case can be changed to the cluster's.
"""

import json
import re
import sys
import time

import confluent_kafka as kafka

from reach_client import Reach, Refused

DIGEST = re.compile("[0-9A-Fa-f-]{32,}")


def skip(what, cause):
    print(f"skipped {what}: {cause}", file=sys.stderr)


def rows_of(messages):
    for message in messages:
        if message.error():
            raise kafka.KafkaException(message.error())
        try:
            change = json.loads(message.value())
            cells = change["segment"], change["household"], change["op"]
            row = tuple(str(cell) if type(cell) is int else cell for cell in cells)
            # Reach refuses these too, but they would upset the line numbers of its other bad rows.
            if re.search("[\x00-\x1f]", "".join(row)):
                raise ValueError("an ID has a control character")
            if any(len(cell.encode()) > 256 for cell in row):
                raise ValueError("an ID has over 256 bytes")
            yield row
        except (ValueError, KeyError, TypeError, RecursionError) as error:
            skip(repr(message.value())[:1000], repr(error)[:1000])


class Copier:
    """One member of the consumer group."""

    def __init__(self, reach, consumer, one_key=False):
        self.reach, self.consumer, self.one_key = reach, consumer, one_key
        # A mark that was read while this consumer still had its partitions.
        self.mark = reach.mark()

    def take_over(self, _consumer, _partitions):
        self.mark = self.reach.mark()

    def marks(self, messages):
        """A consumer that has lost its partitions must not renew its fence. Its commit fails."""
        yield self.mark
        starts = {(each.topic(), each.partition()): each.offset() for each in reversed(messages)}
        while True:
            mark = self.reach.mark()
            unmoved = [kafka.TopicPartition(*where, offset) for where, offset in starts.items()]
            self.commit(offsets=unmoved)
            self.mark = mark
            yield mark

    def commit(self, **offsets):
        for partition in self.consumer.commit(asynchronous=False, **offsets) or []:
            if partition.error:
                raise kafka.KafkaException(partition.error)

    def save(self, messages):
        self.save_rows(list(rows_of(messages)), messages)

    def save_rows(self, rows, messages):
        """Leaves out a row only for a fault of its own, so one bad message costs no other."""
        cases = cases_of(rows)
        while rows:
            try:
                return self.reach.ingest(rows, self.marks(messages))
            except Refused as refusal:
                details = [bad["detail"] for bad in refusal.bad_rows] or [str(refusal)]
                # The words are looked for after any quoted ID, which may hold them too.
                if any("in another case" in detail.rsplit('"')[-1] for detail in details):
                    lengths = {digest_length(row) for row in rows}
                    if len(lengths) > 1:
                        # Reach keeps one case for each length, and takes one in each batch.
                        for length in lengths:
                            self.save_rows([row for row in rows if digest_length(row) == length], messages)
                        return
                    if not cases:
                        raise
                    self.require_one_order(messages[0].topic(), refusal)
                    case = cases.pop(0)
                    rows = [(segment, case(household), op) for segment, household, op in rows]
                elif refusal.bad_rows:
                    for bad in reversed(refusal.bad_rows):
                        skip(rows.pop(bad["line"] - 2), bad["detail"])  # Line 1 is the header.
                else:
                    raise

    def require_one_order(self, topic, refusal):
        """Two spellings of a key go to two partitions, so a removal could overtake its add."""
        if not self.one_key and len(self.consumer.list_topics(topic, timeout=60).topics[topic].partitions) != 1:
            sys.exit(
                "stopped: digests or UUIDs need another case, and a household's changes have no order if it is"
                f" a key in both; if none is, start again with --one-key. Reach said: {refusal}"
            )

    def run(self, topic):
        self.consumer.subscribe([topic], on_assign=self.take_over)
        while True:
            messages = self.consumer.consume(num_messages=50_000, timeout=1)
            if messages:
                self.save(messages)
                mark = self.reach.mark()
                # Only now, so that a crash repeats messages and never loses one.
                self.commit()
                self.mark = mark


def digest_length(row):
    """The length of a household that is a digest or UUID, and 0 for any other."""
    return len(row[1]) if DIGEST.fullmatch(row[1]) else 0


def cases_of(rows):
    """Both cases, first the one that most of the digests' letters have."""
    digests = "".join(household for _, household, _ in rows if DIGEST.fullmatch(household))
    lower, upper = (sum(map(digests.count, letters)) for letters in ("abcdef", "ABCDEF"))
    return [str.upper, str.lower] if upper > lower else [str.lower, str.upper]


if __name__ == "__main__":
    folder, brokers, topic = (word for word in sys.argv[1:] if word != "--one-key")
    settings = {
        "bootstrap.servers": brokers,
        "group.id": "reach",
        "auto.offset.reset": "earliest",
        "enable.auto.commit": False,
    }
    reach = Reach.in_folder(folder)
    while True:
        consumer = kafka.Consumer(settings)
        try:
            Copier(reach, consumer, "--one-key" in sys.argv).run(topic)
        except kafka.KafkaException as error:
            print(f"starting again from the committed offsets: {error}", file=sys.stderr)
            consumer.close()
            time.sleep(1)
