# read-errors-destroy-data

**Found by** a review of the design and a review of storage, in 0.3.0.

**Showed:** 2 s of `EIO` on reads at a start zeroed a gateway's sound log. One failing step of the scrub condemned 1,000 of 1,000 sealed files.
An aggregator deleted its history.

**Cause:** every `EIO` was taken for lost bytes, and acted on for good. The log filled what it could not read with zeros, wrote those back to make its
end durable, and saved an index without the blocks.

**Fix:**

- The log: `WatchedDisk` passes `EIO` on as a bad sector only once that place has failed for 20 s in which other places could be read, past the page cache.
  Until then the query fails or the start waits, so an outage of the whole disk costs nothing however long it lasts. Only sectors that were read are written back.
- Sealed files: `EIO` is no damage. A file that fails for 7 s leaves the inventory, and is taken back once it verifies (`store/src/sealed/retrial.rs`).
- Aggregators' history: indexing, scrubbing, adding up and retention stop at the error, and try again each second. A file that fails for 3 s, or fails its checksum, is renamed to `*.unreadable`,
  so that the other owner or a recount can replace it (`history/aside.rs`). It is tried again from then on, and merged into its replacement if it reads. It is deleted only after that, by retention, or
  when it fails its checksum again and a replacement is stored.

**Tests:** `an_outage_of_any_length_costs_no_block` and `a_bad_sector_costs_its_own_blocks_in_the_end_and_is_not_overwritten` in `store/tests/lineage.rs`, and
`store/tests/passing_errors.rs`, and the aggregator's `disks::read_errors_*`, which were not run on the old code. A fifth of the simulation's seeds have disks that fail reads or die for a while. The first two use `WatchedDisk`, so they could not be run without the fix.

**Cost:** a real bad sector in the log holds a start, or queries of that place, for 20 s, and that again for each further file with one.
In an aggregator's history it refuses queries for 3 s longer, and its file stays until retention.

**Left:** a place of the log that was given up stays out of the index, even if it can be read later. A disk whose only file fails everywhere counts as dead.
