# preview-misses-overload

Found by an outside test of 0.6.0.

**Showed:** under a dispatch, a disarming's preview warned of `OVERLOAD` on the feeder that would fall to 0%, and not of the one that went to 120%.

**Cause:** it named the feeders that the last command limited. A dispatch can relieve one feeder by itself, and be limited on another.

**Fix:** a region's owner tells the most that each feeder may draw without orders, from the same extent that marks loads. The preview names those beyond their limits.

**Cost:** a trailer in the answers between aggregators, with a few bytes for each feeder that needs relief or has unheard devices. While the owner runs 0.6.0, the warning is the old one.

**Test:** `audit/cases/orders/preview_misses_overload.py`.
