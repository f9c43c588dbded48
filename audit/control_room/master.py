"""A controlling station on `c104`, set up from a point list."""

import csv
import io

import c104

from harness import wait_for


class Master:
    def __init__(self, port: int, point_list: str, tls: c104.TransportSecurity | None = None) -> None:
        self.client = c104.Client(command_timeout_ms=30_000, transport_security=tls)
        link = self.client.add_connection("127.0.0.1", port, c104.Init.ALL)
        station = link.add_station(1) if link else None
        assert link and station
        self.link = link
        self.points: dict[tuple[str, str], c104.Point] = {}
        for row in csv.DictReader(io.StringIO(point_list)):
            point = station.add_point(int(row["ioa"]), getattr(c104.Type, row["type"]))
            assert point
            if row["type"].startswith("C_"):
                point.command_mode = c104.CommandMode.SELECT_AND_EXECUTE
            self.points[row["name"], row["region"]] = point
        self.client.start()

    def point(self, name: str, region: int = 0) -> c104.Point:
        return self.points.get((name, "")) or self.points[name, str(region)]

    def good(self, name: str, region: int = 0) -> float | None:
        """None if its quality is not good. A point that has had no value reads as 0 with good quality."""
        info = self.point(name, region).info
        assert isinstance(info.quality, c104.Quality) and isinstance(info.value, float | bool)
        return float(info.value) if info.quality.is_good() else None

    def wait_for(self, name: str, value: float, within: float = 0, region: int = 0) -> None:
        def has_it() -> bool:
            return (found := self.good(name, region)) is not None and abs(found - value) <= within

        wait_for(f"{name} to be {value}", has_it)

    def wait_for_quality(self, name: str, quality: c104.Quality) -> None:
        wait_for(f"{name} to be {quality}", lambda: self.point(name).quality == quality)

    def command(self, name: str, value: float | bool, region: int = 0) -> bool:
        """Whether it was confirmed."""
        point = self.point(name, region)
        point.value = value
        return point.transmit(c104.Cot.ACTIVATION)
