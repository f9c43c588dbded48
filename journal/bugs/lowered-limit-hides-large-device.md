# lowered-limit-hides-large-device

Found by a tester of the fixes to power and delivery.

**Wrong power.** A solar park feeds in 300 kW beside 19 homes, and reports that truly. The feeder's limit is lowered from 400 to 140 kW, which needs no `--force`.
The park is not curtailed, the feeder stays at 300 kW, and `status` names no overload. 2 of 2 runs. With a limit of 160 kW, it is curtailed.

Breaks control.md: an overload ends, or has the full order, within 2 s. It came with the fix of [one-reading-overloads-feeder](one-reading-overloads-feeder.md).

Cause: `belief::most_w` is twice the limit. So the lower limit makes the park's power count as 0, and relays refuse it a ticket. The documented remedy, a higher limit, is the opposite of what the operator needs.

**Fix:** a device of any size is believed if its headroom only takes its baseline back within the bound.

**Left:** an idle battery, or a load without headroom, that exceeds the bound says just what a device in mW does. It is still left out. Only a stored record of earlier limits could tell them apart.

**Test:** the case, and `a_larger_device_is_believed_only_if_it_can_be_curtailed`.
