# restore-strands-moved-devices

**Found by** a tester of devices and clients. It is fixed in the protocol, the library and the example, and open for firmware without the new rule.

**Showed:** a device was moved after a backup, and stayed on through the restore. It went on sending under the undone seat, and got no verdict until it was rebooted, which drops its backlog.

**Cause:** firmware left a seat only after the verdict 4 or 5. A gateway can give neither for a seat that the restored roster lacks, or gives to another device.

**Fix:** a device also takes the seat of a welcome once welcomes have named another for 10 s, and no verdict has come in that time. If the cause was a cut from the gateways during a move,
its older readings get the verdict 5 under the new seat, and it is led back to the former one for them.

**Tests:** `leaves_a_seat_that_gets_no_verdict_for_long_while_welcomes_name_another`, its like in `examples/test_device.py`, and the tester's case. `restore_strands_moved_devices` in `audit/known/clusters.py` shows what stays open.

**Why servers can't mend older firmware:** a verdict is sealed with the device's key, and a reading names only its seat. Who had that seat is just what the restore has undone.
No welcome makes such firmware leave a seat. It needs the same moves in the same order, or a reboot.

**Ended by [protocol 3](../protocol-3.md),** which serves no firmware without the rule. The rule also lost its second timer: 10 s without a verdict suffice, whenever welcomes began to name another seat.
