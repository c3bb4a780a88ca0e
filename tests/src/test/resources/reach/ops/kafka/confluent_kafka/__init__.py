"""Stands in for Kafka's library. The broker is a folder with one topic:

partition-N    a line for each offset: a key, a value and any time in ms, with tabs between; empty if it is gone,
               and after a ! if it was aborted
host           the name that the broker advertises
oldest         the first offset that has not expired, in every partition
id             the topic's ID
policy         the topic's cleanup.policy
offsets/GROUP  a line for each partition: its offset, and after a space any metadata
elsewhere      the partitions that a paused member has
polled         the offset at which a member's polls end
standby        while it exists, a member that joins waits for its partitions
incremental    while it exists, a member that joins is given its partitions one by one
busy           while it exists, a member stays inside the library, and makes the file `inside`
members/GROUP  the process that joined last. It has every other partition, and only it can commit.
"""

import collections
import os
import pathlib
import time
import types

TIMESTAMP_NOT_AVAILABLE = 0
TopicCollection = list
TopicPartition = collections.namedtuple("TopicPartition", "topic partition offset metadata error", defaults=[None] * 3)


class KafkaException(Exception):
    pass


class KafkaError(str):
    _PARTITION_EOF = "the partition has no more messages"

    def code(self):
        return self


class Message:
    def __init__(self, partition, offset, line, error=None):
        key, _, value = line.partition(b"\t")
        value, _, millis = value.partition(b"\t")
        self.timestamp = lambda: (1, int(millis)) if millis else (TIMESTAMP_NOT_AVAILABLE, -1)
        self.key, self.value, self.error = lambda: key, lambda: value, lambda: error
        self.partition, self.offset = lambda: partition, lambda: offset


def read(file, default=""):
    return file.read_text() if file.exists() else default


def broker_of(settings):
    """Its folder. One with a file `password` lets in only those who give that."""
    folder = pathlib.Path(settings["bootstrap.servers"])
    if (folder / "password").exists() and settings.get("sasl.password") != (folder / "password").read_text():
        raise KafkaException("SASL authentication failed")
    return folder


class Consumer:
    def __init__(self, settings):
        self.folder = broker_of(settings)
        self.resets = settings["auto.offset.reset"] != "error"
        self.offsets = self.folder / "offsets" / settings["group.id"]
        self.member = self.folder / "members" / settings["group.id"]
        self.tells_ends = settings.get("enable.partition.eof")
        self.sees_aborted = settings.get("isolation.level") == "read_uncommitted"
        self.positions = {}
        self.joined = False

    def lines(self, partition):
        lines = (self.folder / f"partition-{partition}").read_bytes().split(b"\n")[:-1]
        return [b"" if line.startswith(b"!") and not self.sees_aborted else line.removeprefix(b"!") for line in lines]

    def numbers(self):
        return range(len(list(self.folder.glob("partition-*"))))

    def list_topics(self, topic, timeout):
        topics = {topic: types.SimpleNamespace(partitions=self.numbers(), error=None)}
        broker = types.SimpleNamespace(host=read(self.folder / "host", "east"), port=9092)
        return types.SimpleNamespace(topics=topics, brokers={1: broker})

    def assign(self, partitions):
        self.positions = {each.partition: each.offset for each in partitions}

    def subscribe(self, topics, on_assign, on_revoke, on_lost):
        self.member.write_text(str(os.getpid()))
        self.joined = True
        while (self.folder / "standby").exists():
            time.sleep(0.05)
        own = [number for number in self.numbers() if str(number) not in read(self.folder / "elsewhere").split()]
        partitions = self.committed([TopicPartition(topics[0], number) for number in own])
        self.assign(partitions)
        for some in [[each] for each in partitions] if (self.folder / "incremental").exists() else [partitions]:
            on_assign(self, some)

    def consume(self, num_messages, timeout):
        time.sleep(timeout / 10)
        try:
            while (self.folder / "busy").exists() and self.joined:
                (self.folder / "inside").touch()
                time.sleep(0.05)
        except SystemExit as exit:
            raise SystemError("returned a result with an exception set") from exit
        messages = []
        for number, position in self.positions.items():
            lines, oldest = self.lines(number), int(read(self.folder / "oldest", "0"))
            if self.joined:
                lines = lines[: int(read(self.folder / "polled", str(len(lines))))]
            if position < oldest and not self.resets:
                return [Message(number, position, b"", KafkaError("the offset is out of range"))]
            messages += [Message(number, at, lines[at]) for at in range(max(position, oldest), len(lines)) if lines[at]]
            if self.tells_ends and position < len(lines):
                messages.append(Message(number, len(lines), b"", KafkaError(KafkaError._PARTITION_EOF)))
            self.positions[number] = len(lines)
        return messages

    def saved(self):
        return dict(enumerate(read(self.offsets).splitlines()))

    def committed(self, partitions, timeout=None):
        saved = [self.saved().get(each.partition, "-1001").partition(" ") for each in partitions]
        return [each._replace(offset=int(line[0]), metadata=line[2] or None) for each, line in zip(partitions, saved)]

    def commit(self, offsets, asynchronous):
        if read(self.member) != (str(os.getpid()) if self.joined else ""):
            raise KafkaException("this consumer is no member of the group")
        saved = self.saved() | {each.partition: f"{each.offset} {each.metadata or ''}" for each in offsets}
        draft = self.folder / f"commit-{os.getpid()}"
        draft.write_text("\n".join(saved[number] for number in sorted(saved)))
        draft.replace(self.offsets)
        return offsets

    def close(self):
        """One that has lost its partitions does not come back for them."""
        if self.joined:
            if read(self.member) != str(os.getpid()):
                raise SystemExit
            self.member.unlink()
