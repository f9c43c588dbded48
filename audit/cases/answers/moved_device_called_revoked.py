"""A device is moved three times, while a client keeps asking about it. It must never be called revoked.

In the control its neighbour is moved.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from time import sleep
from urllib.error import HTTPError

from harness import soon

from ..case import Stage, Wrong, case, need, verdict


@case
def moved_device_called_revoked(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20, 20])

    states: list[str] = []

    def move() -> None:
        for feeder in 1, 0, 1:
            cluster.enrol([int(stage.control)], feeder, 0, "move")
            sleep(3)
        soon(lambda: len(states) > 100)

    with ThreadPoolExecutor() as pool:
        moves = pool.submit(move)
        while not moves.done():
            with suppress(HTTPError):
                states.append(cluster.get("/v1/devices/0")["state"])
            sleep(0.01)
        moves.result()
    need(len(states) > 100, "few answers")
    return verdict("revoked" not in states, f"{states.count('revoked')} of {len(states)} answers call it revoked")
