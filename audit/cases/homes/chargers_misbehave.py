"""Two OCPP chargers call over TLS, and are held at 6 A.

Callers without the right password or protocol must be refused. One charger sends nonsense, and must keep its limit. It
then hangs up, and comes back with values that are a minute old: it must leave the reserve, and give no reading until
its values are new. In the control it comes back with new ones.
"""

import asyncio
import ssl
import subprocess
import time

from websockets import InvalidStatus

from harness import within

from ..case import Stage, Wrong, case, need, verdict
from .charger import DOOR, OFFER_W, PASSWORD, Charger, dial
from .site import Site

NONSENSE: list[str | bytes] = [
    "",
    "[",
    "[2]",
    '[2,"1","MeterValues",{"connectorId":-1}]',
    '[3,"x",7]',
    '[4,"2"]',
    "[" * 9000,
    b"\xff",
]


async def status_for(id: str, password: str | None, tls: ssl.SSLContext, offer: str = "ocpp1.6") -> int:
    try:
        async with dial(id, password, tls, offer):
            return 101
    except InvalidStatus as refusal:
        return refusal.response.status_code


@case
def chargers_misbehave(stage: Stage) -> Wrong | None:
    certify = "req -x509 -newkey ed25519 -nodes -subj /CN=agent -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(["openssl", *certify.split(), "-keyout", "key.pem", "-out", "own.pem"], cwd=stage.folder, check=True)
    tls = ssl.create_default_context(cafile=stage.folder / "own.pem")
    odd, sound = chargers = [Charger("odd", tls=tls), Charger("sound", tls=tls)]
    door = DOOR + 'tls = { certificate = "own.pem", key = "key.pem" }\n'
    home = Site(stage, chargers, 2 * OFFER_W, head=door)
    home.activate(1)
    need(within(40, lambda: odd.amps == sound.amps == 6), chargers)

    callers = [("odd", None, "ocpp1.6"), ("odd", "x" * 16, "ocpp1.6"), ("new", PASSWORD, "ocpp1.6")]
    callers.append(("odd", PASSWORD, "ocpp2.0.1"))
    statuses = [asyncio.run(status_for(id, password, tls, offer)) for id, password, offer in callers]
    for frame in NONSENSE:
        odd.do(odd.socket.send(frame))
    limits = len(odd.limits)
    is_renewed = within(30, lambda: len(odd.limits) > limits and odd.amps == 6)
    if statuses != [401, 401, 401, 400] or not is_renewed or odd.connections != 1:
        return Wrong(f"the callers got {statuses}, and the charger is {odd}: {home.log()}")

    odd.is_online = False
    odd.do(odd.socket.close())
    if not home.offers("up", OFFER_W):
        return Wrong(f"without the charger, the reserve is {home.reserve('up')} W")
    odd.behind_s, odd.is_online, began_ms = 0 if stage.control else 60, True, int(time.time() * 1000)
    if not stage.control:
        is_said = within(30, lambda: "its values are left out while their dates are off" in home.log())
        time.sleep(3)
        rows = home.cluster.pages("/v1/devices/0/readings?", "readings", began_ms, began_ms + 2000)
        if rows or not is_said or home.reserve("up") > 1.05 * OFFER_W:
            return Wrong(f"old values give {rows}, and a reserve of {home.reserve('up')} W: {home.log()}")
        odd.behind_s = 0
    is_back = home.offers("up", 2 * OFFER_W) and within(40, lambda: odd.amps == sound.amps == 6)
    home.agent.terminate()
    is_cleared = home.agent.wait(30) == 0 and odd.profiles == sound.profiles == []
    return verdict(is_back and is_cleared, f"they are back: {is_back}. After the agent's end, they are {chargers}")
