# stop-blinds-park

**Found by** an outside test of 0.6.0.

**Shown.** An emergency stop took the coverage of 2,000 inverters to about half, for about 0.5 s on a quick disk.

**Cause.** Each device's loop awaited the save of its stop, behind all others.

**Fix.** The saves run beside the loop. With 100 batteries and 0.5 s for each fsync, coverage fell to 0% for 3.2 s before, and now stays at 100%.

**Test.** The case of this name. It needs idle cores: on a machine with ten times more work than cores, 2,000 inverters fell to 67% for 0.4 s in one run, and to 92% in another. The control had no verdict there.

**Cost.** None.
