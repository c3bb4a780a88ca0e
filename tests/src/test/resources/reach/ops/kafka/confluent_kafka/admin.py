import pathlib
from types import SimpleNamespace

from . import read


def ConfigResource(kind, name):
    return kind, name


def done(**fields):
    return SimpleNamespace(result=lambda: SimpleNamespace(**fields))


class AdminClient:
    def __init__(self, settings):
        self.folder = pathlib.Path(settings["bootstrap.servers"])

    def describe_configs(self, resources):
        settings = {"cleanup.policy": SimpleNamespace(value=read(self.folder / "policy", "delete"))}
        return {each: SimpleNamespace(result=lambda: settings) for each in resources}

    def list_consumer_groups(self):
        groups = (self.folder / "offsets").iterdir()
        return done(valid=[SimpleNamespace(group_id=each.name) for each in groups], errors=[])

    def describe_consumer_groups(self, names):
        return {name: done(members=read(self.folder / "members" / name).split()) for name in names}
