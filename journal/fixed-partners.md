# Four fixed partners for each gateway

## The problem

Sealing writes a file for each pair of gateways and period, and the catalogue lists them all, in Raft and on every aggregator. Each pair also has a link and
a message for each commit. An owner spread its copies over up to 16 others, and was itself chosen by up to 16 more. So 66 gateways made 844 pairs, where 15 made 75.
Every region also had feeders on every gateway, so one slow gateway delayed all regions.

## How many

Fewer partners make fewer pairs, and each inherits more. The figures are from `partners_by_the_size_of_the_cluster` in the coordinator's tests, with three sites,
180 feeders of uneven sizes for each gateway, and 24 regions. Each cell has the pairs, and then the most that a gateway owns after the worst loss of a gateway and of a site, over its even share before.

| Partners | 6 gateways | 15 | 33 | 66 |
|---|---|---|---|---|
| As before | 12; 1.25, 1.50 | 75; 1.10, 1.50 | 342; 1.07, 1.63 | 844; 1.07, 1.75 |
| 8 | 12; 1.25, 1.50 | 62; 1.13, 1.58 | 135; 1.14, 1.59 | 266; 1.14, 1.59 |
| 6 | 12; 1.25, 1.50 | 47; 1.18, 1.60 | 99; 1.18, 1.52 | 198; 1.18, 1.51 |
| **4** | 12; 1.25, 1.50 | 31; 1.28, 1.60 | 66; 1.26, 1.51 | 132; 1.26, 1.51 |
| 2 | 6; 1.50, 1.50 | 15; 1.50, 1.50 | 33; 1.50, 1.50 | 66; 1.51, 1.51 |

A cluster must have room for a lost site anyway, which is 1.5. Four partners use half of that room for a lost gateway, so they cost no hardware. Two would use all of it at every restart.
Two also make rings, which need not be connected: after growing from 6 to 9, the three new gateways were each other's partners, and got nothing.
I had expected fewer partners to spread a lost site worse. At 33 and 66 they spread it better, because the old rule never looked at the sites of an owner's heirs.

## Which

| Option | Verdict |
|---|---|
| Lower the old limit from 16 to 4, and let partners follow from the placements | Not built. Every failover would rewire them, and a new gateway would find all others full |
| Keep the partners in the map | Not built. A new gateway would end only 2 pairs, but it is one more stored thing to repair and to migrate |
| Neighbours on a ring that goes round the sites | Not built. A new gateway shifts the ranks of its whole site, and load has to travel up to 16 partners far |
| Cells of six | Not built. No load can pass between cells, and most sizes leave a rest |
| **All possible pairs in a scrambled order, each taken if both still lack a partner in the other's site** | It needs no state, and depends only on the members |

Down gateways count as members. So a failure and a return make no new pair, which a test checks for a gateway and for a site.

## What it costs

Growth moves more copies than it did. Each cell has the pairs that end, and the new copies as a share of all feeders.

| Gateways | One more, 4 partners | With all as partners | Three more, 4 partners | With all as partners |
|---|---|---|---|---|
| 6 | 0; 13% | 0; 12% | 5; 67% | 0; 37% |
| 15 | 4; 18% | 0; 3% | 8; 36% | 0; 11% |
| 33 | 7; 13% | 0; 1% | 16; 28% | 0; 4% |
| 66 | 9; 8% | 3; 0.5% | 21; 18% | 27; 2% |

They are moves by choice, a twentieth of the feeders at a time, and only to gateways with room. Growth is rare, so that was accepted.

With one site larger by a gateway, the worst survivor of its loss owns 1.65 to 1.75, against 1.56 to 1.75 with all as partners. It has three partners there, and is relieved by choice afterwards.

The loss of two gateways with their disks is less likely to hit a pair: 132 of 2,145 at 66 gateways, against 844. If it does, it takes six times as many feeders.

## Even heirs

A copy goes to the partner with the least burden: what it holds, plus what it would inherit from this owner, times a weight. Weights from 1.5 to 8 changed the peaks above by at most 0.06.
From 2 on, four gateways in three sites held loads over 10% from the mean, so it is 1.5. Moves by choice go by the same burden, so heirs are even again after a long absence: 1.37 and 1.65 at 66 gateways.

## Regions

Once each pair has its load, the new feeders are dealt again, region after region, over bands of six neighbouring pairs. At 33 and at 66 gateways a region is then on at most 17.
Only the first placement does that. After three more gateways it is on 25 or 26, and on 24 to 28 after a site was away for too long for its feeders to go home.
A cluster of up to 18 gateways spreads every region over all, as it did.

## Old logs

Entries of Raft's log place new feeders while they are applied. A replay by the new rule would give another map than the one that the readings were written under.
So the old rule is frozen in `legacy/holders.rs`, for entries before format 4. It gave the same placements as the former code in 100 seeded lopsided clusters, whose digest a test keeps.
