# xdp-wait-uses-up-locked-memory

**Fixed.** A node that waited for its AF_XDP queue, as after a restart, could fail with "it must be allowed to lock 1 MB of memory for each queue", though it was allowed 8 MB.

**Found by** playing the runtime's tests again and again. One failed in 2 of the first 10 runs, while up to three copies ran at once.

**Cause:** each try, every 10 ms, made a new socket with half a megabyte of locked memory. The kernel counts that memory for the whole user, and takes it off only a while after the socket is closed. On a busy machine the tries outran that.

**Fix:** one socket repeats its `bind`.

**Test:** `a_node_that_cannot_have_it_says_why_…` in `runtime/tests/runtime/xdp.rs`, unchanged. With `ulimit -l 3200`, which holds the six sockets that it needs, it failed 5 runs of 6 before, and none of 6 after.
