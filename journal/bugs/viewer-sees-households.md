# viewer-sees-households

**Found by** a review of the answers, in 0.3.0.

**Showed:** by reading: a feeder or class of one device, and the difference of two revisions, gave a viewer one household's power.

**Cause:** viewers got exact sums.

**Fix:** a viewer gets no feeder and no class, and each power of a region is rounded to 100 kW, in windows, live events, status and metrics
(`http/sight.rs`). Rounding feeders and classes too was dropped: a mean of many rounded differences would give the hidden one back.

**Tests:** `a_viewer_sees_no_power_but_that_of_regions_rounded`, the roles in `api/access.rs`, and one in Chromium. They were not run
against the old code.

**Cost:** dashboards and exports that read feeders or exact power need an analyst's or operator's token.

**Left:** the token that `status --dir` makes has the viewer's role and sees `/v1/status` exactly, for minutes. A viewer still sees whether
a device is reporting.

**Ended** for whether a device is on too. `/v1/devices/{id}` refuses a viewer, and the rates of feeders in `/v1/placement` are rounded down to 500 a second, since a feeder may have one device. A region's count of devices stays exact, as every aggregate must state its coverage.
