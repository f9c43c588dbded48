"""A controlling station on `c104`, set up from a point list."""

import csv
import io
from collections.abc import Callable

import c104

from harness import wait_for

BROADCAST = 65535
TYPE_AT, CAUSE_AT = 6, 8
CONFIRMED, TERMINATED = c104.Cot.ACTIVATION_CON.value, c104.Cot.ACTIVATION_TERMINATION.value


class Master:
    def __init__(self, port: int, point_list: str, tls: c104.TransportSecurity | None = None) -> None:
        self.client = c104.Client(command_timeout_ms=30_000, transport_security=tls)
        link = self.client.add_connection("127.0.0.1", port, c104.Init.MUTED)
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
        # The type and the cause of each frame received. The cause includes the bit of a negative answer.
        heard: list[tuple[int, int]] = []

        def note_frame(connection: c104.Connection, data: bytes) -> None:
            if len(data) > CAUSE_AT:
                heard.append((data[TYPE_AT], data[CAUSE_AT]))

        self.heard = heard
        link.on_receive_raw(note_frame)
        self.client.start()

    def start_link(self) -> None:
        """Sends STARTDT, an interrogation and a clock synchronisation, once each.

        `c104.Init.ALL` leaves these to a thread of c104's, which may miss its wake-up and then never sends STARTDT.
        """
        wait_for("the connection", lambda: self.link.is_connected)
        assert self.link.unmute()
        wait_for("STARTDT to be confirmed", lambda: self.link.state == c104.ConnectionState.OPEN)
        assert self.interrogate() == [CONFIRMED, TERMINATED]
        # The station refuses a time that was held up on its way, so either answer is right.
        self.ask(c104.Type.C_CS_NA_1, lambda: self.link.clock_sync(BROADCAST, wait_for_response=False))

    def interrogate(self) -> list[int]:
        return self.ask(c104.Type.C_IC_NA_1, lambda: self.link.interrogation(BROADCAST, wait_for_response=False), 2)

    def test_link(self) -> list[int]:
        return self.ask(c104.Type.C_TS_TA_1, lambda: self.link.test(1, wait_for_response=False))

    def ask(self, kind: c104.Type, send: Callable[[], bool], answers: int = 1) -> list[int]:
        """Sends a request once, and returns the causes of its answers.

        They are read from the frames, since c104 misses an answer that comes before c104 has begun to wait.
        """
        earlier = len(self.heard)
        assert send()

        def causes() -> list[int]:
            return [cause for type_id, cause in self.heard[earlier:] if type_id == kind.value]

        wait_for(f"the answer to {kind}", lambda: len(causes()) >= answers)
        return causes()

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
