# late-returns-cut-reserve

**Found by** a tester of keys and deployment, on 0.6.0.

**Showed:** all servers restarted, while the relays' last 3 s of datagrams to the controllers arrived once more, 3 s late. 10 s later the reserve was 78 and 77 of 120 kW, and full activation gave 78 kW. With duplicates up to 25 s late, a second restart left 52 kW for over 18 s. Duplicates that came after the reserve was back did no harm. It errs on the safe side, and the reserve says so.

**Cause:** by reading, the new controller takes the return of a relay's former start for the last old one, and adds it to the new returns (`core/src/census.rs`).

**Open.** No fix has been tried. The tester suggests passing over a return of a relay's former start, unless a command of this controller or a passed-on return names its roll.

**Test:** the timed case of this name.
