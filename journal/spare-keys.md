# Replacing the devices' keys

Every gateway holds the telemetry master key, and every relay the control master key. Up to 0.4, the theft of one meant flashing the whole fleet.
The new keys must not follow from what the thief has, even if the thief records all traffic. A device that was off for a month must catch up.

## Options

The figures are arithmetic, for 20 million devices. Only the last option was built.

| Option | On the device | To hand out for one rotation | Firmware's new work | Rotations |
|---|---|---|---|---|
| Send new keys under the old ones | Nothing | Nothing | One frame | Useless: the thief reads them |
| A third key that only the operator derives. The operator seals each device's new keys, and relays deliver them | 16 bytes | 960 MB, split over the relays by a placement that changes, and more after each enrolment | One frame, and two keys to save | Any number |
| An X25519 key and a certificate on the device. Servers encrypt new keys to it, and sign them | About 130 bytes | One certificate | A key exchange, a chain of signatures, and one exchange with each role | Any number |
| **Spare keys in flash. The signed key list names the generation** | 512 bytes | One master key for each role | None but an index | 16 for each flashing |

The second was the first guess, and protocol 3 had a frame reserved for it. Its cost is not the cryptography: relays would own a large state for the first time, and the operator's
machine would take part in every enrolment. The frame is deleted.

The last needs no new frame, and no secret travels. The generation is the high byte of the key list's number, which every hello already has in its clear header. So a relay can tell a device
with ended keys from a forgery, and sends it the list without opening anything. Such answers are limited to 10,000 a second for each relay, since anyone can ask for them.

The price is a limit. Sixteen thefts in a device's life seemed enough, and 32 spares would have doubled the 1 kB that they add to each line of `device-keys`.

## Servers

A gateway still keeps one key for each seat. During a rotation it has the next beside the table, tries it only when a frame fails to open, and then keeps it. A seat never goes back, so a
replayed old frame can't turn its acks to the old key, and the count of such seats is what `status` shows. The hot loop has no new work.

A device can't open an ack that was sealed just before it changed. The next ack repeats it, so nothing is resent.

A meter's lot for the panel comes from its control key, so the panel changes with the keys, and a thief no longer knows it. Devices greet at once after the change, or the old members would leave
before the new ones knew their ranks.

## What it can't do

A thief who can reach a device can give it false relays, and answer its hellos from then on. It never hears the list until it restarts, or for good if the thief is on its path. The same has always held for the command key.

## What a second reader found

The derivation held, and two mistakes of an operator did not. The spares' secret was at first drawn at random by the first `init` of 0.5. After a restore of 0.4's `admin/`, `init` drew another without a word, and the next
rotation would have sent every device to keys that no server had. It now follows from the root key, which 0.4 has already, and there is nothing new to back up. And a 17th rotation went through, and shut the fleet out. It is now refused.
