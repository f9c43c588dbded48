# prequalify-misjudges-a-gap

Found by reading d6c552e5, and not reproduced.

That commit lets a test go on without up to 3% of its windows, wherever they lie. Two rules of FCR-D take the mean of only 0.6 s, which is NaN if those three windows are missing.

| The gap lies | Outcome |
|---|---|
| 7.5 s after the fall | The power is NaN, so a sound fleet fails, where the test should be void |
| At the nadir | `min` turns NaN into 0.5, the most lenient value, so too much energy after the nadir can pass |

The summary doesn't say that windows were left out. The log shows it, by the missing rows. A fix would void a test that lacks two neighbouring windows, and print the count.

**Fixed.** Each rule now demands the windows of its own span, but for one and a thirtieth, or the test is void. Voiding it for any two neighbours would have thrown an hour away for a gap that no rule looks at.
