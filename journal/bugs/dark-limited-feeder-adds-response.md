# dark-limited-feeder-adds-response

**Found by** a tester of the clients and connectors. 0.5.0 is right after 4 s.

**Shown.** A region answers 49.91 Hz with its droop. One of its three feeders is held back by its limit, and then loses power. The others give 65 kW where 46 kW are asked, for over 30 s, without a mark.

**Promise.** `docs/concepts/power.md`: a droop asks its share of the headroom heard.

**Cause.** That of [revoked-feeder-doubles-response](revoked-feeder-doubles-response.md): the boost makes up for the dark feeder's tickets. Without a limit, nobody makes up for them.

**Fix.** The same.

**Test.** The case of this name, which has two feeders, and was wrong without the fix.
