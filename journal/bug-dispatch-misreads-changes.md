# dispatch-misreads-changes

**Found by** a tester of devices and clients, as four leads. The model showed the first three.

| Showed | Cause | Fix |
|---|---|---|
| Baselines that stepped under clouds swung a dispatch between 63% and 238% | Delivery by a stale baseline passed for stronger or weaker devices | The trust in their word goes by the median of up to a minute |
| With no headroom left, the order was full. Its return gave 800%, and then -500% | The order was the watts over the headroom, and the change of the delivery passed for a lag of 20 s | Under a tenth of what is asked, the order stays that of the whole reserve. Lags are fitted only between reports of like headroom |
| Enrolling 150,000 devices that didn't run cut a dispatch to 53%, and left 96% | Votes from before each stood for 30 meters. Afterwards, the sample's error passed for unheard devices | Counts pause for 1.5 s when the voting share falls. Devices that were never heard count only beyond three standard errors |
| Half of the devices returned from a power cut: 157% for a second | They obey the order that made up for them, before anything of them is heard | None is possible. A test bounds it to 1.5 s |

**Tests:** `tests/steering/mishaps.rs`, `enrolled_devices_that_do_not_run_count_for_nothing`.

**Cost:** if devices come to give more or less than they say in a long dispatch, that is corrected after 30 s, and not after 3.

**Left:** stale baselines still move a dispatch in the 5 to 15 s after its power has changed, and during a ramp.
