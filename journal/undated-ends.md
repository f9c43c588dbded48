# A tentative time ends nothing

After a power cut, cluster time goes on from the coordinators' last mark until a device is heard. Gateways ack without coordinators, so saved readings can be far later than that.
The catalogue used this lower bound as the present in eight places: it ended tenures, losses and doubts there. Six bugs came of it, among them [a loss in silence](bugs/tentative-time-cuts-loss-short.md).

| Option | Why not |
|---|---|
| Check no gateway until the time is sure | A cluster without devices could then answer no query, and a restore could not be rehearsed |
| Go by the last reading that a gateway reports | The disk that had the later ones is the one that is gone |
| Stretch, at the step, whatever was made near the tentative time | That was the way for restores. It guesses from dates, and until the step the answers are wrong |
| End at `NEVER` | For a tenure that means "has not parted", so the leader would part it again in every round |

**Chosen:** while the time is tentative, the present is a window 100,000 years ahead. Every rule works on it unchanged, margins too. At the step, one function moves all ends beyond that window to the true time.
A start at a tentative time thus leaves the same catalogue as a start at the moment of the step. Aggregators of 0.5.0 need to know nothing of it.

Starts need no such care, since an early start only widens a doubt. The one exception is the start of a comparison: see [empty-disk-passes-for-whole](bugs/empty-disk-passes-for-whole.md).

`date_restore` stays. Old entries need it, and format 5 can begin in the middle of a tentative time.
