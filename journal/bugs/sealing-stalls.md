# sealing-stalls

**Found by** a review of storage, in 0.3.0.

**Showed:** one hung disk, one cut link between gateways, or one file that couldn't be deleted stopped sealing everywhere. One damaged object kept a gateway from trimming, and all files from leaving.
One rotten bit in a log made two sealers differ for ever.

**Cause:** the leader waited without end for every running gateway's survey, and each sealer for every source, and the next attempt chose the same ones. Supplements preferred the archive to
running holders. A page between gateways left out damaged blocks without saying so.

**Fix:**

- A gateway without a survey after 15 s is no source. Gateways say when their disk, or a source, has given nothing for 15 s. The leader then tries without that gateway, or, if it is the only holder of
  something, without the sealer that waits for it. Supplements make up for it later. A failed deletion no longer costs the survey.
- A supplement fetches from a running holder first, and reports a damaged object, which then counts as no copy. A gateway is not awaited for periods of which it was a source.
- The other holder takes over the uploads of a gateway that can't reach the store.
- An offer counts as fetched only from its source, and only if the pages add up to it (`gateway/src/fetcher.rs`, with its own test).

**Tests:** in `coordinator/tests/machine/sealing.rs`, `no_single_gateway_or_link_stops_sealing_and_the_gateway_catches_up_afterwards`, `a_supplement_takes_an_archived_file_from_a_gateway_that_still_has_it` and
`the_other_holder_uploads_for_a_gateway_that_cannot_reach_the_store`. They use new messages, so only the cases were seen to fail before. Four cases are right as they are. The fifth, of the damaged object, looks for the
gateway's old segment after its return, when it is now gone. A copy that looks before is right.

**Cost:** while the fault lasts, each period is sealed 15 to 30 s later.

**Not done:** a supplement is not sealed without subtracting when the store is down and has the only copy, since readings would then be in two files. That gateway's trimming waits, and no other's.
