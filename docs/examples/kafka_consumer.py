"""Copies a Kafka topic of changes into Reach: kafka_consumer.py CLUSTER_FOLDER BROKERS TOPIC

A message is JSON, such as {"segment": "acme/auto/7", "household": "h-1", "op": "add"}. Its key must
be the household, so that each pair's changes stay in order in one partition.
"""

import json
import sys

from confluent_kafka import Consumer, KafkaException

from reach_client import Reach, Refused


def skip(what, cause):
    print(f"skipped {what}: {cause}", file=sys.stderr)


def rows_of(messages):
    for message in messages:
        if message.error():
            raise KafkaException(message.error())
        try:
            change = json.loads(message.value())
            row = change["segment"], change["household"], change["op"]
            if not "".join(row).isprintable():
                raise ValueError("an ID has a control character")
            yield row
        except (ValueError, KeyError, TypeError) as error:
            skip(message.value(), repr(error))


def save(reach, rows):
    """Leaves out the rows that Reach refuses, so that one bad message cannot stop the topic."""
    while rows:
        try:
            return reach.ingest(rows)
        except Refused as refusal:
            if not refusal.bad_rows:
                raise
            for bad in reversed(refusal.bad_rows):
                skip(rows.pop(bad["line"] - 2), bad["detail"])  # Line 1 is the header.


if __name__ == "__main__":
    folder, brokers, topic = sys.argv[1:]
    reach = Reach.in_folder(folder)
    consumer = Consumer(
        {
            "bootstrap.servers": brokers,
            "group.id": "reach",
            "auto.offset.reset": "earliest",
            "enable.auto.commit": False,
        }
    )
    consumer.subscribe([topic])
    while True:
        messages = consumer.consume(num_messages=50_000, timeout=1)
        if messages:
            save(reach, list(rows_of(messages)))
            # Only now, so that a crash repeats messages and never loses one.
            consumer.commit(asynchronous=False)
