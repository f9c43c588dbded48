# outsider-misjudges-megawatts

**Found by** playing the outside check's plans `handovers` and `newcomers`, for the first time since it got its stricter checks. Two false alarms are fixed, and two findings are not traced.

**Showed:** `asked` broke in over 1,600 answers of `handovers`, also without a fault: 382 kW were published, where it expected 296. And `lifted` was blind to its doctored record in `newcomers`.

**Cause:** `asked` reckoned with the 127 devices that no step of the plan touches, where 170 were enrolled and 164 counted. The published figure was theirs, and they gave it. `lifted` needs a stream that lasts the plan's last 15 s, and that plan ends with power cuts.

**Fix:** `asked` reckons with the window's enrolled devices, with the same tolerance for each. `lifted` is `untried` without such a stream, and its counter-examples still fail it. `handovers` then passes with all 62 doctored records caught.

**Not traced,** in `newcomers` with seed 10224, on three crowded cores:

| Check | Broke in | Found | A guess |
|---|---|---|---|
| `delivered` | 2 of 3 runs with the first speed work after 0.6.1, and 0 of 2 before it | Single windows as devices are switched on or return from a power cut: 183 kW published, where the appliances gave 344 and had been told 185 | The check counts appliances that hold no command, which `delivered_w` leaves out |
| `asked` | 1 of 3, and 1 of 2 | One window whose reserve was about 0: 229 kW published, where each command of the last second asked 396 | No command was in force for a part of that window |
