"""Commands stop, and the frequency crosses over just before the devices' holds end. The drill must be safe."""

from ..case import CASES
from ..drills import drill

CASES.append(
    drill("held-order-outlasts-its-end", "audit/cases/drills/held-order-outlasts-its-end.toml", lambda *_: None)
)
