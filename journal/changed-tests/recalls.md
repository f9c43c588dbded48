# Changed tests: recalls

| Test | Change |
|---|---|
| `known_unprompted_device_stops_late` | It is now `a_revoked_device_that_no_prompt_reaches_is_recalled_by_the_commands`, with the same limit of 23 s, no prompt, and one more dead relay. Its bench plays the servers of this release: commands have [the recall](../bugs/unprompted-device-stops-late.md), and a refusal names its map's version. Before, it refused as a relay of 0.5.0 does, which no longer has a test |
| The case `new-controller-lowers-quorum` | It has one more restart, in which every controller loses its disk |
