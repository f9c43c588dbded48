# tripped-inverters-block-relief

**Found by** a tester of the core, by reading.

**Showed:** on a feeder with a limit of 15 kW, 20 homes drew 50 kW and ten fed in 40 kW. Those ten were switched off. No server had a fault.
The feeder then drew 25.5 kW, or 170% of its limit, for all of the 70 s that were watched. Its order was 491 thousandths, and 709 would have been enough.
If the ten stop feeding in but go on reporting, it is relieved in full.

**Promise:** control.md: "An overload ends, or has the full order", within 2 s. Of a device that is not heard, the controller counts "what the device last drew, but not what it fed in".

**Cause:** `set_bounds` in `controller/src/steering/feeder.rs` caps relief by the room towards the other limit. That room counts the 40 kW of the silent devices, by reading for 10 minutes.
So the cap binds once they fed in over twice the limit.

No order is safe both if they are off and if they are only offline. But the controller keeps an overload that it has measured, to avoid one that it only assumes, and the manual says otherwise.

**Fix:** relief is at least what it would be if the devices that show no sign of life drew and fed in nothing. So an overload among the running devices is ended. The cap for silent *headroom* stays, since that ends with the tickets. If the inverters are only offline, the feeder can now pass its other limit.

**Taken back in 0.6,** since that order [does harm if they are only offline](relief-overloads-beside-offline-inverters.md). The feeder again stays at 170%, and is now marked.

**Test:** the case `tripped-inverters-block-relief` plays both worlds, and demands no harm and the mark.
