# Changed tests: invitations and renewals

All are in `crates/relay`.

| Test | What changed, and why |
|---|---|
| `a_bounded_number_are_invited_…`, `a_genuine_vote_is_passed_on_once_…` | They demanded that the last rank is never invited, which is [the bug](../bugs/large-enrolment-ends-control.md). An invited one's vote must now be passed on, with its true rank. Any other's must still be dropped, and the bound is still 1,024 |
| `only_a_device_that_has_many_neighbours_…` | Its devices without a vote were those of the last rank. Others now take the invitations first. It demands the same of each device, and sees more long tickets |
| Five tests of turns in `relay/fan_out.rs` | They demanded that a relay leaves out every other renewal, which is [the bug](../bugs/mute-relay-loses-renewals.md). Each now demands the same split between the early copies and those in spare time. The demand for a device that has just greeted is gone, since every device gets every renewal |
