# dispatch-misreads-changes

**Found by** a tester of devices and clients, as four leads. The model showed the first three.

| Showed | Cause | Fix |
|---|---|---|
| Baselines that stepped under clouds swung a dispatch between 63% and 238% | Delivery by a stale baseline passed for stronger or weaker devices | The trust in their word goes by the median of up to a minute |
| With no headroom left, the order was full. Its return gave 800%, and then -500% | The order was the watts over the headroom, and the change of the delivery passed for a lag of 20 s | Under a tenth of what is asked, the order stays that of the whole reserve. Lags are fitted only between reports of like headroom |
| Enrolling 150,000 devices that didn't run cut a dispatch to 53%, and left 96% | Votes from before each stood for 30 meters. Afterwards, the sample's error passed for unheard devices | Counts pause for 1.5 s when the voting share falls. Devices that were never heard count only beyond three standard errors |
| Baselines that moved as a dispatch started or ramped swung it between 63% and 246% for 30 s | The median began afresh with each change of the dispatch, and the moves also passed for other lags | The reports' sums show the baselines. While those move, only a long median counts and no lag is fitted. A move takes back the 6 s of learning before its report |
| Moving a feeder's devices to another cut a dispatch to 66% for a second | They were in the last report of one, and in the first of the other | Departed devices don't count as far as more are heard than vote |
| A standby could keep the trust of a dispatch that had ended | A surplus of 0 was not shared | It is, for 2 s after the end |
| Half of the devices returned from a power cut: 157% for a second | They obey the order that made up for them, before anything of them is heard | None is possible. A test bounds it to 1.5 s |

**Tests:** `tests/steering/mishaps.rs`, `enrolled_devices_that_do_not_run_count_for_nothing`, `devices_that_move_to_another_feeder_count_once`, `a_standby_that_learns_first_of_a_dispatchs_end_does_not_keep_its_trust`.

**Cost:** if devices come to give more or less than they say in a long dispatch, that is corrected after 30 s, and not after 3. Under moving baselines, a wrong word is corrected only after 16 to 60 s, and never while they move by four times the feeder's part.

**Left:** a first move of the baselines, as a dispatch starts or changes, moves it until devices report that, within 5 s. Till then their readings are just those of stronger or weaker devices.
Headroom that returns acts on the order that made up for it, for a second. That is the full order if just over a tenth of the dispatch was left. Any threshold has such an edge.

**Ended** by [steering by the census and the baselines](../feed-forward.md). Returning devices are counted before they push, and outdated baselines are left out of the gain. The tests are `devices_that_return_do_not_add_to_a_dispatch` and `stale_baselines_do_not_move_a_dispatch`. Devices that return while their tickets are still good give too much for about half a second.
