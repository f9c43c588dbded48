# The cipher, and what a frame costs to open

## The problem

Every reading is opened under its device's own key, and every ack is sealed under it. At 4 million readings a
CPU-second the whole system has 250 ns for a reading. Frames are tiny, so a cipher's set-up is its whole cost,
and 300,000 keys don't fit a cache.

## Options

`benches/ciphers.rs` (in 1b8251e, since removed) sealed under 300,000 keys. An ack is an empty text. Six runs
on a busy Xeon:

| Cipher, library | Bytes kept for a key | Ack, ns |
|---|---|---|
| **AEGIS-128L**, `aegis` | 16 | 27 to 37 |
| AES-CCM, `ccm`, key expanded each time | 16 | 137 to 203 |
| AES-CCM, kept expanded | 176 | 102 to 147 |
| AES-GCM, `ring`, expanded each time | 16 | 181 to 213 |
| AES-GCM, kept expanded | 544 | 133 to 252 |
| ChaCha20-Poly1305, `ring` | 32 | 181 to 186 |

The same benchmark's column for 6-byte texts ranked them the same way (AEGIS 161 to 339 ns, the rest 438 to
751), but every figure in it was far too high: in the gateway's profile AEGIS opens a reading in about 45 ns.
I blamed cache misses on the scattered keys, and was wrong, since keys in order changed nothing. Half of the
samples fell in the benchmark's own loop. I did not find out why, so that column is only a ranking.

AEGIS has no key schedule, so a seat's whole state fits half a cache line. The crate's C back end picks AES
instructions at run time. Its pure Rust back end was faster (35 against 47 ns) when built with
`target-feature=+aes`, and took 2,900 ns without, so it can't serve a build that runs on any machine.

## Decisions around it

- **The header is the nonce.** No associated data, which saves a round, and a retry is the same bytes.
- **An ack is all header.** Two acks with one nonce are the same ack, so gateways need no shared counter, and a
  takeover can't reuse a nonce.
- **One ack covers up to four windows,** and a feeder commits every 400 ms. That halves the acks.
- **Open all of a datagram, then accept.** The library pads a short text on the stack and loads it back wide.
  That load waits for every earlier store, and the stores of the previous reading missed the cache. Opening
  took 130 ns in the profile; with the loops apart, 44.

## Not done

Opening four frames at once with 512-bit AES instructions might bring 45 ns down to 15. No library offers
that across different keys, and we write no cipher code of our own. It is the largest single saving left.

Sources: the `aegis` 0.9.23 crate, its README and `aegis128l_common.h`.

## The Rust back end, after all

A manifest can choose a feature by the target's instructions. So a build that may assume AES gets the Rust back end, and any other build keeps the C one. The slow case can't arise.
The best of 3,000 passes over 1,000 keys, on a Zen 5 at 3.1 GHz, in ns:

| | Seal an ack | Seal a reading | Open a reading |
|---|---|---|---|
| C | 30 | 35 | 47 |
| **Rust, x86-64-v2 with AES** | 32 | 35 | 37 |
| Rust, x86-64-v3 | 31 | 35 | 38 |
| Rust, with fat LTO or `-import-instr-limit=1000` | 29 | 32 | 36 |
| That, with the next frame's set-up before this one's end | 27 | | 34 |
| Rust, eight set-ups and then eight ends | | | 60 |

An ack is 136 rounds, and the processor does two a cycle, so 22 ns is the floor. The gain is all in opening, where the C code copies and compares through calls.

**With 16 codegen units it gained nothing** in a running gateway (285 ns against 292). The library's functions are not marked inline, so the length of the text is a constant only where a crate
is one unit and opens one length. The release profile has one unit, and then the gateway took 259. Measure with it.

AVX2 added nothing, here or in the encoder, so the build asks only for what every processor with AES has. Some hypervisors offer no more by default.
