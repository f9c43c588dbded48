# How far one device is believed

Control summed whatever devices said. One figure in mW then overloaded a feeder, or took a region's response. Up to 0.5.1, nothing stated a rating to check a figure against.

## Power

| Option | Outcome |
|---|---|
| Clamp a claim, and give its ticket | On paper. An honest large device would push uncounted |
| Clamp a reading | On paper. What is left still calls for relief that nobody needs |
| Hold a device against its neighbours | On paper. One large site among homes is common, and tests have it |
| Hold its claim against its measured response | On paper. A device that has every figure in mW agrees with itself |
| Hold it against its feeder's line | Built first, as below |
| **Hold it against a rating of its feeder** | [Built](#the-rating) |

At first a device was believed up to twice the higher of its feeder's limit and the default, and at least up to 100 kW. Twice the limit takes a feeder from one limit to the other, so no more can be of use.
The default counts too, since an operator may set a limit far below a real device's power in order to curtail it.

That alone [hid an honest solar park](bugs/lowered-limit-hides-large-device.md) whose limit was lowered. So a device is also believed if its headroom only takes its baseline back within the bound.
An inverter with both figures in mW says just what that park does, so such a device is [believed only for its own relief](bugs/wrong-unit-curtails-feeder.md).

Relays give no ticket beyond that, count the claim in `relay_refused_claims`, and log the device. Gateways leave such figures out of loads and of delivered megawatts.

**Cost:** an honest battery or uncontrollable load beyond the bound is neither steered nor relieved until the limit or the default is raised. A false figure within the bound is still believed, and on a feeder of 125 homes or more that is any valid reading.
Loads take a few more vector operations for each seat, which was not measured.

### The rating

The formula tied belief to the limit, so each change of a limit changed who was believed, and it took four bugs to patch that. On a feeder of 125 homes it believed any valid reading.
No formula can work, since a park of 800 kW and an inverter of 800 W in mW send the same bytes. So the operator says which it is: `largest_device_w`, 100 kW unless it is set.

| Choice | Why |
|---|---|
| For each feeder, not each device | The roster would grow for every device, and relays and gateways would look one more thing up. Parks are few |
| A larger device caps pushes, and causes no relief | If it is real, a push would add to an overload. If it is not, relief would make one |
| Its hello stays in the register | So both relays name it, and it caps pushes for ten minutes of silence, like any other |
| 1 MW until format 6 | No order can be logged during an upgrade, and 100 kW would free every real park until its end |
| The cluster file's ratings are logged with format 6 | An order just after the upgrade would leave a park uncurtailed until it came |
| At least 11 kW | A rating in kW would take every device's ticket |

A cluster of 0.5.1 curtailed a park of 300 kW to 140 kW, and was upgraded node by node with that rating in its cluster file. Its feeder was never over the limit, by samples every 100 ms, and the rating and a quorum of 10 were logged.
That was one run, and no test plays it. The first try at the cluster file failed twice over: a node's config can't have numbers as keys, and `init` refused any change to `[fleet]`.

**Cost:** a real park that nobody has rated is not curtailed. Its feeder is marked, and `status` names the device. On a rated feeder, a wrong unit within the rating is believed.

## Energy

Each store gives only its own power, so a few large ones don't make a fleet last. Relays sort a region's stores into bands by how long each lasts, and send those once a second.
None counts for longer than two to four times what the sold power lasts. Where over a quarter of the power is sold, that quarter decides, so stores that last 10 to 200 minutes count in full. With nothing sold, all count.

The first version always went by the quarter, in the relays, and needed no new message. It [called a fleet empty](bugs/few-full-stores-count-as-empty.md) whose few full stores could carry its sale.
