"""A control room changes links while a setpoint is under way. The new link must not get that one's confirmation.

Both aggregators are paused meanwhile. The first answer on the new link must be for its own setpoint. In the control
the first setpoint is confirmed before the change.
"""

import copy
import socket
import struct
import time
from signal import SIGCONT, SIGSTOP

from harness.station import START_DATA, Station

from ..case import Stage, Wrong, case, verdict
from ..market import trading

CONFIRMATION, TERMINATION = 7, 10


@case
def new_link_gets_old_confirmation(stage: Stage) -> Wrong | None:
    cluster, _ = trading(stage)
    old = Station(cluster, 2404, "--direct-setpoints")
    old.read(107)
    aggregators = [cluster.running[name] for name in cluster.named("aggregator")]
    if stage.control:
        old.send_setpoint(0.05)
        old.answer(TERMINATION, 150)
    for process in aggregators:
        process.send_signal(SIGSTOP)
    if not stage.control:
        old.send_setpoint(0.05)
    time.sleep(0.5)
    old.close()
    new = copy.copy(old)
    new.link = socket.create_connection(("127.0.0.1", 2404), 20)
    new.frames, new.sent, new.taken = new.link.makefile("rb"), 0, 0
    new.link.sendall(START_DATA)
    new.send_setpoint(-0.05)
    time.sleep(0.5)
    for process in aggregators:
        process.send_signal(SIGCONT)
    is_positive, data = new.answer(CONFIRMATION, 150)
    (mw,) = struct.unpack("<f", data[:4])
    return verdict(mw < 0, f"the new link sent -0.05 MW, and its first answer is {is_positive} for {mw:+.2f} MW")
