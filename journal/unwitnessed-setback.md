# A folder that went back, with no witness

## The problem

In seeds 468 and 1039 of the [stories](stories.md), acked readings are gone after a restore and no loss is named. A gateway is on an old snapshot, or on the folder that it had left. Its partner's disk is gone, and no memo or saved count is from after that folder's last write.
The question was whether the cluster could know.

## The proof

Take a cluster up to a moment T, with a backup from before T.

| World | After T | The disks at the restore |
|---|---|---|
| Sound | Everything loses power at T | The gateway's folder as of T. The partner's and the aggregators' are empty |
| Snapshot | Readings are acked. Then the power fails, and the gateway's disk is put back to T | The same |
| Other folder | The gateway restarts on another folder, and acks readings there. Then the power fails, and the first folder is mounted | The same |

The devices lose power too, and keep no acks. So the servers start from the same bytes, and hear the same. They must give the same answers, yet only the first world has lost nothing.
An old copy that withdraws a loss is the same pair: the folder of T returns late, and is the whole lost disk in one world and an old copy in the other. Aggregators that keep their disks, but saved nothing after T, change nothing.

`the_time_after_a_lone_folders_end_is_named_with_or_without_a_witness` plays the three worlds from one seed.

## Doubting instead

A mark can only go on all three worlds.

| Option | Outcome |
|---|---|
| No mark | Release 0.6.0. An outside test then [lost 64 of 64 readings](bugs/unwitnessed-setback.md) in `final` windows |
| A `possible` loss for all undone time that rests on one folder | No restore with a dead gateway would ever become `final`, though its partner is sound |
| **The same, only from the folder's last reading to the restore** | Chosen. In the sound world that time is the outage. Nothing withdraws the loss, and two gateways that both went back in their own folders still pass unless an aggregator has counted more |
| A `possible` loss from the last reading at every restore | It covers all, and so says nothing that the restore itself doesn't |

## What would narrow it

Only a further witness does: memos with each log's length, written every few seconds, or devices that stay on and tell their last ack. Each leaves the same proof for the worlds in which that witness is gone too.
