"""The types that describe a headline scenario and its rows in the manual."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

ALL_STORAGES = POOL, S3_DISK, LOCAL_DISK = "pool", "s3", "local"


@dataclass(frozen=True)
class Target:
    """A bound on the pool's value, or on its ratio to the `s3` disk's value in the same run."""

    bound: float
    is_minimum: bool = False
    is_relative: bool = False

    def is_missed(self, value: float, s3_value: float | None) -> bool:
        factor = s3_value if self.is_relative else 1
        if factor is None:
            return False
        return value < self.bound * factor if self.is_minimum else value > self.bound * factor


@dataclass(frozen=True)
class Figure:
    """One row of a table: the value `name` of the report `label`.

    In `label`, "{}" is the scenario's name for a storage. Without it, only the pool has a value.
    """

    title: str
    label: str
    name: str
    target: Target | None = None
    storages: Sequence[str] | None = None
    """Those that have a value, by default all of the scenario's."""


@dataclass(frozen=True)
class Scenario:
    name: str
    command: str
    """A script in bench/, and its arguments."""
    figures: Sequence[Figure]
    smoke_arguments: str | None
    """Override those of `command`. With None, the scenario has no small form."""
    required_flag: str = "--member"
    """A build whose `blobpool serve` lacks this flag is skipped."""
    storage_flag: str = ""
    """Empty if the script always runs all its storages."""
    storage_names: Mapping[str, str] = field(default_factory=dict)
    """The value of `storage_flag` for each of POOL, S3_DISK and LOCAL_DISK that the script has."""
    has_saved_buckets: bool = False
    environment: Mapping[str, str] = field(default_factory=dict)

    def get_label(self, figure: Figure, storage: str) -> str | None:
        if "{}" not in figure.label:
            return figure.label if storage in (figure.storages or [POOL]) else None
        if storage not in (figure.storages or self.storage_names):
            return None
        return figure.label.format(self.storage_names[storage])

    def list_figure_keys(self, storages: Sequence[str]) -> list[tuple[str, str]]:
        """Returns the label and the name of each value that a run on `storages` reports."""
        return [
            (label, figure.name)
            for figure in self.figures
            for storage in storages
            if (label := self.get_label(figure, storage))
        ]


@dataclass(frozen=True)
class Group:
    """The scenarios of one table."""

    name: str
    scenarios: Sequence[Scenario]
