# silent-appliance-hides-overload

**Found by** looking for the same fault in the other links.

**Shown.** Inverters that stop publishing over MQTT, or answering over Modbus, hid an overload just as [tripped ones](tripped-solar-hides-overload.md) did.

**Cause.** The device went on greeting with its last baseline, so the cluster took that for sure.

**Fix.** The agent sends no hello once the last power is overdue by 6 s. The cluster then treats the seat as any silent one.

**Test.** The case of this name.

**Cost.** Such a device needs a new ticket when its values are back.
