# limit-settles-too-low

**Found by** the outside check. It was never released.

**Showed:** a limited feeder of chargers settled at 88 to 92% of its limit.

The cause, fix and tests are those of [feeder-under-its-limit-is-curtailed](feeder-under-its-limit-is-curtailed.md). The same case now settles at 96 to 97%.
