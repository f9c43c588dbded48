"""Five meters send 840 W, each in a form of its own.

A plain number must be read. Any other must be read, or its topic named in the log.
"""

import time

from ..case import Stage, Wrong, case, verdict
from .broker import Broker
from .home import Home
from .plant import Plant

Form = tuple[str, str, str | None]
"""The topic, the payload and the field."""

NUMBERS: list[Form] = [("padded", "00840.0", None), ("signed", "+840", None)]
OTHERS: list[Form] = [
    ("dotted", '{"1.7.0": 840}', "1.7.0"),
    ("beside-nan", '{"w": 840, "celsius": nan}', "w"),
    ("with-unit", "840 W", None),
]


@case
def unread_payloads(stage: Stage) -> Wrong | None:
    broker, forms = (
        Broker(stage.folder),
        [(form[0], "840", None) if stage.control else form for form in NUMBERS + OTHERS],
    )

    def send(_count: int) -> None:
        for topic, payload, _ in [("hz", "50.0", None), *forms]:
            broker.publish(topic, payload)

    def link(topic: str, _payload: str, field: str | None) -> str:
        power = f'mqtt.power.topic = "{topic}"\n' + (f'mqtt.power.field = "{field}"\n' if field else "")
        return f'mqtt.broker = "127.0.0.1:1883"\nmqtt.class = "heat_pump"\nmqtt.frequency.topic = "hz"\n{power}'

    Plant(840, 0, 840).on_refresh(send)
    home = Home(stage, *(link(*form) for form in forms))
    time.sleep(15)
    unread = [form[0] for it, form in enumerate(forms) if {row["power_w"] for row in home.readings(2, it)} != {840}]
    named = [topic for topic, *_ in OTHERS if topic in home.log()]
    return verdict(set(unread) <= set(named), f"no readings from {unread}; the log names {named}")
