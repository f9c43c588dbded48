# A clock that NTP can't bend, and a time that follows NTP

The fence assumes clocks within 1,000 ppm. `CLOCK_BOOTTIME` was chosen because it counts suspend, but NTP slews it, and chrony's
default top rate is 83,333 ppm.

| Option | Verdict |
|---|---|
| Tell operators to cap the slew | An ordinary install would stay unsafe |
| Notice a slew, and stop | It turns every correction into an outage |
| `CLOCK_MONOTONIC_RAW` alone | A lease would outlive a suspend |
| **That, plus `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`** | Taken. The two are slewed alike, so their difference is the time suspended |

The difference takes two reads, and a thread may be paused between them. Summed naively, the clock would jump about. Reading
`CLOCK_BOOTTIME` first makes every error negative, so the largest difference seen is the best one, and the sum never goes back.

## What that broke

Cluster time had kept UTC's rate only because NTP disciplined its clock. On the raw crystal, 50 ppm are 26 minutes a year. So the two
changes had to come together.

Each coordinator gossips cluster time less its wall clock, and all slew by what a majority of *all* voters shows. The plain median of
those heard was the first idea, but with one of three down, one wrong clock would have been half of the vote.

| Rate | Verdict |
|---|---|
| Step | A reading's identity is its date |
| 200 ppm | It can't keep up with every clock that NTP accepts |
| A fixed 500 ppm | Jitter of a millisecond would swing the rate fully, and devices correct their dates only when they greet |
| **A twentieth of the difference each second, at most 500 ppm** | Taken. A crystal that is 50 ppm off leaves 1 ms |

A second takes about 35 minutes, and an hour 83 days. So a cluster that is founded on a wrong date stays wrong for long, and says so.
The rules for a blackout are untouched: they decide where time resumes, and this only moves a time that is sure.
