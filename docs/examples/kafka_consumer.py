"""Copies a Kafka topic of changes into Reach: kafka_consumer.py [CLUSTER_FOLDER] BROKERS TOPIC [OPTION...]

A message is JSON, such as {"segment": "acme/auto/7", "household": "h-1", "op": "add"}. Its key must
be the household, so that each pair's changes stay in order in one partition.
"""

# It skips a message whose household is empty or a mark such as NULL, if its key names no other. A dead
# letter is a JSON line with the cause, and the key and value in Base64, written before the commit.
#
# Besides the cases in docs/examples.md, it stops if:
#
# - a message has another field. Pass --ignore-field if that neither removes nor ends a pair.
# - the topic was made again or is a mirror, or a broker lost messages. --accept reset goes back to the
#   oldest messages. In a mirror, you can set the offsets instead.
# - the topic has gained partitions, which moves keys. Pass --accept partitions once. Order is kept if it
#   had caught up before they were added.
# - a pair's add and removal wait in two partitions. Pass --unordered until it has caught up, and then
#   load the segments again.
# - the topic has several partitions, and a key is a digest or UUID that is not in lower case. Reach takes
#   a digest's two cases for one household, and Kafka gives them no order. Name the keys' case with
#   --key-case, or pass `any` if each household has one key.
# - Reach refuses a whole batch, or is away for two minutes.
#
# Its group is GROUP.CLUSTER. Every consumer reads all partitions, keeps the group's backlog in a temporary
# file, and leaves signs in the cluster. A gap in the offsets is only logged, since past compaction looks
# like an aborted transaction.

import argparse
import base64
import collections
import contextlib
import datetime
import hashlib
import itertools
import json
import os
import pathlib
import re
import signal
import sqlite3
import sys
import time
import uuid
import zlib

import confluent_kafka as kafka
from confluent_kafka.admin import AdminClient, ConfigResource, OffsetSpec

from reach_client import Reach, Refused, TokenFile

FIELDS = ("segment", "household", "op")
DIGEST = re.compile("[0-9A-Fa-f-]{32,}")
BASE64 = re.compile("(?:[A-Za-z0-9+/_-]{22}|[A-Za-z0-9+/_-]{86})(?:==)?|(?:[A-Za-z0-9+/_-]{27}|[A-Za-z0-9+/_-]{43})=?")
POLL_MESSAGES = 50_000
OLDEST_SECONDS = 366 * 86_400  # Twice the longest rule of expiry. All older messages share one day.
SIGN_SECONDS = 600  # How often it leaves signs of its messages in the cluster.
SIGN_RETRY_SECONDS = 30
FEED_PARTITIONS = 64  # A feed keeps its newest 256 signs, so it has room for four of each.
FROM_START = "--from-start, and then repeat any deletions and replacements that its old messages undo."
# No change is lost or reordered only if these stay as the program sets them.
OWN_SETTINGS = re.compile(r"bootstrap\.servers|metadata\.broker\.list|group\.id|isolation\.level|allow\.auto\.create\.topics|"
                          r"(topic\.)?(auto\.offset\.reset|enable\.auto\..*|auto\.commit\.enable|enable\.partition\.eof)")
NO_HOUSEHOLD = re.compile("the household (is empty|.* looks like a marker for a missing value.*)")

Change = collections.namedtuple("Change", "segment household op day")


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


def digest_of(message):
    return str(zlib.crc32(repr((message.timestamp(), message.key(), message.value())).encode()))


def sign_of(thing):
    return hashlib.sha256(repr(thing).encode()).hexdigest()[:20]


def newest_of(places):
    """Each partition's last sign."""
    return {int(sign.partition("-")[0]): sign for sign in places}


def read_to(consumer, ends):
    """Yields messages until each of these partitions has been read to its offset."""
    ends = dict(ends)
    while ends:
        for message in consumer.consume(num_messages=POLL_MESSAGES, timeout=0.1):
            if message.error() and not is_end(message):
                raise kafka.KafkaException(message.error())
            if offset_after(message) >= ends.get(message.partition(), 0):
                ends.pop(message.partition(), None)
            yield message


class Group:
    """A cluster's place in the topic. It has an offset for every partition that the topic had when it began.

    An offset's metadata has the topic's ID, and then the offset and digest of the last message that was read.
    Kafka drops the offsets with their topic, or after a week without members, and a mirror lacks them. So the cluster
    keeps signs of the Kafkas that were read, and of some of their messages. A broker's old disk takes the offsets back
    with the topic, so it also keeps the offset and digest of each partition's last message.
    """

    def __init__(self, reach, options, cluster):
        self.reach, self.options, self.cluster, self.topic = reach, options, cluster, options.topic
        self.admin = AdminClient(options.kafka)
        self.name = f"{options.group}.{cluster}"
        self.consumer = self.connect(self.name)
        self.topic_id = None
        self.kafkas_feed, self.messages_feed = sign_of(["kafkas", self.name]), sign_of(["messages", self.name])
        self.clusters_feed = sign_of(["clusters", options.group])  # It outlasts a change of the cluster's name.
        self.unsigned = None  # The messages to leave signs of, or None if no sign is to be left.
        self.signs_due = 0
        self.lacks_places = False

    def connect(self, name, more=None):
        settings = {"auto.offset.reset": "error", "enable.auto.commit": False, "enable.partition.eof": True}
        return kafka.Consumer({**self.options.kafka, "group.id": name, **settings, **(more or {})})

    def reader(self, offsets, isolation="read_uncommitted"):
        """A consumer that is no member. By default, an open transaction hides nothing from it."""
        reader = self.connect(self.name, {"isolation.level": isolation})
        reader.assign([kafka.TopicPartition(self.topic, number, offset) for number, offset in offsets.items()])
        return reader

    def read_topic_id(self):
        return str(self.admin.describe_topics(kafka.TopicCollection([self.topic]))[self.topic].result().topic_id)

    def signs_of_kafka(self):
        """A Kafka that has moved keeps the topic's ID, and one that is rebuilt its addresses. Another has neither."""
        brokers = self.consumer.list_topics(self.topic, timeout=60).brokers.values()
        given = self.options.brokers.replace(",", " ").split()
        advertised = sorted(f"{each.host}:{each.port}" for each in brokers)
        return [sign_of([name, self.topic]) for name in (self.topic_id, *given[:10], *advertised[:10])]

    def leave_signs(self):
        if self.unsigned is None or time.monotonic() < self.signs_due:
            return
        try:
            self.reach.leave_signs(self.kafkas_feed, self.signs_of_kafka())
            self.reach.leave_signs(self.clusters_feed, [sign_of(self.cluster)])
            if self.unsigned:
                self.reach.leave_signs(self.messages_feed, [sign_of(each.value()) for each in self.unsigned])
                self.signs_due = time.monotonic() + SIGN_SECONDS
            self.unsigned = None
        except Refused as refusal:
            log(f"if Kafka drops the group's offsets, it may start again from the first message: {refusal}")
            self.signs_due = time.monotonic() + SIGN_RETRY_SECONDS

    def note_read(self, messages):
        if messages:
            self.unsigned = [messages[0], messages[-1]]
            self.leave_signs()

    def places_feeds(self, partitions):
        """Gives each feed that has the places of some of these partitions, and their numbers."""
        for block, numbers in itertools.groupby(sorted(partitions), lambda number: number // FEED_PARTITIONS):
            yield sign_of(["places", self.name, self.topic_id, *([block] if block else [])]), list(numbers)

    def leave_places(self, places):
        """Takes the rest of each partition's trace, or one word to say that it has none."""
        try:
            for feed, numbers in self.places_feeds(places):
                signs = self.reach.feed(feed)["signs"]
                # An idle partition's sign is left again, before those of busy ones push it out.
                recent = signs[-2 * FEED_PARTITIONS :]
                aging = {number: sign for number, sign in newest_of(signs).items() if sign not in recent}
                fresh = {number: "-".join([str(number), *places[number]]) for number in numbers}
                self.reach.leave_signs(feed, (aging | fresh).values())
        except Refused as refusal:
            if not self.lacks_places:
                log(f"a broker that returns on an old disk may go unnoticed: {refusal}")
            self.lacks_places = True

    def forget_places(self, partitions):
        self.leave_places({number: [uuid.uuid4().hex[:16]] for number in partitions})

    def saved_traces(self, partitions):
        traces = {}
        for feed, numbers in self.places_feeds(partitions):
            for number, sign in newest_of(self.reach.feed(feed)["signs"]).items():
                if number in numbers and sign.count("-") == 2:
                    traces[number] = " ".join([self.topic_id, *sign.split("-")[1:]])
        return traces

    def has_any(self, signs, lows):
        """Whether the topic has a message with one of these signs."""
        ends = {number: end for number, end in self.offsets_at(OffsetSpec.latest()).items() if lows.get(number, end) < end}
        with contextlib.closing(self.reader(lows)) as reader:
            return any(sign_of(each.value()) in signs for each in read_to(reader, ends))

    def offsets_at(self, end):
        answers = self.admin.list_offsets({each: end for each in self.partitions()})
        return {each.partition: answer.result().offset for each, answer in answers.items()}

    def partitions(self):
        [topic] = checked([self.consumer.list_topics(self.topic, timeout=60).topics[self.topic]])
        return [kafka.TopicPartition(self.topic, number) for number in sorted(topic.partitions)]

    def committed(self, name):
        with contextlib.closing(self.connect(name)) as consumer:
            return [each for each in checked(consumer.committed(self.partitions(), timeout=60)) if each.offset >= 0]

    def commit(self, offsets, traces=None):
        """`traces` has the metadata of the partitions in which a message has been read."""
        places = [
            kafka.TopicPartition(self.topic, number, offset, (traces or {}).get(number) or self.topic_id)
            for number, offset in offsets.items()
        ]
        checked(self.consumer.commit(offsets=places, asynchronous=False))

    def trace_of(self, message):
        return f"{self.topic_id} {message.offset()} {digest_of(message)}"

    def rewritten(self, traces):
        """The partitions that no longer have what was read in them, so that their offsets would skip other messages."""
        lows, highs = self.offsets_at(OffsetSpec.earliest()), self.offsets_at(OffsetSpec.latest())
        traces = {number: trace.split() for number, trace in traces.items() if trace}
        found = {number for number, trace in traces.items() if trace[0] != self.topic_id}
        lasts = {number: int(trace[1]) for number, trace in traces.items() if len(trace) > 1}
        found |= {number for number, last in lasts.items() if last >= highs[number]}
        lasts = {number: last for number, last in lasts.items() if lows[number] <= last < highs[number]}
        with contextlib.closing(self.reader(lasts)) as reader:
            for message in read_to(reader, {number: last + 1 for number, last in lasts.items()}):
                is_first = lasts.pop(message.partition(), None) is not None
                if is_first and self.trace_of(message).split() != traces[message.partition()]:
                    found.add(message.partition())
        return found

    def skipped(self, offsets, traces):
        """The partitions with a message between the last that was read and their offset, where there were only aborted ones."""
        lows, highs = self.offsets_at(OffsetSpec.earliest()), self.offsets_at(OffsetSpec.latest())
        starts = {number: int(trace.split()[1]) + 1 for number, trace in traces.items() if " " in (trace or "")}
        starts = {number: start for number, start in starts.items() if lows[number] <= start < offsets[number] <= highs[number]}
        with contextlib.closing(self.reader(starts, "read_committed")) as reader:
            messages = read_to(reader, {number: offsets[number] for number in starts})
            return {each.partition() for each in messages if not is_end(each) and each.offset() < offsets[each.partition()]}

    def require_no_compaction(self):
        [settings] = self.admin.describe_configs([ConfigResource("topic", self.topic)]).values()
        if "compact" in settings.result()["cleanup.policy"].value:
            stop("the topic is compacted, which drops all but the last change of each household. Use another topic.")

    def has_members(self, name):
        return bool(self.admin.describe_consumer_groups([name])[name].result().members)

    def require_no_members(self, name):
        if self.has_members(name):
            stop(f"the group {name} has members. Stop them. Kafka forgets one that was killed after 45 s.")

    def prepare(self):
        """Stops unless the topic has every message that is still to be read, in order. Returns how many partitions."""
        self.require_no_compaction()
        self.topic_id = self.read_topic_id()
        lows = self.offsets_at(OffsetSpec.earliest())
        if not self.committed(self.name):
            self.begin(lows)
        places = self.committed(self.name)
        offsets = {each.partition: each.offset for each in places}
        traces = {each.partition: each.metadata for each in places}
        lost = self.rewritten(traces) | self.rewritten(self.saved_traces(lows)) | self.skipped(offsets, traces)
        if rewritten := {number: lows[number] for number in lost}:
            cause = f"partition {min(rewritten)} has other messages than were read in it"
            self.accept("reset", rewritten, f"{cause}: the topic was made again, or a broker lost its last messages")
        if added := {number: 0 for number in lows if number not in offsets}:
            cause = f"the topic has grown from {len(offsets)} to {len(lows)} partitions"
            self.accept("partitions", added, f"{cause}, so an unread removal may overtake its add")
        # Last, since other members move the offsets meanwhile.
        highs = self.offsets_at(OffsetSpec.latest())
        if gone := {number: lows[number] for number in lows if not lows[number] <= offsets[number] <= highs[number]}:
            number = min(gone)
            cause = f"partition {number} has dropped messages: it holds offsets {lows[number]} to {highs[number]}"
            self.accept("expired", gone, f"{cause}, and the next to read is {offsets[number]}")
        if self.options.accept:
            stop(f"there is nothing for --accept {self.options.accept} to do. Start without it.")
        if any(offsets.values()):
            self.unsigned = []
        return len(lows)

    def begin(self, lows):
        kafkas = self.reach.feed(self.kafkas_feed)
        if self.committed(self.name):
            return  # Another consumer has begun meanwhile.
        if set(kafkas["signs"]).intersection(self.signs_of_kafka()):
            cause = "Kafka has dropped the group's offsets: the topic was made again, or nobody read it for a week"
            self.accept("reset", lows, cause)
        if kafkas["withheld"] and not self.options.go_on_from and self.cluster not in self.earlier_groups():
            cause = f"the group {self.name} has no offsets, though it has read with a token of other prefixes"
            self.accept("reset", lows, f"{cause}. If that was another topic, give this one a --group of its own")
        signs = set(self.reach.feed(self.messages_feed)["signs"])
        if signs and not self.has_members(self.name) and self.has_any(signs, lows):
            cause = "this topic has messages that were read in another Kafka, as a mirror does, and no offsets for the group"
            self.accept("reset", lows, f"{cause} {self.name}. Set them, or else it must read them all again")
        # A member that reads this topic has committed before it joined.
        if self.has_members(self.name) and not self.committed(self.name):
            stop(f"the group {self.name} is reading another topic. Give each topic a --group of its own.")
        # Kafka refuses this if another consumer has begun meanwhile.
        if self.options.go_on_from:
            self.copy_offsets()
        else:
            self.commit(self.first_offsets(lows))

    def accept(self, kind, offsets, cause):
        """Ends the program either way, so that an option which is left on cannot hide the next loss."""
        if self.options.accept != kind:
            stop(f"{cause}. To go on, run this once with --accept {kind}. Load any segments that it affects again.")
        self.require_no_members(self.name)
        self.commit(offsets)
        self.forget_places(offsets)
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
                f" {FROM_START} Only if it has every change that another had, as after a move, pass --go-on-from"
                " with that name."
            )
        if not self.options.from_start and self.may_have_read_under_another_name():
            stop(f"this cluster was restored or has accepted a loss, so it may hold some of this topic. Pass {FROM_START}")
        return dict.fromkeys(partitions, 0)

    def may_have_read_under_another_name(self):
        names = self.reach.feed(self.clusters_feed)
        return names["restored"] or names["withheld"] or bool(set(names["signs"]) - {sign_of(self.cluster)})

    def copy_offsets(self):
        groups = self.earlier_groups()
        if self.options.go_on_from not in groups:
            stop(f"no group has offsets for {self.options.go_on_from}. There are some for: {', '.join(groups) or 'none'}.")
        name = groups[self.options.go_on_from]
        self.require_no_members(name)
        log(f"copying the offsets of the group {name}")
        places = self.committed(name)
        traces = {each.partition: each.metadata for each in places if name != self.options.group}
        self.commit({each.partition: each.offset for each in places}, traces)


class Backlog:
    """The changes that the group has yet to save, in every partition. They are kept in a temporary file.

    Two changes of a pair can be swapped only if the earlier still waits in another partition as the later is saved.
    """

    def __init__(self, group):
        self.group = group
        self.positions = self.committed()
        self.reader = group.reader(self.positions)
        self.table = sqlite3.connect("")
        self.table.execute("CREATE TABLE waiting (change, part, place, PRIMARY KEY (change, part)) WITHOUT ROWID")
        self.rows_until_pruning = POLL_MESSAGES

    def close(self):
        self.reader.close()
        self.table.close()

    def committed(self):
        places = checked(self.group.consumer.committed(self.group.partitions(), timeout=60))
        return {each.partition: each.offset for each in places}

    def key_of(self, change):
        """With --verbatim-ids, the cases of a digest are different households, which need no order."""
        keeps_case = self.group.options.verbatim_ids and DIGEST.fullmatch(change.household)
        return hash((change[:2] if keeps_case else pair_key(change), change.op))

    def catch_up(self):
        ends = self.group.offsets_at(OffsetSpec.latest())
        messages = read_to(self.reader, {number: ends[number] for number, at in self.positions.items() if at < ends[number]})
        with self.table:
            added = self.table.executemany("REPLACE INTO waiting VALUES (?, ?, ?)", self.rows_of(messages, self.positions))
        self.rows_until_pruning -= added.rowcount

    def rows_of(self, messages, positions):
        for message in messages:
            positions[message.partition()] = offset_after(message)
            with contextlib.suppress(ValueError):
                yield self.key_of(change_of(fields_of(message))), message.partition(), message.offset()

    def prune(self, committed):
        with self.table:
            self.table.executemany("DELETE FROM waiting WHERE part = ? AND place < ?", committed.items())
        self.rows_until_pruning = POLL_MESSAGES + self.table.execute("SELECT count(*) FROM waiting").fetchone()[0]

    def require_order(self, changes):
        """Takes each change with its message."""
        self.catch_up()
        committed = self.committed()
        if self.rows_until_pruning < 0:
            self.prune(committed)
        rivals, ends = {}, {}
        for change, message in changes:
            opposite = self.key_of(change._replace(op="remove" if change.op == "add" else "add"))
            for partition, offset in self.table.execute("SELECT part, place FROM waiting WHERE change = ?", [opposite]):
                if partition != message.partition() and offset >= committed[partition]:
                    rivals[opposite, partition] = change, message
                    ends[partition] = max(offset + 1, ends.get(partition, 0))
        if rivals:
            self.require_aborted(rivals, {number: committed[number] for number in ends}, ends)

    def require_aborted(self, rivals, starts, ends):
        """Reads those offsets again as the group will, and so waits for any transaction that is open there."""
        with contextlib.closing(self.group.reader(starts, "read_committed")) as reader:
            for key, partition, _ in self.rows_of(read_to(reader, ends), positions={}):
                if (key, partition) in rivals:
                    change, message = rivals[key, partition]
                    stop(
                        f"the pair {change[:2]} is at {place_of(message)} and in partition {partition}, so its changes"
                        " have no order. Partitions were added, or its producers differ in their keys or partitioners."
                        " Pass --unordered until the consumer has caught up, and then load the segments again."
                    )


class Copier:
    """One member of the group."""

    def __init__(self, reach, group, options):
        self.reach, self.group, self.options = reach, group, options
        self.partition_count = group.prepare()
        self.next_offsets = {}  # Of this member's partitions.
        self.traces = {}  # The metadata of their committed offsets.
        self.dead_letters = []  # The lines for this poll's messages that cannot be saved.
        self.unchecked = []  # Those that another consumer may have read further than their offsets show.
        self.saved_through = {}  # The last offsets that the cluster has saved, which may be past the committed ones.
        # A mark that was read before any other consumer could take its partitions.
        self.mark = self.read_mark()
        self.backlog = Backlog(group) if self.partition_count > 1 and not options.unordered else None

    def close(self):
        if self.backlog:
            self.backlog.close()

    def run(self):
        if self.backlog:
            self.backlog.catch_up()  # This may take longer than Kafka lets a member stay away.
        self.group.consumer.subscribe([self.group.topic], on_assign=self.take_over, on_revoke=self.give_up, on_lost=self.give_up)
        while True:
            self.group.leave_signs()
            messages = self.group.consumer.consume(num_messages=POLL_MESSAGES, timeout=1)
            # These checks come after the poll, since a producer may learn of a change first.
            if self.group.read_topic_id() != self.group.topic_id:
                raise kafka.KafkaException("the topic has been made again")
            if messages:
                self.group.require_no_compaction()
                if len(self.group.partitions()) != self.partition_count:
                    raise kafka.KafkaException("the topic's partitions have changed")
                self.save(messages)
                # Only now, so that a crash repeats messages and never loses one.
                lasts = {each.partition(): each for each in messages if not is_end(each)}
                self.traces |= {number: self.group.trace_of(last) for number, last in lasts.items()}
                further = [number for number, last in lasts.items() if last.offset() > self.saved_through[number]]
                self.group.leave_places({number: self.traces[number].split()[1:] for number in further})
                self.commit({each.partition(): offset_after(each) for each in messages})

    def take_over(self, consumer, partitions):
        """With an incremental protocol, it gets only those that are new to it."""
        places = checked(consumer.committed(partitions, timeout=60)) if partitions else []
        self.next_offsets |= {each.partition: each.offset for each in places}
        self.traces |= {each.partition: each.metadata for each in places}
        self.unchecked += [each.partition for each in places]

    def give_up(self, consumer, partitions):
        gone = {each.partition for each in partitions}
        self.next_offsets = {number: offset for number, offset in self.next_offsets.items() if number not in gone}
        self.traces = {number: trace for number, trace in self.traces.items() if number not in gone}
        self.unchecked = [number for number in self.unchecked if number not in gone]

    def check_new_partitions(self):
        saved = self.group.saved_traces(self.unchecked)
        if self.group.rewritten(saved) | self.group.skipped(self.next_offsets, {number: self.traces[number] for number in self.unchecked}):
            raise kafka.KafkaException("a partition has lost messages that were saved")
        # Offsets that an operator has set have no metadata, and are obeyed. Others are old, and a replay could undo a deletion.
        obeyed = [number for number in saved if not self.traces[number]]
        self.group.forget_places(obeyed)  # Now, since any commit writes metadata.
        for number in self.unchecked:
            self.saved_through[number] = int(saved[number].split()[1]) if number in saved and number not in obeyed else -1
        self.unchecked = []

    def save(self, messages):
        if self.unchecked:
            self.check_new_partitions()
        # After every poll, since a broker may have lost its last messages, and given their offsets to others.
        if self.group.rewritten({each.partition(): self.traces.get(each.partition()) for each in messages}):
            raise kafka.KafkaException("a partition has other messages than were read in it")
        self.dead_letters = []
        changes = list(self.changes_of(messages))
        if self.backlog:
            self.backlog.require_order(changes)
        refused = {}
        for day, rows in batches_of(change for change, _ in changes):
            refused.update(self.save_batch(day, rows, messages))
        # Whatever its op, since a refused row may have stood for other messages of its pair.
        for change, message in changes if refused else ():
            if cause := refused.get(change[:2]):
                self.pass_over(message, cause)
        if self.dead_letters:
            append_durably(self.options.dead_letters, "".join(self.dead_letters))
            log(f"put {len(self.dead_letters)} messages in {self.options.dead_letters}")
        self.group.note_read([message for _, message in changes])

    def save_batch(self, day, rows, messages):
        """Leaves out a row only for a fault of its own, and yields its pair with that fault."""
        while rows:
            try:
                marks = self.marks(messages)
                options = self.options
                receipt = self.reach.save(rows, marks, options.verbatim_ids, options.allow_segment, day, options.many_segments)
                if receipt["expired"]:
                    log(f"dropped {receipt['expired']} adds that have expired: their messages' times are {day} or earlier")
                return
            except Refused as refusal:
                # Rows outside the token's prefixes get 403. The token may be the wrong one.
                if refusal.status != 400 or not refusal.bad_rows:
                    stop(f"Reach refused a batch: {refusal}".replace("many_segments=true to the request", "--many-segments here"))
                for bad in reversed(refusal.bad_rows):
                    yield rows.pop(bad["line"] - 2)[:2], bad["detail"]  # Line 1 is the header.

    def pass_over(self, message, cause):
        """Only a message that names no household may be dropped, since no repair could make it a change."""
        if self.options.dead_letters:
            letter = {"partition": message.partition(), "offset": message.offset(), "cause": cause}
            for name, data in ("key", message.key()), ("value", message.value()):
                letter[name] = None if data is None else base64.b64encode(data).decode()
            self.dead_letters.append(json.dumps(letter) + "\n")
        elif NO_HOUSEHOLD.fullmatch(cause) and not self.may_name_household(message):
            log(f"skipped {place_of(message)}: {cause}")
        else:
            stop(
                f"the message at {place_of(message)} cannot be saved: {cause}. It is {repr(message.value())[:200]}."
                " To set such messages aside and go on, pass --dead-letters FILE."
            )

    def may_name_household(self, message):
        """Whether its key or another field may have what its household lacks, as a database's deletions have only a key."""
        fields = fields_of(message)
        has_own_key = message.key() and message.key() != str(fields["household"]).encode()
        return has_own_key or not fields.keys() <= {*FIELDS, *self.options.ignore_field}

    def changes_of(self, messages):
        for message in messages:
            if message.error() and not is_end(message):
                raise kafka.KafkaException(message.error())
            place = place_of(message)
            self.note_gap(message, place)
            if is_end(message) or message.offset() <= self.saved_through[message.partition()]:
                continue
            try:
                fields = fields_of(message)
                change = change_of(fields, day_of(message))
            except ValueError as error:
                self.pass_over(message, str(error))
                continue
            if unknown := sorted(fields.keys() - {*FIELDS, *self.options.ignore_field}):
                stop(f"{place} has the field {unknown[0]!r}. If it neither removes nor ends a pair, pass --ignore-field.")
            if self.partition_count > 1:
                self.require_one_key(message, place)
            yield change, message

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

    def marks(self, messages):
        """A consumer that has lost its partitions must not renew its fence. Its commit fails."""
        yield self.mark
        starts = {each.partition(): each.offset() for each in reversed(messages)}
        while True:
            self.commit(starts)
            yield self.mark

    def commit(self, offsets):
        mark = self.read_mark()
        self.group.commit(offsets, self.traces)
        self.mark = mark

    def read_mark(self):
        fence = self.reach.fence()
        if fence["cluster"] != self.group.cluster:
            stop(f"the cluster was {self.group.cluster} and is now {fence['cluster']}, which may lack some changes.")
        return fence["mark"]


def place_of(message):
    return f"offset {message.offset()} of partition {message.partition()}"


def day_of(message):
    """Its date in UTC. With no time, or one in the future, it is None, which stands for Reach's today."""
    (kind, millis), now = message.timestamp(), time.time()
    if kind == kafka.TIMESTAMP_NOT_AVAILABLE or not 0 < millis <= now * 1000:
        return None
    return datetime.datetime.fromtimestamp(max(millis / 1000, now - OLDEST_SECONDS), datetime.timezone.utc).date()


def pair_key(change):
    """The same for all spellings that Reach may take for one pair."""
    household = change.household
    if DIGEST.fullmatch(household):
        household = household.lower()
    elif BASE64.fullmatch(household):
        household = base64.urlsafe_b64decode(household.rstrip("=") + "==").hex()
    return change.segment, household


def batches_of(changes):
    """Gives (day, rows), since a batch has one day. They leave each pair as its changes would, one by one."""
    by_pair = collections.defaultdict(list)
    for change in changes:
        by_pair[pair_key(change)].append(change)
    waves = collections.defaultdict(lambda: collections.defaultdict(list))
    for steps in map(lasting, by_pair.values()):
        # A removal has no day, so it can go with any add.
        wave, day = 0, next((step.day for step in steps if step.op == "add"), steps[0].day)
        for step in steps:
            if step.op == "add" and step.day != day:
                wave, day = wave + 1, step.day
            waves[wave][day].append(step[:3])
    return itertools.chain.from_iterable(wave.items() for wave in waves.values())


def lasting(changes):
    """Those of one pair's changes that leave a trace, whether or not Reach takes its spellings for one household."""
    kept, adds, removed = [], {}, set()
    for change in reversed(changes):
        if change.household in removed:
            continue
        if change.op == "add":
            rivals = adds.get(change.household, change), change
            adds[change.household] = max(rivals, key=lambda add: add.day or datetime.date.max)
        else:
            kept += [*adds.values(), change]
            adds.clear()
            removed.add(change.household)
    return [*kept, *adds.values()][::-1]


def append_durably(path, text):
    with open(path, "ab+", opener=lambda name, flags: os.open(name, flags | os.O_SYNC, 0o600)) as file:
        # A full disk may have cut the last line short. Its message was not committed, so it comes again.
        file.seek(max(file.tell() - 1, 0))
        file.write((b"" if file.read() in (b"", b"\n") else b"\n") + text.encode())
    folder = os.open(pathlib.Path(path).resolve().parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def fields_of(message):
    with contextlib.suppress(ValueError, TypeError, RecursionError):
        if isinstance(fields := json.loads(message.value()), dict):
            return fields
    raise ValueError("it is not a JSON object")


def change_of(fields, day=None):
    # Kafka spreads empty keys over the partitions, so these would pass for a pair with no order.
    if fields.get("household") == "":
        raise ValueError("the household is empty")
    for name in FIELDS:
        if type(fields.get(name)) not in (str, int) or fields[name] == "":
            raise ValueError(f"its field {name} is missing, empty, or neither text nor an integer")
    row = [str(fields[name]) for name in FIELDS]
    # Reach refuses these too, but they would upset the line numbers of its other bad rows.
    if re.search("[\x00-\x1f]", "".join(row)):
        raise ValueError("an ID has a control character")
    if any(len(cell.encode()) > 256 for cell in row):
        raise ValueError("an ID has over 256 bytes")
    if row[-1] not in ("add", "remove"):
        raise ValueError("the op must be add or remove")
    return Change(*row, day)


def settings_in(path):
    """The lines of NAME=VALUE in a file. A refusal quotes no value, since one may be a password."""
    settings = {}
    for number, line in enumerate(pathlib.Path(path).read_text("utf-8-sig").splitlines(), 1):
        name, equals, value = (part.strip() for part in line.partition("="))
        if not line.strip() or name.startswith("#"):
            continue
        if not equals or not re.fullmatch("[a-z0-9._]+", name):
            raise ValueError(f"{path}, line {number}: write NAME=VALUE")
        if OWN_SETTINGS.fullmatch(name):
            raise ValueError(f"{path}, line {number}: this program sets {name} itself")
        settings[name] = value
    return settings


def cluster_of(options):
    """--url and --token-file each replace what the cluster's folder has."""
    folder = pathlib.Path(options.folder or "")
    urls = [url.strip().rstrip("/") for each in options.url for url in each.split(",")]
    if not options.folder and not (urls and options.token_file):
        raise ValueError("give the cluster's folder, or both --url and --token-file")
    if not all(re.match("https?://.", url) for url in urls):
        raise ValueError("each --url must start with http:// or https://")
    token = TokenFile(options.token_file or folder / "token")
    return Reach(urls or json.loads((folder / "cluster.json").read_text())["urls"], token)


def read_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", nargs="?")
    for name in ("brokers", "topic"):
        parser.add_argument(name)
    parser.add_argument("--url", action="append", default=[], help="a gateway's address; repeat it, or use commas")
    parser.add_argument("--token-file", metavar="FILE", help="holds a producer's token")
    parser.add_argument("--kafka-config", metavar="FILE", help="librdkafka's settings, as for TLS and SASL, a NAME=VALUE a line")
    parser.add_argument("--group", default="reach", help="the consumer group's name, before the cluster's")
    start = parser.add_mutually_exclusive_group()
    start.add_argument("--go-on-from", metavar="CLUSTER", help="a new group copies that cluster's offsets")
    start.add_argument("--from-start", action="store_true", help="a new group reads the whole topic")
    parser.add_argument("--accept", choices=["expired", "partitions", "reset"], help="move the group past that, and exit")
    parser.add_argument("--dead-letters", metavar="FILE", help="append messages that cannot be saved, and go on")
    parser.add_argument("--ignore-field", metavar="NAME", action="append", default=[], help="it changes no pair")
    parser.add_argument("--key-case", choices=["lower", "upper", "any"], default="lower", help="of digests in keys")
    parser.add_argument("--unordered", action="store_true", help="take one pair's changes from several partitions")
    parser.add_argument("--allow-segment", metavar="ID", action="append", default=[], help="it is meant, as NA may be")
    parser.add_argument("--many-segments", action="store_true", help="they are meant, though the columns look swapped")
    parser.add_argument("--verbatim-ids", action="store_true", help="save every ID as it is written")
    options = parser.parse_intermixed_args()
    try:
        options.reach = cluster_of(options)
        options.kafka = {**(settings_in(options.kafka_config) if options.kafka_config else {}), "bootstrap.servers": options.brokers}
    except (OSError, ValueError) as error:
        parser.error(str(error))
    return options


def main(options):
    reach = options.reach
    cluster = reach.fence()["cluster"]
    while True:
        try:
            group = Group(reach, options, cluster)
        except kafka.KafkaException as error:
            stop(f"Kafka's library refuses its settings: {error}")
        try:
            with contextlib.closing(Copier(reach, group, options)) as copier:
                copier.run()
        except kafka.KafkaException as error:
            log(f"starting again from the committed offsets: {error}")
        except OSError as error:
            stop(f"{error}. Start it again once that is mended.")
        finally:
            with contextlib.suppress(kafka.KafkaException, RuntimeError):  # It may be given partitions as it leaves.
                group.consumer.close()
        time.sleep(1)


if __name__ == "__main__":
    for each in signal.SIGINT, signal.SIGTERM:
        signal.signal(each, lambda *_: sys.exit())
    try:
        main(read_options())
    except SystemError as error:
        # Kafka's library wraps the exit if the signal comes while it is calling back into Python.
        while isinstance(error, SystemError) and error.__cause__:
            error = error.__cause__
        raise error
