# held-order-outlasts-its-end

**Found by** a tester of the device, in 0.5.0.

**Shown.** In a drill whose frequency crosses over as the holds end, 14 and 35 of 12,000 devices went the wrong way for up to 388 ms.

**Cause.** The simulator's record. The simulator takes a sample about a millisecond after it is due, and gives the library the due time. If the hold ends in between, the appliance falls back by the real time, while the reading still says that it holds a command. The record learnt of lapses only from readings, so it took the device for pushing until the next one, 200 ms later. The library's `Checked` was dropped too, as its hold had ended.

**Fix.** The simulator tells the record at the sample at which the appliance falls back. The appliance, the library and the judge are unchanged.

**On a real process.** The case `agent-ends-hold-on-time` cuts the commands of 0.5.0's agent 14 times, with the crossing 1.3 to 1.95 s later. The battery was always released within 1.8 s of the cut, so at the hold's end or before.

**Wrong guesses.** That `Orders::on_sample` hides the lapse from firmware: `Device::order` and `hold_until` give it exactly. And that the record only polled for lapses: it sees each sample, as it did in 0.4, which has the same race.

**Test.** The drill of this name, which shows it only if the holds end at the right moment, and `crossings-at-ends-of-holds`, which tries six.

**Cost.** None.
