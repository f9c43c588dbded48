# The archive

## The problem

The full fleet seals 3 TB a day. Months of that, twice, is more disk than gateways should have, and every loss of one would copy its share.

## Choices

These were reasoned, and not measured against each other.

- **The archive is a holder,** with a gateway's number that no gateway may have. A flag on each file was the first plan, but then a file with no holder
  would have been either safe or lost, at every place that asks. As a holder it needed no change to losses, to deleting a surplus copy, or to clients that
  follow `read_from`. A frontier ("all before this is archived") was simpler still, and one lost file would have stopped it for good.
- **Aggregators read it, and gateways only write.** A gateway has no catalogue, and would have had to open 75 indexes to find one feeder.
- **A file is checked before its upload as well as after.** Otherwise a slow holder with a rotten copy could overwrite the good object of the other.
- **A gateway deletes a file 5 s after the catalogue drops it.** A query planned a moment earlier would otherwise get a short answer and no error.
- **Being over the size limit deletes nothing while the archive is down.** A full disk stops acks, which is visible. Deleting would be silent.
- **The roster goes there too.** Sealed files name seats, and `admin/` has only keys, so the two alone could not have said whose a reading is.
  A cluster that was formed anew by mistake would have replaced that roster with its own, so none is written while the archive has files that the catalogue lacks.
- **A rebuilt cluster starts its epochs at the time in milliseconds.** It has the old keys, and devices that kept running would refuse epoch 1.

`object_store` is built with `ring` and without its default TLS provider, so the binary has one cryptographic library and needs no cmake. It is always
given a key, since without one it asks a metadata service.

## What a review found

- **One leader's config could delete the archive.** A coordinator without `[archive]` applied the size limit as if there were none. The point up to which it
  expired lay beyond every file that only the archive had, and aggregators then deleted those. Now the catalogue says whether there is an archive, and an
  aggregator deletes no object that is younger than its own age limit.
- **A restore hid what had been archived since the backup.** The leader took over the gateways' files, and passed over the time of those that had left them.
  Aggregators now report such files, and the catalogue takes them if they were sealed after the cluster was formed. That keeps out those of an earlier roster.

## What was run

Against SeaweedFS 4.18 on loopback: objects in one part and in several, a wrong key and a wrong bucket; and a cluster whose store answers late, which then
loses every disk and is rebuilt while its devices run on. One in three of the seeds with a past has an archive in memory, which is down two seconds in five.

No store across a network has been tried. A device's page reads its blocks one request after another, 360 for an hour, so expect it to be slow there.
