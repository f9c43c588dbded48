"""A region that is large enough for its voters to rest."""

import time

from ..operating import Operator
from ..world import CROWDED, SECOND, now


def rested(o: Operator) -> None:
    """No fault, until the crowd's voters rest"""
    began = now()
    while not 0 < (quota := o.shared.quotas[CROWDED]) < 8 and now() < began + 20 * SECOND:
        time.sleep(0.1)
    o.c.fact("rests", 0 < quota < 8, f"the quota is {quota} after {(now() - began) / SECOND:.1f} s")
