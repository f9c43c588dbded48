"""What the seed decides, what the processes share, and the one clock on which everything is recorded."""

import bisect
import ctypes
import random
import time
from multiprocessing import RawArray, RawValue
from typing import NamedTuple

REGIONS, FEEDERS = 4, 20
MINE = (0, 1, 2)  # The regions of my own devices. The product's simulator drives the last, as background load.
MY_FEEDERS = [feeder for feeder in range(FEEDERS) if feeder % REGIONS in MINE]
MS, SECOND = 1000, 1_000_000
NEVER = 2**62
LEVELS_MHZ = (-160, -110, -60, 0, 60, 110, 160)
RUN, STORM, DRAIN, STOP = range(4)  # The whole fleet's modes.
# One unit's switch. OFFLINE samples without a link, MUTE has a link and takes no samples, DEAF only sends,
# and UNHEARD reaches its relays but no gateway.
OFF, ON, OFFLINE, MUTE, DEAF, UNHEARD = range(6)
CALM = 2  # With appliances, this region's frequency never steps, and its devices are slow.
# The simulator's region, and its first feeder. In a crowd that has my witnesses, which obey and take no samples.
CROWDED, CROWD, WITNESSES = 3, 24_000, 30


class Setup(NamedTuple):
    """How a plan's world differs from the usual one."""

    appliances: bool = False  # Devices draw what they are told, and the frequency steps only every 7 s.
    steady: bool = False  # Power and state change only now and then, so that readings can wait for a live batch.
    crowd: bool = False  # The simulator's region is so large that voters rest, and its frequency steps as mine do.
    archive: bool = False
    retention: str = ""  # The keys of that table in the cluster file.


def now() -> int:
    """Microseconds on the machine's monotonic clock, which all processes share."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


class Shared:
    """Memory that the plan shares with the devices and the readers."""

    def __init__(self, units: int) -> None:
        self.mode = RawValue(ctypes.c_int, RUN)
        self.leap_s = RawValue(ctypes.c_int64, 0)  # How much longer the blackouts have seemed than they took.
        self.switches = RawArray(ctypes.c_int8, units)
        self.batched = RawArray(ctypes.c_uint32, units)  # How many readings each has sent in live batches.
        self.key_lists = RawArray(ctypes.c_uint16, units)  # The number of each one's key list, once it has got one.
        self.keeps_keys = RawArray(ctypes.c_bool, units)  # Whether each one ignores key lists.
        self.answered = RawArray(ctypes.c_int64, units)  # When each last opened a server's frame.
        self.stuck = RawArray(ctypes.c_bool, FEEDERS)  # Whether a feeder's meters show 50 Hz, whatever is true.
        self.epochs = RawArray(ctypes.c_uint64, REGIONS)  # The highest that a device has applied.
        self.quotas = RawArray(ctypes.c_uint8, REGIONS)  # Of the latest command. Under 16, some voters rest.
        self.applied = RawArray(ctypes.c_uint64, REGIONS)  # Rises with each applied command.

    def ms(self) -> int:
        """What cluster time should be."""
        return int(time.time() * 1000) + self.leap_s.value * 1000


def law(mhz: int) -> int:
    """The default droop law, in thousandths, at `mhz` above 50 Hz."""
    size = min(max((abs(mhz) - 20) / 180, 0), 1)
    return round(size * (-1000 if mhz > 0 else 1000))


def feeder_sizes(seed: int, devices: int, background: int, crowd: bool) -> list[int]:
    """Some tiny feeders, some that can be exactly 90% covered, and some large."""
    rng, sizes = random.Random(seed), [max(1, background // 5)] * FEEDERS
    for region, small in zip(MINE, ((1, 10, 9), (2, 10, 11), (3, 20, 30)), strict=True):
        rest = devices // len(MINE) - sum(small)
        share = round(rest * rng.uniform(0.3, 0.7))
        sizes[region::REGIONS] = *small, share, rest - share
    if crowd:
        sizes[CROWDED::REGIONS] = WITNESSES, *(CROWD * tenths // 10 for tenths in (1, 2, 3, 4))
    return sizes


class Grid:
    """Each region's true frequency. It steps every 0.9 to 1.5 s, or for appliances every 7 s, whatever else goes on.

    A crowd's steps are rarer, so that its voters rest before each. Every second one is too small to wake them.
    """

    def __init__(self, seed: int, setup: Setup) -> None:
        rng, start = random.Random(seed), now()
        self.times: list[list[int]] = [[start] for _ in MINE]
        self.levels: list[list[int]] = [[0] for _ in MINE]
        for region, times, levels in zip(MINE, self.times, self.levels, strict=True):
            for n in range(3000):
                if setup.appliances:
                    times.append(times[-1] + (10**6 if region == CALM else 7) * SECOND)
                    levels.append((-160, 110, 0)[n % 3])
                else:
                    times.append(times[-1] + rng.randrange(900_000, 1_500_000))
                    levels.append(rng.choice([mhz for mhz in LEVELS_MHZ if mhz != levels[-1]]))
        if setup.crowd:
            self.times.append(times := [start])
            self.levels.append(levels := [0])
            for n in range(200):
                times.append(times[-1] + rng.randrange(2000, 3000) * MS)
                far = [mhz for mhz in LEVELS_MHZ if mhz and abs(mhz - levels[-1]) > 20]
                levels.append(levels[-1] + rng.choice((-15, 15)) if n % 2 else rng.choice(far))

    def mhz(self, region: int, t: int) -> int:
        return 50_000 + self.levels[region][bisect.bisect(self.times[region], t) - 1]

    def steps(self) -> list[tuple[int, int, int, int]]:
        """Region, start, end and the activation that the law asks for."""
        return [
            (region, start, end, law(level))
            for region, times in enumerate(self.times)
            for start, end, level in zip(times, times[1:], self.levels[region], strict=False)
            if start < now()
        ]
