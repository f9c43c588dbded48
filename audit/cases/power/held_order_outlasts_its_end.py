"""Commands stop, and the frequency crosses over just before the devices' holds end. The drills must be safe."""

from ..case import CASES
from ..drills import drill

CASES += [
    drill("held-order-outlasts-its-end", f"audit/cases/drills/{name}.toml", lambda *_: None)
    for name in ("held-order-outlasts-its-end", "crossings-at-ends-of-holds")
]
