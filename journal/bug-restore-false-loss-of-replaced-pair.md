# restore-false-loss-of-replaced-pair

**Showed:** both gateways of a feeder had been replaced since the backup. Repeating their removal after the restore recorded a loss, though every reading was there.

**Found by** a tester of the operator's tools.

**Cause:** the backup's last tenure names the two, and nothing in the restored cluster says that they handed their readings on.

**Not fixed.** Cutting the loss back by the sealed files that are taken over was considered. But if the two had died and been removed by force, the same files
would be there, with fewer readings, and the loss that was named then would vanish with the restore. The old disks withdraw the loss, if they are started.
`docs/backup.md` now asks for a backup after each change of nodes.
