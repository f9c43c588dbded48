# nearly-full-batteries-double-dispatch

**Found by** a tester of control, in 0.5.0.

**Showed:** half of the batteries reported a charge of 15 fifteenths, and truly had their headroom. A dispatch of -30 kW got -60.

**Cause:** the gateway took their headroom for 0, while the census counted it and they obeyed.

**Fix:** a report that the reading names is believed at any charge. Only an outdated one gives way to the charge.

**Test:** `a_load_is_the_plain_sum_for_every_state_and_size_of_device` and `only_devices_that_are_heard_and_sound_offer_headroom_at_any_charge_and_only_a_command_delivers`, in `crates/gateway/src/live`.

**Cost:** an empty battery that goes on claiming headroom is believed, like any other device that overstates it. A dispatch is then short, and marked.
