# Changed tests: devices that stop beside a dead relay

The case [dead-relay-hides-stopped-devices](../bugs/dead-relay-hides-stopped-devices.md) had one feeder, and demanded that its other devices make up for 12 dead ones within 10 s.
That is [impossible](../silent-devices.md) while their tickets last, and its control failed too, with 21 of 30 kW.

It now has a second feeder, which can take the part over. The fault, the times and the 95% are the same. It also demands the true reserve, which the old case only described.
