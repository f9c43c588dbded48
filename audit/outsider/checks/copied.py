"""The copies that other platforms get are whole: a follower's rows, the open files, and each device's energy."""

from .promise import VALUES, WINDOW, Promise, fact, one

ROW = f"{VALUES}, feeder, region"
LAKE_ENDS = "(select (max(ms) // 3600000 + 1) * 3600000 from in_lake)"


def differing(theirs: str, mine: str) -> str:
    return f"""select null as t, 'lacking' as how, *
        from (select {ROW} from {mine} except all select {ROW} from {theirs})
        union all select null, 'too many', * from (select {ROW} from {theirs} except all select {ROW} from {mine})"""


COPIED = [
    Promise(
        "followed",
        "A follower that is often killed delivers each reading of the last export once, and nothing else",
        differing("followed", "exported"),
        [f"delete from followed where {one('followed')}", "insert into followed from followed limit 1"],
    ),
    Promise(
        "promptly",
        "It does so within 5 s of the ack, unless a server is in trouble",
        "from followed_in_calm where ms > 5000 and not voteless(t, t + ms * 1000)",
        ["update followed set t = t + 5000000; delete from lags"],
        "from followed_in_calm",
    ),
    Promise(
        "revised",
        "A follower of windows delivers no revision twice, and its last row of each window equals my sums",
        f"""select {WINDOW}, my_revision from (from compared where via = 'followed'
                qualify row_number() over (partition by id, window_start order by t desc, revision desc) = 1)
                where not same or stale and my_revision > 0
            union all select null, 'follower', 'missing', kind, id, window_start, 200, null, null, null, revision
                from (from sums where kind = 'feeders' and window_end - window_start = 200)
                anti join (from served where via = 'followed') using (id, window_start)
            union all select max(t), node, 'twice', kind, id, window_start, 200, stale, final, revision, null
                from served where via = 'followed' and not stale group by all having count(*) > 1""",
        [
            "delete from served where via = 'followed' and window_start % 7 = 0",
            "insert into served from served where via = 'followed' and not stale and id = 0 limit 1",
        ],
    ),
    fact("no-gaps", "A follower names no gap, since no plan destroys both copies of anything"),
    fact("lake", "`export --final` writes every closed hour, and names no loss"),
    Promise(
        "open",
        "The open files have each saved reading of their hours once, and nothing else",
        differing("(from in_lake where region != 3)", f"(from exported where ms < {LAKE_ENDS})"),
        ["delete from in_lake where device = 0", "insert into in_lake from in_lake where device = 0 limit 1"],
        "from facts where name = 'lake'",
    ),
    Promise(
        "energy",
        "A device's energy is the sum of its readings, and the rest of its enrolled time is a silent gap",
        """with mine as (
               select device, feeder, w * 200 // 900000 * 900000 as start, sum(interval_ms) / 1000 as my_covered_s,
                   sum(greatest(watts, 0) * interval_ms) / 3.6e6 as my_drawn_wh,
                   sum(greatest(-watts, 0) * interval_ms) / 3.6e6 as my_fed_in_wh
               from counted group by all),
           owed as (
               select source, start, device, feeder,
                   sum(greatest(0, least(w1, start // 200 + 4500) - greatest(w0, start // 200))) / 5 as enrolled_s
               from roster, (select distinct source, start from energies) where feeder % 4 != 3
               group by all having enrolled_s > 0)
           select null as t, * from owed full join energies using (source, start, device, feeder)
           left join mine using (start, device, feeder)
           where enrolled_s is null or covered_s is null or abs(covered_s + gap_s - enrolled_s) > 1e-6
               or gap_s < 0 or (gap_s > 0) != (gap_cause is not distinct from 'silent')
               or device not in (select device from units where doubled) and (
                   abs(covered_s - coalesce(my_covered_s, 0)) > 1e-6 or (drawn_wh is null) != (my_drawn_wh is null)
                   or abs(drawn_wh - my_drawn_wh) > 1e-6 or abs(fed_in_wh - my_fed_in_wh) > 1e-6)""",
        [
            "update energies set drawn_wh = drawn_wh + 0.001 where device = 0",
            "delete from energies where device = 0",
            "update energies set gap_s = gap_s + 0.2 where device = 0",
        ],
        "from energies",
    ),
]
