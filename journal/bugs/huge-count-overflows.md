# huge-count-overflows

- **Showed:** a history file whose header claims over 2⁵⁴ readings, under a valid checksum, panicked a debug build at its start. A release build could fail to ask for the chunk's megawatts. Found by the fuzz target `history`. No node writes such a header.
- **Cause:** `Balance::falls_short_in` multiplied the count unchecked.
- **Fix:** the product saturates.
- **Test:** `a_chunk_without_megawatts_falls_short_whatever_count_its_header_has` in `crates/aggregator/src/balance.rs`, and the fuzzer's input.
- **Cost:** none.
- **What failed:** nothing.
