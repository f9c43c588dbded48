# unprompted-device-stops-late

**Found by** the second reader of [revoked-device-stops-late](revoked-device-stops-late.md), whose fix had left it.

**Showed:** a revoked device's gateway has missed the revocation, and no prompt reaches the device. All five from each relay are lost, or over 70,000 of a relay's devices are revoked at once.
On a long ticket it then obeyed until its next turn, for up to 43 s, where 23 are allowed.

**Cause:** the news travelled apart from the commands, so a device could get those without it.

**Fix:** for 43 s after a seat of its region has ended, every command has a *recall*. A device that reads one greets every 20 s, whatever its ticket, and is turned away.
So a device that obeys has heard the news. The recall is a count of no tickets, which firmware of 0.5.0 passes over.

**Wrong guess:** that only ending long tickets could do it, which doubles most hellos for good.

**Weighed:** a spare bit of `classes` needs no room. But programs compare that whole byte, as the outside check and the drills' record do.

**Cost:** 8 bytes in each command, and twice the hellos from devices with long tickets, for those 43 s. A controller that has just started recalls too, if any seat has ever ended.
It needs new firmware and relays: the refusal of a relay of 0.5.0 names no version, so beside a dead relay it still leaves 120 s. A feeder that has more rolls than a command can name gets no recall meanwhile.

**Tests:** `a_revoked_device_that_no_prompt_reaches_is_recalled_by_the_commands`, which [replaces](../changed-tests/recalls.md) the known issue's test and took 39 s without the fix,
and `after_a_revocation_commands_recall_the_devices_until_each_has_had_its_turn`, which failed too.
