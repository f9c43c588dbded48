# decimal-comma-spills-into-note

**Fixed. Found by** a tester of the clients and connectors. 0.5.0 has it too.

**Shown.** Under the header `region,product,from,until,mw,note`, a row ends in `0,05,`. It is booked as 0 MW, which also turns the region's droop off. `schedule load` says "The present reserve covers every commitment".

**Promise.** `docs/operate/products.md` gives `2,5` as a form of `mw`, and a bad row is named.

**Cause.** `Header::row` in `crates/sheet` allows more fields than the header has, if the last are empty. So the decimals pass for the note. A row without the last comma has no field too many, and only its digits in the note show the slip.

**Fix.** In a file with commas, a whole `mw` or `trigger_hz` that is followed by a note of nothing but digits is refused. In a row of the header's width, over three digits still pass for a note, such as an order's number: that row is sound CSV.

**Cost.** A short number as a note needs `2.0` before it, not `2`.

**Test.** The case of this name, which is wrong on the build before.
