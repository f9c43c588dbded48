# reboot-required-loses-current

**Found by** an outside test of 0.6.0.

**Shown.** The agent took `Current.Import` out of a working charger's values, and after two reboots that offered nothing.

**Cause.** It overwrote the measurands, took `RebootRequired` for a refusal, and fell back to the power alone.

**Fix.** It reads the measurands first and only adds to them. `RebootRequired` is a success, and is logged.

**Test.** The case of this name.

**Cost.** A charger with no room for two more measurands needs its owner to make some.
