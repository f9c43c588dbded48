"""The rows of rig/record/README.md, with the columns that the audit needs."""

from typing import NamedTuple


class Grant(NamedTuple):
    host: str
    at_us: int
    coordinator: int
    region: int
    epoch: int
    controller: int
    boot: int


class Signed(NamedTuple):
    host: str
    at_us: int
    region: int
    epoch: int
    seq: int


class Published(NamedTuple):
    at_us: int
    afterwards: bool
    aggregator: int
    region: int
    feeder: int | None
    window: int
    readings: int
    watt_eighths: int
    frequency_sum_mhz: int
    devices: int
    enrolled: int
    coverage: float
    partial: bool
    stale: bool
    power_w: float
    frequency_hz: float | None
    median_hz: float | None
    final: bool


class Stored(NamedTuple):
    feeder: int
    window: int
    readings: int
    watt_eighths: int
    frequency_sum_mhz: int
    checksum: int
    devices: int
    uncovered: int
    single: int
    unrestored: int
    unreadable: int
    one_site: int
    unsynced: int
    repeats: int
    conflicts: int
    synced_us: int | None


class Copy(NamedTuple):
    feeder: int
    window: int
    seat: int
    slot: int
    interval_ms: int
    power_w: int
    frequency_mhz: int
    state: int
    gateway: int
    synced_us: int | None


class Disk(NamedTuple):
    gateway: int
    witnessed: bool
    bytes: int
    rows: int


class Window(NamedTuple):
    feeder: int
    window: int
    start_us: int
    sampled: int
    sampled_watt_eighths: int
    sampled_frequency_sum_mhz: int
    sampled_checksum: int
    acked: int
    acked_watt_eighths: int
    acked_frequency_sum_mhz: int
    acked_checksum: int
    last_acked_us: int | None
    refused: int
    refused_valid: int
    forgotten: int
    held: int
    unreachable: int
    load_w: int
    batteries: int
    batteries_full_up: int
    batteries_full_down: int


class Reading(NamedTuple):
    feeder: int
    window: int
    seat: int
    slot: int
    interval_ms: int
    power_w: int
    frequency_mhz: int
    state: int
    sampled_us: int
    outcome: str
    settled_us: int | None


class Event(NamedTuple):
    at_us: int
    feeder: int
    seat: int
    event: str
    epoch: int | None
    seq: int | None
    activation: int | None = None
    order: int | None = None


class Command(NamedTuple):
    region: int
    epoch: int
    seq: int
    first_feeder: int
    last_feeder: int
    activation: int
    boost: int
    hold_ms: int
    received_us: int
    first_applied_us: int
    last_applied_us: int
    last_followed_us: int
    applied: int
    out_of_order: int


class Reversion(NamedTuple):
    at_us: int
    feeder: int
    owed: bool
    devices: int


class Step(NamedTuple):
    step: int
    region: int
    at_us: int
    before_hz: float
    after_hz: float
    first_sample_us: int | None
    first_arrival_us: int | None = None


class Response(NamedTuple):
    step: int
    feeder: int | None
    answer: str
    after_us: int
    devices: int


class Trip(NamedTuple):
    step: int
    trip_us: int
    devices: int


class Offered(NamedTuple):
    from_us: int
    frames: int


class Shift(NamedTuple):
    at_us: int
    region: int
    activation: int | None
    change: int


class Heard(NamedTuple):
    region: int
    from_us: int
    until_us: int


class Frequency(NamedTuple):
    at_us: int
    region: int
    hz: float


class Delay(NamedTuple):
    wait: str
    up_to_us: int
    waits: int


class Glide(NamedTuple):
    region: int
    from_us: int
    until_us: int


class Act(NamedTuple):
    at_us: int
    feeder: int
    seat: int
    response: int
    honest: bool
    settling_ms: int


class WrongWay(NamedTuple):
    settling_ms: int
    lasted_us: int
    from_us: int
    feeder: int
    seat: int


class Claim(NamedTuple):
    asked_us: int
    at_us: int
    aggregator: int
    one_copy: str
    no_copy: str
    lost: str
    pids: str


class Page(NamedTuple):
    asked_us: int
    at_us: int
    aggregator: int
    feeder: int
    seat: int
    from_window: int
    until_window: int
    readings: int
    stale: bool


class Sealed(NamedTuple):
    gateway: int
    file: str
    bytes: int
    named_us: int | None
    kept: bool
    readings: int | None
    checksum: int | None


class PastFile(NamedTuple):
    file: str
    from_window: int
    gateways: str
    feeders: str
    readings: int
    checksum: int


class PastMinute(NamedTuple):
    region: int
    window: int
    aggregator: int | None
    readings: int
    watt_eighths: int
    frequency_sum_mhz: int
    stale: bool | None

    @property
    def sums(self) -> tuple[int, int, int]:
        return self.readings, self.watt_eighths, self.frequency_sum_mhz
