# Tests changed for the confirmation of relays

| Test | Change | As strict? |
|---|---|---|
| `a_restarted_relay_counts_once_…`, in the aggregator | It waited out the timer. It now gives reports with and without a confirmation | Yes. No time makes a relay count any more |
| The harness of `relay/tests/overload.rs` | It kept only the last reply to a hello, which lost the welcome before a prompt. It delivers all, and charges for each | Yes |
| `only_a_device_that_has_many_neighbours_…` | It passes over a prompt | Yes. It still counts the long tickets |
| `audit/outsider/unit.py`, `examples/device.py` | They follow a prompt as the protocol says. The first ignored prompts, and the second dropped early ones | Yes |
| `test_so_does_one_relay_with_a_current_map_after_a_prompt`, in Python | It looked at a flag that a prompt no longer sets. It demands that the next tick greets | Yes, and [a second reader](0.6-stalls-verdict.md#the-last-changes) agrees |
