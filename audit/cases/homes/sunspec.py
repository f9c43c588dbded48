"""SunSpec inverters that can be given the quirks of real ones, and their Modbus server."""

import json
import socket
import struct
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from importlib.resources import files

from .plant import Plant, background

ILLEGAL_ADDRESS, BUSY, NO_ANSWER = 2, 6, 11
"""Modbus exception codes."""


class Inverter:
    """A SunSpec map, laid out by pysunspec2's definitions. Points are named as "704.WSet"."""

    FORMS = {"int16": ">h", "sunssf": ">h", "int32": ">i", "uint32": ">I", "bitfield32": ">I", "float32": ">f"}
    SWITCHES = ("704.WSetEna", "124.StorCtl_Mod", "123.WMaxLim_Ena")

    def __init__(self, plant: Plant, models: list[int], rated_w: int, serial: int = 1) -> None:
        self.plant, self.lock, self.words = plant, threading.RLock(), [0x5375, 0x6E53]
        self.places: dict[str, tuple[int, str]] = {}
        self.refuse: Callable[[str | None, int, list[int]], int | None] = lambda point, count, written: None
        """Gives an exception code for a request that starts at this point."""
        for model in [1, *models]:
            points = json.loads((files("sunspec2") / f"models/json/model_{model}.json").read_text())["group"]["points"]
            for point in points:
                form = self.FORMS.get(point["type"], ">H")
                self.places[f"{model}.{point['name']}"] = len(self.words), form
                blank = [0x8000, 0] if form in (">h", ">i") else [0 if point["type"] == "string" else 0xFFFF] * 32
                self.words += blank[: point["size"]]
            self.put(model, ID=model, L=sum(point["size"] for point in points[2:]))
        self.places |= {"SunS": (0, ">I"), "end.ID": (len(self.words), ">H"), "end.L": (len(self.words) + 1, ">H")}
        self.words += [0xFFFF, 0]
        self.names = {at: name for name, (at, _) in self.places.items()}
        self.put(1, Mn=0x4578, Md=0x4D31, SN=0x3030 + serial)
        self.put(120, WRtg=rated_w, WRtg_SF=0)
        self.put(121, WMax=rated_w, WMax_SF=0)
        self.put(123, Conn=1, WMaxLimPct=10_000, WMaxLimPct_SF=-2, WMaxLimPct_RvrtTms=0, WMaxLim_Ena=0)
        self.put(
            124, WChaMax=rated_w, WChaMax_SF=0, StorCtl_Mod=0, InOutWRte_RvrtTms=0, InOutWRte_SF=-2, ChaState_SF=-1
        )
        self.put(701, St=1, InvSt=3, ConnSt=1, DERMode=1, Alrm=0)
        self.put(702, WMaxRtg=rated_w, WChaRteMaxRtg=rated_w, WDisChaRteMaxRtg=rated_w, W_SF=0)
        self.put(704, WSetEna=0, WSetMod=1, WSet=0, WSet_SF=0, WSetEnaRvrt=0, WSetRvrtTms=0)
        self.put(713, WHRtg=10_000, WH_SF=0, Pct_SF=-1)
        self.put(802, WHRtg=10_000, WHRtg_SF=0, SoC_SF=-1, State=3, LocRemCtl=0)
        for model in (101, 103, 113):
            self.put(model, St=4)
        self.measure(0)
        plant.on_refresh(self.measure)

    def get(self, point: str) -> float:
        at, form = self.places[point]
        return float(struct.unpack_from(form, struct.pack(">2H", *self.words[at : at + 2]))[0])

    def put(self, model: int, **values: float) -> None:
        """A model that the map lacks is left out."""
        with self.lock:
            for name, value in values.items() if f"{model}.ID" in self.places else ():
                at, form = self.places[f"{model}.{name}"]
                packed = struct.pack(form, value if form == ">f" else round(value))
                self.words[at : at + len(packed) // 2] = [word for (word,) in struct.iter_unpack(">H", packed)]

    def measure(self, count: int) -> None:
        watts, hertz, volts = -self.plant.power_w, self.plant.hz, 230 + count % 7
        charge = 0xFFFF if self.plant.percent is None else 10 * self.plant.percent
        with self.lock:
            self.put(701, W=watts, W_SF=0, Hz=1000 * hertz, Hz_SF=-3, LNV=volts, V_SF=0)
            self.put(113, W=watts, Hz=hertz, PhVphA=volts)
            for model in (101, 103):
                self.put(model, W=watts, W_SF=0, Hz=100 * hertz, Hz_SF=-2, PhVphA=volts, V_SF=0)
            self.put(124, ChaState=charge)
            self.put(713, SoC=charge)
            self.put(802, SoC=charge)

    def obey(self, switch: str) -> None:
        get = self.get
        if not get(switch):
            self.plant.order(None)
        elif switch == "704.WSetEna":
            self.plant.order(-get("704.WSet"), get("704.WSetRvrtTms"))
        elif switch == "124.StorCtl_Mod":
            self.plant.order(get("124.InWRte") * get("124.WChaMax") / 10_000, get("124.InOutWRte_RvrtTms"))
        else:
            self.plant.order(-get("123.WMaxLimPct") * get("121.WMax") / 10_000, get("123.WMaxLimPct_RvrtTms"))

    def answer(self, request: bytes) -> bytes:
        code, at, count = struct.unpack_from(">BHH", request)
        written = [count] if code == 6 else list(struct.unpack_from(f">{count}H", request, 6)) if code == 16 else []
        at, count = at - 40_000, len(written) or count
        with self.lock:
            is_mapped = at >= 0 and at + count <= len(self.words)
            if refusal := self.refuse(self.names.get(at), count, written) if is_mapped else ILLEGAL_ADDRESS:
                return bytes([code | 128, refusal])
            if not written:
                return struct.pack(f">BB{count}H", code, 2 * count, *self.words[at : at + count])
            self.words[at : at + count] = written
            for switch in {self.names.get(place, "") for place in range(at, at + count)} & set(self.SWITCHES):
                self.obey(switch)
            return request[:5]


def modbus(units: dict[int, Inverter], delay_s: float = 0, connections: int = 9, deaf_s: float = 0) -> str:
    """Serves inverters by their unit numbers, from `deaf_s` after each connect. Returns a line of config."""
    listener, room = socket.create_server(("127.0.0.1", 0)), threading.Semaphore(connections)

    def serve(link: socket.socket) -> None:
        ready = time.monotonic() + deaf_s
        with link, suppress(OSError):
            while len(head := link.recv(7, socket.MSG_WAITALL)) == 7:
                tag, _, length, unit = struct.unpack(">HHHB", head)
                request = link.recv(length - 1, socket.MSG_WAITALL)
                if time.monotonic() < ready:
                    continue
                time.sleep(delay_s)
                body = units[unit].answer(request) if unit in units else bytes([request[0] | 128, NO_ANSWER])
                link.sendall(struct.pack(">HHHB", tag, 0, len(body) + 1, unit) + body)
        room.release()

    def accept() -> None:
        while link := listener.accept()[0]:
            if room.acquire(timeout=0.1):
                background(serve, link)
            else:
                link.close()

    background(accept)
    return f'sunspec.address = "127.0.0.1:{listener.getsockname()[1]}"\n'
