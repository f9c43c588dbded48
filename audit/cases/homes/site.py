"""A region of chargers behind one real agent, which has its default settings."""

from collections.abc import Sequence

from ..case import Stage
from ..dispatch import limit
from .charger import DOOR, Charger
from .home import Alone


class Site(Alone):
    """The chargers are the first devices, and `links` has the others. It waits until they offer `offer_w`."""

    def __init__(
        self, stage: Stage, boxes: Sequence[Charger], offer_w: int = 0, links: Sequence[str] = (), head: str = DOOR
    ) -> None:
        self.boxes = boxes
        super().__init__(stage, [*(it.start() for it in boxes), *links], delay_ms=None, head=head)
        if offer_w:
            self.wait_for_reserve("up", offer_w, 60)

    def limit_feeder(self, watts: int) -> None:
        limit(self.cluster, watts, 0)

    def drawn_w(self) -> float:
        return sum(it.power_w for it in self.boxes)

    def saved_w(self) -> list[int]:
        """The first charger's new measurements of the next 8 s."""
        return [row["power_w"] for row in self.readings(8)]
