# standby-keeps-old-frequency

**Found by** the outside check's plan `resting`, on d6c552e5. No release had it.

**Seen.** In a region of 24,000 meters, a site was lost a second after a step of 85 mHz. The next holder sent nothing for 1.4 s, and then commanded the level from before the step.

**Cause.** [Resting members](../resting-members.md) are silent while they agree with their last command, and every controller took that silence for its *own* estimate.
A step makes them speak only until the holder's command reaches them, and a standby polls every 60 ms. One that did not prove the step from that burst had no way left:

- Among all members, the silent 71% counted against the move.
- The poll of those bound to vote was not allowed to move the estimate by over 30 mHz.
- The census listed every member, and counted those whose turn was over 270 ms ago as missing.

It could only doubt its estimate, which explains the silence. The next step took the frequency back over half of the old level, which ended the doubt.

The model had no standby, and no lost commands. With them it showed three more cases:

- A controller that started among resting members began at 50 Hz, and could stay there.
- A holder whose commands were lost missed a step back to what the members had last been told.
- On a controller that was behind, the silent members seemed to have stopped, since no bound vote agreed with it. That left the liars: with only the first two fixes below, 45% that send early and withhold their bound votes won 35 runs of 64.

**Fix.** No controller can know what each member was last told, so none relies on it.

1. The bound votes, which no command changes, prove a move of any size. One of over 30 mHz needs a lead of 7.1 √`n` in place of 5 √`n`, which squares the odds against liars. The cap had been there to deny them a second chance.
2. While members rest, the census polls those that never do.
3. Any bound vote shows that silent members may still run, unless resting members are speaking up for that value. The same liars now win 0 runs of 100.

| Other options, on paper | Why not |
|---|---|
| The holder tells its standbys its estimate | It needs a new message, helps neither a cut-off standby nor a holder whose commands are lost, and spreads a wrong estimate |
| Standbys poll as often as the holder | One that misses the burst is still stuck |
| No member rests | Sound, but it nearly doubles the relays' work |

**Tests.** The last five of `crates/controller/tests/estimator.rs`, from `a_standby_follows_a_step_that_the_resting_members_were_told_of` on. All failed before.

**Cost.** In the model's table (`--example estimator : 16 12000`) one figure changed: the slowest step just as 70% of the meters go off takes 57 ms in place of 56. No row of liars changed.
