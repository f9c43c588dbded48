# A folder names its format, and is held by its handle

Three bugs lost acked readings because a node took a folder for what it was not:
[a later format](bugs/later-format-not-refused.md), [the way back](bugs/way-back-destroys-readings.md) and [a late mount](bugs/late-mount-overwrites-log.md).

## The format

The hard part is that 0.4 and 0.5.0 are released, and must refuse a folder by code that they already have.

| Option | Outcome |
|---|---|
| A file `FORMAT` | Released nodes ignore it |
| Refuse any block of an unknown version | The checksum doesn't cover that byte, so one flipped bit would keep a gateway down. It also says nothing of windows or the command log |
| A second empty file, `owner.format-N` | Chosen. Released nodes refuse any second `owner.` file before they write. A name can't be torn, and needs no block on a full disk |

0.4 and 0.5.0 have the same check, so no name stops only the first. The price is that a gateway can't go back to 0.5.0 with its folder, only with an empty one.
Their message is also misleading, so the manual quotes it.

Coordinators get no such file. Their log has named its format since 0.2, and raises it only when all of them can read the next. A mark at the start would end their way back sooner for no gain.

The log also refuses two sound blocks that name the same later version. That covers files which were copied without the empty ones.

## The mount

`RealDisk` now does everything through the handle that it has locked. What should a node do when its path then leads elsewhere?

| Option | Outcome |
|---|---|
| Compare the path with the handle before each call | A mount can still come between the two |
| Always stop, or start again | Two gateways that started without their disks ack readings into the hidden folders. If both leave those together, the readings have no copy |
| Never | Coordinators wait for a log that is already there, and a loss stays named |
| Start again if the new folder is named as this node's, and the hidden one has no readings | Chosen. A gateway with readings [brings them along](bugs/displaced-pair-hides-readings.md) first. Any other case raises `DiskDisplaced` |

The outside check fails a dead disk's calls by their paths. It now fails `openat`, `renameat` and `unlinkat` too, or this change would have made it kinder.
