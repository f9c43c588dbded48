# Judging the wrong way

## The problem

A feeder at 50.3 Hz in a region at 49.7 was driven up at full power for a whole event, and the judge had no rule that this broke. It saw
commands, and they were right for the region. Once devices check orders against their own meters, the commands that they applied no longer
say what they did.

## Who measures it

| Option | Why not |
|---|---|
| From `shifts`, the counts of devices on each activation | Counts can't say whether the same device was wrong throughout |
| From the events of traced devices | The longest time belongs to the device that lost a datagram. A sample of one in hundreds misses it |
| A look at each sample | Up to 200 ms off, against a limit of 300 |

The recorder follows every device. For each zone it keeps the range of orders that the true frequency allows, whenever that changes. When a
device's order changes, it goes through the time since the last change. The record has a histogram of the stretches, and the judge applies the limit.

## What went wrong

- **Cost.** In a swing every device changes its order every few milliseconds, and each went through that many ranges. At 100,000 devices and
  11 s of swing the simulator's user time rose from 6.2 to 7.5 s to 9.6 to 10.8 s (three runs each). A table of since when each order has been right
  makes the usual case one comparison, and the device's state is now fetched ahead.
- **A stretch cut in two.** Where the order and the frequency changed in the same microsecond, the old order was right for no time at all, and
  that ended the stretch. A property test against a look at every millisecond found it on its first case. The staged drills had not.
- **The end.** Devices stop sampling at `duration_s`, so they can't check what they still hold. Nothing later counts.

## Where liars are most of the meters heard

There no controller can know, and only there is an activation on a calm grid not false. The question is who counts as heard.

- An honest meter on an island misleads its region as a stuck one does, so it counts with the liars.
- Samples are weighed by their interval. Otherwise a minority that reports eight times as often would excuse itself.
- Only a sum over 200 ms counts each meter once. Fixed windows of 200 ms would begin the excuse up to 200 ms after a controller can
  be misled, so the record has steps of 50 ms and the window slides.
- In the seeds, the first rule counted a meter as lying once a false value had been heard. A controller that moves on most of the votes that were
  due was then blamed 84 ms after all of its meters had stuck, since 58% had not been heard again. A meter now counts from when it sticks.

With the rule in the seeds' oracle and no check in the device, at least eight of the fixed seeds failed. With the check, none did.

## A device that had just booted had no check

Seed 1007 and the audit's `messy-links` found it within minutes of each other. A device obeys from its first welcome, but it took no sample until the
first slot that no earlier boot could have used, 600 ms later. After a fleet's reboot 1,400 devices kept a stale response for 560 ms. The schedule already
knew slots that give a sample and no reading, for a clock that is set back, so a boot now uses those too. The first version also voted in those slots, and every drill failed at once with `held_past_lease`: commands came before any reading. A device now votes from its first reading on, as before. A clock that is set back resumes if the next
sample is over 400 ms away, where it was 1 s. Below that the check can still be up to 200 ms late.

The flag that holds those votes back stays, and the protocol now states the rule. Letting the judge count votes would have changed the simulator, the record and the audit, to
gain 600 ms after a boot of a whole region.

## Seeds in which a device dropped a right response

About one seed in 300 failed with "keeps dropping a response that is right" (309, 504, 764, 1458, 1542, 5017). We first blamed meters with steps of 100 mHz, which read
49.800 at a true 49.750, and wrote that down without tracing it. It was wrong: a command's frequency stops at 49.800, where the law saturates, so that sample contradicts nothing.

The seeds step to 49.900, and 900 ms later to 49.750. A meter that holds its value for 1 s can be one step behind throughout: it shows 50.000 against 49.900,
and then 49.900 against 49.800. The device can't tell a held value from a quiet meter's, and does right. The check allowed the meter's delay once for both steps.
It now asks that the response be right at every frequency that the meter may still show, and then allows 300 ms with no delay added. For quick meters it is unchanged.

The threshold of 50 mHz stays. A meter that is off by `e` needs one of at least `e` to keep a right response, and at most 100 − `e` to drop a wrong one, so 50 admits
the worst meters. The protocol now demands that accuracy, and no resolution.
