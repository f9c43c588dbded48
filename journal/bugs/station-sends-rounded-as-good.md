# station-sends-rounded-as-good

**Fixed.** Found by a tester of the clients and connectors, from an earlier lead.

**Shows:** an IEC 104 station that only watches has a viewer's token. While the fleet gives 0.04 MW, it sends 0 for `power_mw`, `asked_mw` and `delivered_mw`, all of good quality. The error is at most 0.05 MW.

**Breaks** `docs/integrate/iec104.md`: a good value is "whole and current", and `power_mw` is "the sum of the devices that reported". That page names no role for the token.

**Cause:** the API rounds a viewer's power to 100 kW, and says so in `rounded_to_w`. `Picture::measure` (`crates/iec104/src/picture.rs`) ignores that field.

**Fix:** megawatts that the API has rounded are not sent as good.

**Test:** `audit/cases/answers/station_sends_rounded_as_good.py`.
