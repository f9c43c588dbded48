"""A plant behind pymodbus. Its map is laid out by the SunSpec Alliance's definitions, which pysunspec2 ships."""

import asyncio
import itertools
import json
import struct
import threading
from importlib.resources import files

from pymodbus.constants import ExcCodes
from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice

from .plant import CAPACITY_WH, RATED_W, Plant

FORMATS = {"int16": ">h", "sunssf": ">h", "int32": ">i", "uint32": ">I", "float32": ">f"}
POINTS: dict[int, dict[str, float]] = {
    121: {"WMax": RATED_W / 10, "WMax_SF": 1},
    123: {"WMaxLimPct": 10_000, "WMaxLimPct_SF": -2, "WMaxLimPct_RvrtTms": 0, "WMaxLim_Ena": 0},
    124: {
        "WChaMax": RATED_W,
        "WChaMax_SF": 0,
        "StorCtl_Mod": 0,
        "InOutWRte_RvrtTms": 0,
        "InOutWRte_SF": -2,
        "ChaState_SF": -2,
    },
    702: {"WMaxRtg": RATED_W, "WChaRteMaxRtg": RATED_W, "WDisChaRteMaxRtg": RATED_W, "W_SF": 0},
    704: {"WSetEna": 0, "WSetMod": 0, "WSet": 0, "WSet_SF": -3, "WSetEnaRvrt": 1, "WSetRvrtTms": 0},
    713: {"WHRtg": CAPACITY_WH, "WH_SF": 0, "Pct_SF": -1},
}


class Inverter:
    """Its thread ends with the process."""

    def __init__(self, plant: Plant, port: int, models: list[int], unit: int = 1, base: int = 40_000) -> None:
        self.plant, self.port, self.models, self.unit, self.base = plant, port, models, unit, base
        self.words, self.writes = [0x5375, 0x6E53], 0
        self.ignored: str | None = None
        """Writes to this point are confirmed, and change nothing."""
        self.places: dict[str, tuple[int, str]] = {}
        for model in [1, *models]:
            points = json.loads((files("sunspec2") / f"models/json/model_{model}.json").read_text())["group"]["points"]
            self.words += [model, sum(point["size"] for point in points[2:])]
            earlier = dict(self.places)
            for point in points[2:]:
                self.places[point["name"]] = len(self.words), (form := FORMATS.get(point["type"], ">H"))
                self.words += [0x8000, 0][: point["size"]] if form in (">h", ">i") else [0xFFFF] * point["size"]
            self.put(**POINTS.get(model, {}))
            # A name that two models have, as W_SF, stands for the first.
            self.places |= earlier
        self.words += [0xFFFF, 0]
        self.measure(0)
        threading.Thread(target=lambda: asyncio.run(self.run()), daemon=True).start()

    def get(self, name: str) -> float:
        at, form = self.places[name]
        return float(struct.unpack_from(form, struct.pack(">2H", *self.words[at : at + 2]))[0])

    def put(self, **values: float) -> None:
        """Points that the map lacks are left out."""
        for name in values.keys() & self.places.keys():
            at, form = self.places[name]
            packed = struct.pack(form, values[name] if form == ">f" else round(values[name]))
            self.words[at : at + len(packed) // 2] = [word for (word,) in struct.iter_unpack(">H", packed)]

    def measure(self, count: int) -> None:
        """The scale factor of the power changes with every refresh."""
        plant = self.plant
        w_sf, hz_sf = (0, 0) if 113 in self.models else (count % 2, -3 if 701 in self.models else -2)
        self.put(W=-plant.power_w / 10**w_sf, W_SF=w_sf, Hz=plant.hz / 10**hz_sf, Hz_SF=hz_sf)
        self.put(PhVphA=2300 + count % 7, LNV=2300 + count % 7)
        self.put(SoC=(plant.percent or 0) * 10, ChaState=(plant.percent or 0) * 100)

    def obey(self) -> None:
        get = self.get
        if 704 in self.models and get("WSetEna") and get("WSetMod") == 1:
            self.plant.order(-get("WSet") * 10 ** get("WSet_SF"), 0 if get("WSetEnaRvrt") else get("WSetRvrtTms"))
        elif 124 in self.models and get("StorCtl_Mod") == 3:
            least_w, most_w = -get("OutWRte") * RATED_W / 10_000, get("InWRte") * RATED_W / 10_000
            self.plant.order(min(max(self.plant.own_w, least_w), most_w), get("InOutWRte_RvrtTms"))
        elif 123 in self.models and get("WMaxLim_Ena"):
            self.plant.order(-get("WMaxLimPct") * RATED_W / 10_000, get("WMaxLimPct_RvrtTms"))
        else:
            self.plant.order(None)

    async def on_request(
        self, _code: int, first: int, at: int, count: int, served: list[int], written: list[int] | list[bool] | None
    ) -> ExcCodes | None:
        offset = at - self.base
        if written:
            self.writes += 1
            name = next(name for name, (place, _) in self.places.items() if place == offset)
            if name != self.ignored:
                self.words[offset : offset + count] = written
            # As some real ones do, it takes a value only when it is enabled anew.
            if name in ("WSetEna", "StorCtl_Mod", "WMaxLim_Ena"):
                self.obey()
        served[at - first : at - first + count] = self.words[offset : offset + count]
        return None

    async def run(self) -> None:
        block = SimData(self.base, values=list(self.words), datatype=DataType.REGISTERS)
        server = ModbusTcpServer(SimDevice(self.unit, block, action=self.on_request), address=("127.0.0.1", self.port))
        await server.serve_forever(background=True)
        refreshes = itertools.count(1)
        while True:
            await asyncio.sleep(0.02)
            if self.plant.step():
                self.measure(next(refreshes))
