# forced-enrolment-unguards-the-next

**Open. Found by** a second reader. It remains of [archived-readings-go-to-new-device](archived-readings-go-to-new-device.md).

**Shows:** after a restore without the gateways' disks, only the first enrolment needs `--force`. A later one can take an undone device's seat, and `export --allow-missing` then gives it that device's readings, with a warning.

**Cause:** nothing tells the coordinators which seats the archive's roster has. Passing that on has not been tried.

**Test:** the case `forced-enrolment-unguards-the-next`.
