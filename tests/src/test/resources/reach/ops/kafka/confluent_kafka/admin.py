import pathlib
from types import SimpleNamespace

from . import broker_of, read

OffsetSpec = SimpleNamespace(earliest=lambda: "earliest", latest=lambda: "latest")


def ConfigResource(kind, name):
    return kind, name


def done(**fields):
    return SimpleNamespace(result=lambda: SimpleNamespace(**fields))


class AdminClient:
    def __init__(self, settings):
        self.folder = broker_of(settings)

    def describe_configs(self, resources):
        settings = {"cleanup.policy": SimpleNamespace(value=read(self.folder / "policy", "delete"))}
        return {each: SimpleNamespace(result=lambda: settings) for each in resources}

    def describe_topics(self, names):
        return {name: done(topic_id=read(self.folder / "id", "first")) for name in names}

    def list_offsets(self, wanted):
        def offset(number, end):
            if end == "earliest":
                return int(read(self.folder / "oldest", "0"))
            return (self.folder / f"partition-{number}").read_bytes().count(b"\n")

        return {each: done(offset=offset(each.partition, end)) for each, end in wanted.items()}

    def list_consumer_groups(self):
        groups = (self.folder / "offsets").iterdir()
        return done(valid=[SimpleNamespace(group_id=each.name) for each in groups], errors=[])

    def describe_consumer_groups(self, names):
        return {name: done(members=read(self.folder / "members" / name).split()) for name in names}
