"""Real clusters and Python devices for tests: `cases`, `clients`, `deployed` and the example's tests all use these."""

from .cluster import Cluster, Demo, Json
from .deployment import Deployment
from .fleet import Appliance, Fleet
from .process import DeviceProcess
from .waiting import Trace, soon, wait_for, within

__all__ = [
    "Appliance",
    "Cluster",
    "Demo",
    "Deployment",
    "DeviceProcess",
    "Fleet",
    "Json",
    "Trace",
    "soon",
    "wait_for",
    "within",
]
