"""Copies a Kafka topic of changes into Reach: kafka_consumer.py CLUSTER_FOLDER BROKERS TOPIC [OPTION...]

A message is JSON, such as {"segment": "acme/auto/7", "household": "h-1", "op": "add"}. Its key must
be the household, so that each pair's changes stay in order in one partition.
"""

import argparse
import contextlib
import datetime
import json
import re
import signal
import sys
import time

import confluent_kafka as kafka
from confluent_kafka.admin import AdminClient, ConfigResource

from reach_client import Reach, Refused

FIELDS = ("segment", "household", "op")
DIGEST = re.compile("[0-9A-Fa-f-]{32,}")
REMEMBERED_PAIRS = 500_000


def log(text):
    print(text, file=sys.stderr)


def stop(cause):
    sys.exit(f"stopped: {cause}")


def checked(results):
    """Kafka reports some errors inside its results."""
    for each in results:
        if each.error:
            raise kafka.KafkaException(each.error)
    return results


def is_end(message):
    """Whether it is no message, but Kafka's notice that a partition has been read to its present end."""
    return bool(message.error()) and message.error().code() == kafka.KafkaError._PARTITION_EOF


def offset_after(message):
    """The end lies past a transaction's closing marker, which would look like an unread message once it expired."""
    return message.offset() if is_end(message) else message.offset() + 1


class Group:
    """A cluster's place in the topic. It has an offset for every partition that the topic had when it began."""

    def __init__(self, options, cluster):
        self.options, self.cluster, self.topic = options, cluster, options.topic
        self.admin = AdminClient({"bootstrap.servers": options.brokers})
        self.name = f"{options.group}.{cluster}"
        self.consumer = self.connect(self.name)

    def connect(self, name):
        settings = {"auto.offset.reset": "error", "enable.auto.commit": False, "enable.partition.eof": True}
        return kafka.Consumer({"bootstrap.servers": self.options.brokers, "group.id": name, **settings})

    def partitions(self):
        [topic] = checked([self.consumer.list_topics(self.topic, timeout=60).topics[self.topic]])
        return [kafka.TopicPartition(self.topic, number) for number in sorted(topic.partitions)]

    def committed(self, name):
        with contextlib.closing(self.connect(name)) as consumer:
            return [each for each in checked(consumer.committed(self.partitions(), timeout=60)) if each.offset >= 0]

    def commit(self, offsets):
        places = [kafka.TopicPartition(self.topic, number, offset) for number, offset in offsets.items()]
        checked(self.consumer.commit(offsets=places, asynchronous=False))

    def require_no_compaction(self):
        [settings] = self.admin.describe_configs([ConfigResource("topic", self.topic)]).values()
        if "compact" in settings.result()["cleanup.policy"].value:
            stop("the topic is compacted, which drops all but the last change of each household. Use another topic.")

    def require_no_members(self, name):
        if self.admin.describe_consumer_groups([name])[name].result().members:
            stop(f"the group {name} has members. Stop them. Kafka forgets one that was killed after 45 s.")

    def prepare(self):
        """Stops unless the topic has every message that is still to be read, in order. Returns how many partitions."""
        self.require_no_compaction()
        partitions = self.partitions()
        offsets = {each.partition: each.offset for each in self.committed(self.name)}
        if not offsets:
            offsets = self.copied_offsets() if self.options.go_on_from else self.first_offsets(partitions)
            # Kafka refuses this if another consumer has begun meanwhile.
            self.commit(offsets)
        if added := {each.partition: 0 for each in partitions if each.partition not in offsets}:
            cause = f"the topic has grown from {len(offsets)} to {len(partitions)} partitions"
            self.accept("partitions", added, f"{cause}, so an unread removal may overtake its add")
        for each in partitions:
            offset = offsets[each.partition]
            low, high = self.consumer.get_watermark_offsets(each, timeout=60)
            if not low <= offset <= high:
                oldest = {each.partition: self.oldest_from(each, offsets[each.partition]) for each in partitions}
                cause = f"partition {each.partition} has dropped messages: it holds offsets {low} to {high}"
                self.accept("expired", oldest, f"{cause}, and the next to read is {offset}")
        if self.options.accept:
            stop(f"there is nothing for --accept {self.options.accept} to do. Start without it.")
        return len(partitions)

    def oldest_from(self, partition, offset):
        low, high = self.consumer.get_watermark_offsets(partition, timeout=60)
        return offset if low <= offset <= high else low

    def accept(self, kind, offsets, cause):
        """Ends the program either way, so that an option which is left on cannot hide the next loss."""
        if self.options.accept != kind:
            stop(f"{cause}. To go on, run this once with --accept {kind}. Load any segments that it affects again.")
        self.require_no_members(self.name)
        self.commit(offsets)
        log(f"accepted that {cause}. Now start without --accept.")
        sys.exit()

    def earlier_groups(self):
        """The group that has offsets for each cluster. Up to 0.6.0, only its offsets' metadata named that."""
        listing = self.admin.list_consumer_groups().result()
        if listing.errors:
            raise kafka.KafkaException(listing.errors[0])
        groups = {}
        for name in sorted(each.group_id for each in listing.valid):
            prefix, _, cluster = name.rpartition(".")
            if name == self.options.group:
                groups |= {each.metadata or self.cluster: name for each in self.committed(name)}
            elif prefix == self.options.group and name != self.name and self.committed(name):
                groups[cluster] = name
        return groups

    def first_offsets(self, partitions):
        if not self.options.from_start and (groups := self.earlier_groups()):
            if self.cluster in groups:
                stop(f"an earlier release has read this topic. Stop its consumers, and pass --go-on-from {self.cluster}.")
            stop(
                f"this topic has been read for {' and '.join(groups)}, and this cluster is {self.cluster}. Pass"
                " --from-start. Only if it has every change that another had, as after a move, pass --go-on-from"
                " with that name."
            )
        return {each.partition: 0 for each in partitions}

    def copied_offsets(self):
        groups = self.earlier_groups()
        if self.options.go_on_from not in groups:
            stop(f"no group has offsets for {self.options.go_on_from}. There are some for: {', '.join(groups) or 'none'}.")
        name = groups[self.options.go_on_from]
        self.require_no_members(name)
        log(f"copying the offsets of the group {name}")
        return {each.partition: each.offset for each in self.committed(name)}


class Copier:
    """One member of the group."""

    def __init__(self, reach, group, options):
        self.reach, self.group, self.options = reach, group, options
        self.partition_count = group.prepare()
        self.next_offsets = {}  # Of this member's partitions.
        self.partition_of_pair = {}
        # A mark that was read before any other consumer could take its partitions.
        self.mark = self.read_mark()

    def run(self):
        self.group.consumer.subscribe([self.group.topic], on_assign=self.take_over)
        while True:
            if messages := self.group.consumer.consume(num_messages=50_000, timeout=1):
                # These come after the poll, since a producer may learn of a change first.
                self.group.require_no_compaction()
                if len(self.group.partitions()) != self.partition_count:
                    raise kafka.KafkaException("the topic's partitions have changed")
                self.save(messages)
                # Only now, so that a crash repeats messages and never loses one.
                self.commit({each.partition(): offset_after(each) for each in messages})

    def take_over(self, consumer, partitions):
        offsets = checked(consumer.committed(partitions, timeout=60)) if partitions else []
        self.next_offsets = {each.partition: each.offset for each in offsets}

    def save(self, messages):
        for day, rows in batches_of(list(self.rows_of(messages))):
            self.save_batch(day, rows, messages)

    def save_batch(self, day, rows, messages):
        """Leaves out a row only for a fault of its own."""
        while rows:
            try:
                marks = self.marks(messages)
                self.reach.ingest(rows, marks, self.options.verbatim_ids, self.options.allow_segment, day)
                return
            except Refused as refusal:
                # Rows outside the token's prefixes get 403. The token may be the wrong one.
                if refusal.status != 400 or not refusal.bad_rows:
                    stop(f"Reach refused a batch: {refusal}")
                for bad in reversed(refusal.bad_rows):
                    log(f"skipped {rows.pop(bad['line'] - 2)}: {bad['detail']}")  # Line 1 is the header.

    def rows_of(self, messages):
        for message in messages:
            if message.error() and not is_end(message):
                raise kafka.KafkaException(message.error())
            place = f"offset {message.offset()} of partition {message.partition()}"
            self.note_gap(message, place)
            if is_end(message):
                continue
            try:
                change = json.loads(message.value())
                row = row_of(change)
            except (ValueError, KeyError, TypeError, RecursionError) as error:
                log(f"skipped {repr(message.value())[:1000]}: {repr(error)[:1000]}")
                continue
            if unknown := sorted(change.keys() - {*FIELDS, *self.options.ignore_field}):
                stop(f"{place} has the field {unknown[0]!r}. If it neither removes nor ends a pair, pass --ignore-field.")
            if self.partition_count > 1:
                self.require_one_key(message, place)
                self.require_one_partition(row, message.partition(), place)
            yield day_of(message), row

    def note_gap(self, message, place):
        if message.partition() not in self.next_offsets:
            raise kafka.KafkaException(f"{place} has gone to another consumer")
        # The end of a transaction takes one offset.
        if (gap := message.offset() - self.next_offsets[message.partition()]) > 1:
            log(f"{gap} messages before {place} are gone: they were aborted, or the topic was once compacted")
        self.next_offsets[message.partition()] = offset_after(message)

    def require_one_key(self, message, place):
        """Reach takes a digest's two cases for one household, and Kafka sends them to two partitions."""
        case = self.options.key_case
        digests = "".join(DIGEST.findall((message.key() or b"").decode("latin-1")))
        if case != "any" and not self.options.verbatim_ids and digests != getattr(digests, case)():
            stop(
                f"the key at {place} is not in {case} case, so its household may have two keys, and a removal could"
                " overtake its add. Key digests and UUIDs in one case, and name it with --key-case. If sources"
                " differ, but each household has one key, pass --key-case any."
            )

    def require_one_partition(self, row, partition, place):
        """Finds what the offsets cannot show, such as partitions that were added before the group began."""
        segment, household, _ = row
        if DIGEST.fullmatch(household) and not self.options.verbatim_ids:
            household = household.lower()
        if len(self.partition_of_pair) == REMEMBERED_PAIRS:
            self.partition_of_pair.clear()
        earlier = self.partition_of_pair.setdefault(hash((segment, household)), partition)
        if earlier != partition and not self.options.unordered:
            stop(
                f"the pair {row[:2]} is at {place} and in partition {earlier}, so its changes have no order."
                " Partitions were added, or it has two keys. Pass --unordered until the consumer has caught up,"
                " and then load the segments again."
            )

    def marks(self, messages):
        """A consumer that has lost its partitions must not renew its fence. Its commit fails."""
        yield self.mark
        starts = {each.partition(): each.offset() for each in reversed(messages)}
        while True:
            self.commit(starts)
            yield self.mark

    def commit(self, offsets):
        mark = self.read_mark()
        self.group.commit(offsets)
        self.mark = mark

    def read_mark(self):
        fence = self.reach.fence()
        if fence["cluster"] != self.group.cluster:
            stop(f"the cluster was {self.group.cluster} and is now {fence['cluster']}, which may lack some changes.")
        return fence["mark"]


def day_of(message):
    """Its date in UTC. With no time, or one in the future, it is None, which stands for Reach's today."""
    kind, millis = message.timestamp()
    if kind == kafka.TIMESTAMP_NOT_AVAILABLE or not 0 < millis <= time.time() * 1000:
        return None
    return datetime.datetime.fromtimestamp(millis / 1000, datetime.timezone.utc).date()


def batches_of(dated_rows):
    """Gives (day, rows), since a batch has one day. Each pair's changes stay in their order."""
    batches, days = {}, {}
    for day, row in dated_rows:
        pair = row[0], row[1].lower()  # A digest's two cases are one household.
        if days.setdefault(pair, day) != day:
            yield from batches.items()
            batches, days = {}, {pair: day}
        batches.setdefault(day, []).append(row)
    yield from batches.items()


def row_of(change):
    row = tuple(str(change[name]) if type(change[name]) is int else change[name] for name in FIELDS)
    # Reach refuses these too, but they would upset the line numbers of its other bad rows.
    if re.search("[\x00-\x1f]", "".join(row)):
        raise ValueError("an ID has a control character")
    if any(len(cell.encode()) > 256 for cell in row):
        raise ValueError("an ID has over 256 bytes")
    return row


def read_options():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("folder", "brokers", "topic"):
        parser.add_argument(name)
    parser.add_argument("--group", default="reach", help="the consumer group's name, before the cluster's")
    start = parser.add_mutually_exclusive_group()
    start.add_argument("--go-on-from", metavar="CLUSTER", help="a new group copies that cluster's offsets")
    start.add_argument("--from-start", action="store_true", help="a new group reads the whole topic")
    parser.add_argument("--accept", choices=["expired", "partitions"], help="move the group past that, and exit")
    parser.add_argument("--ignore-field", metavar="NAME", action="append", default=[], help="it changes no pair")
    parser.add_argument("--key-case", choices=["lower", "upper", "any"], default="lower", help="of digests in keys")
    parser.add_argument("--unordered", action="store_true", help="take one pair's changes from several partitions")
    parser.add_argument("--allow-segment", metavar="ID", action="append", default=[], help="it is meant, as NA may be")
    parser.add_argument("--verbatim-ids", action="store_true", help="save every ID as it is written")
    return parser.parse_args()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    options = read_options()
    reach = Reach.in_folder(options.folder)
    cluster = reach.fence()["cluster"]
    while True:
        group = Group(options, cluster)
        try:
            Copier(reach, group, options).run()
        except kafka.KafkaException as error:
            log(f"starting again from the committed offsets: {error}")
        finally:
            group.consumer.close()
        time.sleep(1)
