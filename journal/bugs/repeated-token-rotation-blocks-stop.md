# repeated-token-rotation-blocks-stop

**Found by** a tester of the operator's tools, at 81c3d423.

**Showed:** run `rotate tokens` three times, as `links`, `command` and `devices` need, before the restarts. `emergency-stop --dir` then exits 2 with `THE STOP IS NOT CONFIRMED`, and all devices obey on.
`status --wait` fails too, and `deploy/machines roll` needs that before it restarts a node. No token that the nodes take can be made any more.

**Promise:** the changelog, "A change of keys can be repeated after any slip", and operating.md, that the stop with `--dir` needs only a majority of coordinators.

**Cause:** `rotate_tokens` in `runtime/src/provision/keys.rs` keeps two former keys, and drops the oldest without a word, although the nodes may have no other.

**Fix:** before it forgets a key, `rotate tokens` shows the coordinators a token of the keys that would stay, and refuses if one takes it for forged. Keeping more keys would not do, since nodes check three signatures at most.

**Not covered:** nodes that are down or out of reach meanwhile, and aggregators that alone are three keys behind. Those need their files and a restart by hand. The stop works with any majority of coordinators that were asked.

**Test:** the case `repeated-token-rotation-blocks-stop`, which fails without the fix.
