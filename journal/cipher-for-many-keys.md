# The cipher for several keys at once

## The problem

Opening a reading and sealing its share of an ack were the largest part of a gateway: 96 of 405 ns in a profile of 0.6.0 on a busy Zen 4, with the waits for keys that fell into the cipher.
AEGIS-128L takes 144 rounds of AES for any short frame. The `aegis` crate does one round in an instruction. Processors with VAES do two or four, each with its own key.
No library uses that for *different* keys. AEGIS-128X uses it for one long message, and is another cipher.

## The roofline

Zen 3 and Zen 4 do four rounds in a cycle at any width, so a frame takes 36 cycles: 14 ns at 2.6 GHz, against 28 for the crate. A vCPU shares those units with its sibling.

## The options

| Option | Verdict |
|---|---|
| Reorder the crate's calls, so that frames overlap | Gained nothing [before](gateway-cost.md#tried-and-not-kept) |
| `aes::hazmat` | It has no VAES |
| Intrinsics under `#[target_feature]` | The prototype. Choosing a width took two `unsafe` calls |
| `multiversion`, which the project has | It clones one body for each target, so the body can't name an instruction |
| **`archmage`** | A token proves the processor's features, and loads take references. The crate has `forbid(unsafe_code)` |
| A third width of our own, for 128 bits | Left out. The crate does as well there, and firmware, ARM and older x86 then run only code that others maintain |

It is one macro of about 100 lines, for bodies of up to 32 bytes and no associated data. Batches of old readings are longer, and keep the crate.

## What it costs

`cargo run --release -p nordlicht-cipher --example speed` has all data in the cache. These are ns on a Zen 4, from a build without link-time optimisation. With its sibling busy, a vCPU took twice as long at every width.

| | The crate | Two keys | Four keys |
|---|---|---|---|
| Sealing a reading | 41 | 16 | 13 |
| Opening a reading | 49 | 18 | 13 |
| Sealing an ack | 41 | 17 | 13 |
| Opening an ack | 51 | 25 | 14 |

So four keys are at the roofline.

| A gateway, ns a reading | The crate | Several keys | Where |
|---|---|---|---|
| Sealing acks | 18 | 7 | Profiles on the busy Zen 4, 143,000 devices on a gateway |
| Opening, with the waits for keys | 60 | 25 | The same |
| The whole gateway | 341 | 253 | `fleet` with 2 million on a Zen 3, one run each. The host withheld 7 s from the first, whose other roles were a sixth dearer too |

## Why it is right

- Each width that the processor has is compared with the crate: 256 seeded cases of up to 13 frames in six lengths, a fuzz target, and the first vector of the cipher's specification. That is the only one with a short body and no associated data.
- Every bit of a frame and of its key is flipped, in each place of a group. That frame is refused, and its neighbours are not.
- A tag is compared by one `ptest` of the difference. A forged frame's plaintext never leaves the function.
- A machine without VAES tests only the crate against itself. CI must run on one that has it.

**A seat's key can change inside a train,** at its first frame under the next key. The prototype then still took frames that it had opened under the old one.
Now the loop for readings changes no key: a frame that fails waits until the loop has ended. Reports do change keys, so the rest of their group is opened again.

## What failed

**The first use gained nothing,** and on a Zen 3 made the gateway a fifth dearer. A group's keys were prefetched in one burst, which [the processor dropped](dropped-prefetches.md).
The interface for slices invites that. So the gateway uses `open_each`, which runs its caller's work inside the cipher's loop, four frames at a time.

**Keeping the rounds in a loop** ("Keep the cipher's rounds in a loop", reverted). The compiler unrolls all 144, and orders them in dependent chains, which I took for the cause of a slow benchmark. With a loop, four keys took 13 to 15 ns and two keys 16 to 21.
The benchmark had been slow because of its busy sibling.

**The mask of a short body was built on the stack,** with narrow stores and a wide load, which stalls. It is now a constant.
