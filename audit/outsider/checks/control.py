"""Commands are fenced, timely and as ordered."""

from .promise import IN_DISPATCH, IN_ORDER, QUIET, Promise, one

OWED_RENEWAL = """select unit, c.t, hold_until from obeyed c, measured m
    where c.t > m.t0 and hold_until < m.t1 and not voteless(c.t, hold_until)
    and not exists (from outages o where hold_until between o.t0 and o.t1)"""
OWED_COUNT = """from (from commands semi join (from units where steady) using (unit)) c, measured m
    where valid and c.t between m.t0 and m.t1 and not voteless(c.t - 8000000, c.t)
    and not exists (from outages o where c.t between o.t0 and o.t1)"""
IN_TURN = "over (partition by region order by epoch, seq)"
EARLIER = "over (partition by region order by epoch, seq rows between unbounded preceding and 1 preceding)"
CONTROL = [
    Promise(
        "pairs",
        "Commands are signed, (epoch, sequence) rises, and no pair names two commands",
        """select t, region, epoch, seq from signed qualify versions > 1 or t < max(signed_after) over (
               partition by region order by epoch, seq rows unbounded preceding)
           union all select t, region, epoch, seq from commands where not signed""",
        [f"update commands set crc = 0 where {one('commands')}", "update commands set seq = 1000000 where seq = 2"],
    ),
    Promise(
        "fenced",
        "No device could accept a deposed controller's command once any device has the successor's",
        "from handovers where old_deadline >= t",
        ["update commands set deadline = deadline + 600000"],
        "from failovers",
    ),
    Promise(
        "takeover",
        "A standby commands within 500 ms",
        "from takeovers where took is null or took > 500000 + stood",
        ["update commands set t = t + 2000000"],
        "from takeovers where stood < 1000000",
    ),
    Promise(
        "on-time",
        "99% of devices have their command within 100 ms of a step, or 600 ms in a failover (needs a quiet machine)",
        f"""select null as t, failover, quantile_disc(ms, 0.99) as p99 from answers where not noisy and exists ({QUIET})
           group by all having p99 > if(failover, 600, 100) union all select null, null, null
               where not exists (from answers)""",
        ["update commands set t = t + 100000"],
        QUIET,
    ),
    Promise(
        "law",
        "Without an order, commands follow the law at a frequency of the last 600 ms, while my devices vote in time",
        f"""from signed c where applied and c.t > (select t0 from measured) and not {IN_ORDER}
            and (classes != 15 or not coalesce((
                select if({IN_DISPATCH}, c.response, c.activation)
                    between min(s.activation) - 40 and max(s.activation) + 40
                from steps s where s.region = c.region and s.t0 < c.t and s.t1 > c.t - 600000), false))
                and not exists (from lags l where l.t1 - l.t0 > 100000 and l.t0 < c.t and l.t1 > c.t - 600000)""",
        ["update commands set response = 1000 where seq % 5 = 0"],
    ),
    Promise(
        "no-revert",
        "No device reverts while a controller can serve it, and my devices vote in time",
        """select hold_until as t, unit, next_t - hold_until as for_us from obeyed c, measured m
           where hold_until < next_t and next_t > m.t0 and hold_until < m.t1
           and not exists (from outages o where hold_until between o.t0 and o.t1
               and (next_t < o.mended + 10000000 or next_t = m.t1))
           and not voteless(c.t, hold_until)""",
        [
            f"""delete from commands c using ({OWED_RENEWAL} order by hash(c.t), unit limit 1) h
                where c.unit = h.unit and c.t > h.t and c.t <= h.hold_until"""
        ],
        OWED_RENEWAL,
    ),
    Promise(
        "counted",
        "No running device loses its order for want of a ticket, while a controller can serve it",
        f"select c.t, unit, region, epoch, seq {OWED_COUNT} and not applied",
        ["update commands set applied = false where seq % 5 = 0"],
        f"select 1 {OWED_COUNT}",
    ),
    Promise(
        "stamps",
        "Each stop and arming has a higher stamp than the one before, and no device stays held after a resume",
        f"""select t, region, epoch, seq, switch, stamp from signed
           qualify switch != lag(switch) {IN_TURN} and stamp <= max(stamp) {EARLIER}
                   and (switch, stamp) != (2, 0)  -- A restore's own stop has no stamp.
               or (switch = 0) != (classes != 0)
           union all select t, region, epoch, seq, switch, held_by from commands c
           where valid and held_by > 0 and not {IN_ORDER}""",
        ["update commands set stamp = 5", "update commands set held_by = 5"],
        "from orders where activation is null",
    ),
    Promise(
        "reverts",
        "No order holds for over 2 s from its signing",
        "select t, unit, epoch, seq from commands where applied and hold_until > signed_after + 2002000",
        ["update commands set hold_until = hold_until + 100000"],
    ),
    Promise(
        "orders",
        "An order that succeeded binds every command signed later, reaches every device, and holds until it is lifted",
        """select t, name, region, unit from ordered
           qualify not obeys and (signed_after > done or t > done + 300000 or bool_or(obeys) over (
               partition by name, asked, region order by epoch, seq range unbounded preceding))
           union all select done, name, region, unit from (from orders join units using (region) where steady)
           anti join (from ordered where obeys) using (name, asked, unit)""",
        ["update commands set classes = 7, extra = 1 where seq % 2 = 0; update orders set done = asked"],
        "from orders",
    ),
]
