"""A broken device behind a concentrator sends about 2,000 datagrams a second, each full of copies of its hello.

Meanwhile each of 100 neighbours greets once, and the relay must get their hellos. In the control that device is silent.
"""

import contextlib
import socket
import subprocess
import time

from harness import wait_for

from ..case import Stage, Wrong, case, verdict
from .new_address_strands_senders import CONCENTRATOR, BehindConcentrator

RELAY, HELLO_BYTES, BROKEN, NEIGHBOURS = ("127.0.0.1", 7200), 58, 1000, 100


def hello(device: int) -> bytes:
    """A concentrator reads only the clear header."""
    return (b"\x55" + device.to_bytes(4, "little")).ljust(HELLO_BYTES, b"\0")


def greeters(relay: socket.socket) -> set[int]:
    """The devices whose hellos have come since the last call."""
    found: set[int] = set()
    with contextlib.suppress(BlockingIOError):
        while datagram := relay.recv(1500, socket.MSG_DONTWAIT):
            starts = range(0, len(datagram), HELLO_BYTES) if datagram[0] == 0x55 else ()
            found |= {int.from_bytes(datagram[start + 1 : start + 5], "little") for start in starts}
    return found


@case
def one_device_takes_all_hellos(stage: Stage) -> Wrong | None:
    config = 'name = "c"\nlisten = "{}:{}"\nfeeders = [0]\nservers = ["127.0.0.0/8"]\n'.format(*CONCENTRATOR)
    (file := stage.folder / "concentrator.toml").write_text(config)
    subprocess.Popen([stage.binary, "concentrator", "--config", file])
    (relay := socket.socket(type=socket.SOCK_DGRAM)).bind(RELAY)
    broken, neighbours = BehindConcentrator(), [BehindConcentrator() for _ in range(NEIGHBOURS)]
    wait_for("the concentrator", lambda: broken.sendto(hello(BROKEN), RELAY) and greeters(relay))
    heard: set[int] = set()
    for device, link in enumerate(neighbours):
        for _ in range(0 if stage.control else 60):
            broken.sendto(20 * hello(BROKEN), RELAY)
            time.sleep(0.0003)
            heard |= greeters(relay)
        link.sendto(hello(device), RELAY)
        time.sleep(0.02 * stage.control)
    time.sleep(0.5)
    passed = len((heard | greeters(relay)) - {BROKEN})
    return verdict(passed == NEIGHBOURS, f"the relay got the hellos of {passed} of {NEIGHBOURS} neighbours")
