# rotated-fleet-never-returns

Found by a tester of the operator's tools, in 0.5.0.

**No control.** Take the three steps of `rotate devices` while the devices are off. Restart all servers together, and switch the devices on.
Expected: they change keys and join. Got: 0 of 30 are acked or commanded after 45 s, and cluster time stays tentative.

Promise: keys.md, "A device that was off changes when it next starts, however many rotations it has missed".

Cause: a relay without the time gives datagrams only to `DeviceClocks` (`Shared::receive` in `relay/src/driver.rs`). That drops hellos with ended keys. Only `Reception::on_hello` sends the key list, and it needs the time.

**Fix:** a relay without the time answers such hellos with the key list too, within the same quota. It needs no new firmware.

**Test:** the case `rotated-fleet-never-returns`.
