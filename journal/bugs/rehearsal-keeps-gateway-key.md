# rehearsal-keeps-gateway-key

**Showed:** a rehearsal's aggregators had a read-only key, and its gateways the real one. A later `rebuild` took their files for the real cluster's.

**Found by** a tester of the operator's tools.

**Cause:** files that are newer than the manifest are taken over unless another cluster has written a manifest, and this one could not.

**Fix:** a rebuilt cluster uploads nothing until its manifest is written.

**Tests:** `a_rebuilt_cluster_uploads_nothing_before_it_has_written_a_manifest`.
