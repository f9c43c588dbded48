# Changed tests: census, loads and reserve

Each was held against release 0.4.0 by a second reader. The last two rows are that reader's own changes.

| Test | What changed, and why | Verdict |
|---|---|---|
| Gateway, `halves.rs` | Gone with the code. A load is now each seat's newest reading | **As strict.** The new tests demand exact sums for late, reordered and silent devices |
| Gateway intake, "a replay adds no load" | The assertion went with its type | **As strict.** Only rows reach a load, and the test still demands that a replay adds none |
| Gateway, `a_replayed_report_changes_nothing` | A report is no longer forgotten after a minute, since each reading names the one that holds | **No longer promised.** Replays are still refused for 300 windows, and a new test demands that an outdated report delivers nothing |
| Gateway, `only_devices_that_are_heard_follow` | It asserts the fields that are left | **Narrower.** The gateway no longer says who follows. The controller's `the_reserve_is_what_full_activation_gives` does |
| Gateway, `power_files.rs` | Moved to `core/src/disk/spans.rs` | Its cases are there. Not compared line by line |
| Aggregator, the reserve's formula | Gone with the formula | **As strict.** The controller's test holds the reserve within 2% of what full activation gives, in 30 cases. The API's precedence test demands 0 for a disarmed region |
| Aggregator, `a_reserve_that_is_made_up_later` | The later change is a stop, where it was a limit | **As strict.** It demands 0, where it demanded under 100 kW |
| Aggregator, `they_come_from_gateways_and_controllers` | The reserve comes back from controllers' disks | **Stricter** with a controller: the asked power and every command must come back. **No longer promised** without one: the reserve is null, where it was 800 kW that nothing could have called |
| Aggregator, `nor_is_it_current_sooner` | It judges from 0.1 s, where it did from 2 s | **Stricter** |
| Core, a relay whose kernel takes nothing | Replaced by one that its devices don't hear | **Stricter** in time, 10 s for 50, and it covers losses beyond the kernel. It needs the other relay, through which the devices' word comes |
| API, `a_holder_that_hears_no_aggregator` | Relief is held against a third of 966 kW, where it was a third of the shown reserve | **As strict.** The reserve is rightly null where no aggregator hears the commands |
| API, `reserve_and_delivery` | The command line refuses `dispatch all` | **As strict** |
| Relay, `no_device_can_push_uncounted` (new since 0.4.0) | After many faults at once, the exact sum was due in 4 s, then in 61 s, so that no device reverts | **Looser** than its first form, and now 31 s. All must push within 4 s, and the invariant holds at every step |
| Concentrator, a rotation of the command key | It awaits the new list. It used to demand it by the first order and ten acks, about 2 s | **Looser.** Devices now obey through a restart of both relays without greeting, and greet within 3.2 s. The docs promise the list with the next greeting, and say which metric to wait for |
