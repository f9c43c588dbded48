# Gateways with many feeders stayed overloaded after a pause

**Found by** CI: three of the console's tests with 2,400 feeders timed out after pauses of gateways.

**How it showed.** Two of three gateways paused for 40 s in a cluster that was 150 s old. 200 s later coverage was still 0%, and all feeders went from one gateway to the next every 10 to 40 s.
A shortage of CPU started the same without any pause.

**Causes.** Each made a gateway look ill, so that its feeders moved, which gave the next one the same work.

1. Uniting walked a segment's whole index once for each feeder, ahead of every commit. Searches for duplicates did likewise. That was 45% of the gateways' time.
2. Fetching stopped only at 128 MB of unsaved blocks, so commits waited behind it and the disk seemed slow.
3. A move compared every window of every feeder at once. The gateway fell silent for over 500 ms, and counted as down.
4. Every message counted the acks of all overdue commits again, and every report looked at all marks of a new copy.
5. The look at the disk waited behind other results, so the disk counted as unreadable.
6. By reading: offers were repeated every 500 ms however long they took, in the queue that also served pages.

**Fix.** One search of the log serves all feeders (`store/src/log/sought.rs`), and one runs at a time (`gateway/src/searches.rs`). Fetching waits while over 256 kB are to be united.
A copy owes answers for about 64,000 marks at most. Offers have a thread of their own, on which a repeat replaces the one that waits.

**Tests.** `store/tests/searches.rs`, and those in the gateway's `searches.rs`, `agreement.rs`, `fetcher.rs` and `driver.rs`. They use the new interfaces, so they were not run on the old code.
The console's tests at full size failed in all three runs without the fix. `drills/small-feeders.toml` is the case above, and passed in its one run on an idle machine.

**The last cause was the simulator's.** The console's tests still timed out in 2 of 6 runs. Coverage stayed near 0 for over a minute while the gateways were 20% busy.
`up` gave 12,000 devices one thread, though a feeder of five sends nearly a datagram for each reading. That thread was late from the start, and fell further behind after the pause.
Five devices of each feeder now count as direct. The same pause was then over in 9 s, and the console's tests passed in 4 of 4 runs.
The test is `feeders_too_small_to_bundle_much_get_nearly_the_threads_of_direct_devices` in `rig/simulator/src/layout.rs`.

**Cost.** Comparing many feeders takes longer: that drill is on one copy for 66 s, 40 of them in the pause. Blocks that a gateway partly has are fetched more slowly.

**What failed.** The first fix, for causes 1, 2 and 6 alone, changed nothing that users could see.
