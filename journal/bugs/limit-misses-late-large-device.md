# limit-misses-late-large-device

**Found by** a review of the fixes. It came with that of [feeder-under-its-limit-is-curtailed](feeder-under-its-limit-is-curtailed.md), and was never released.

**Showed:** a feeder of 110 homes and one large site, whose readings took 250 ms, stayed at 125% of its limit.

**Cause:** a load was taken once it had 99% of the devices, whatever their watts.

**Fix:** it is also passed over while the devices that it lacks can be 2% of the watts.

**Test:** `one_large_device_among_many_is_waited_for`.

**Cost:** two more sums for each reading at a gateway, which was not measured.

**It still took up to 15 s** when the site's readings were not only late, but missing. The example device caused that: with a phase of 199 ms it had 3 ms to take its sample in, and missed most windows.
Each load without the site then passed for a fall of the demand.

**Fix:** a load also has its watts without signs, and its largest reading. For 3 s, the demand doesn't fall by what the devices that a load lacks may draw. The example samples by 190 ms.

**Tests:** `a_large_device_counts_while_its_readings_are_late_or_lost`, `test_the_last_phase_of_a_window_is_sampled_with_ticks_five_ms_apart`.

**Left:** a device whose readings all take over 400 ms is unheard, and counts with the mean of the others.
