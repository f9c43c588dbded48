"""Readings are saved once, and claims about their copies are true."""

from .promise import VALUES, Promise, one

SAVED = [
    Promise(
        "saved",
        "Every acked reading is exported, with its values",
        f"""select acked as t, unit, feeder, {VALUES} from readings anti join exported using ({VALUES})
            where acked is not null""",
        [
            "delete from exported where device = 0",
            f"update exported set watts = watts + 1 where {one('exported', 'device = 0')}",
        ],
    ),
    Promise(
        "once",
        "Nothing is exported twice, invented or invalid",
        f"""select null as t, * from (select {VALUES} from exported except all select {VALUES} from readings
            where valid)""",
        ["insert into exported from exported limit 1", f"update exported set device = -1 where {one('exported')}"],
    ),
    Promise(
        "enrolled",
        "A reading is acked and exported only on the feeder that its device was enrolled on then",
        """select acked as t, device, ms, feeder, acked_on from readings where acked is not null
            and acked_on is distinct from feeder
           union all select null, e.device, ms, r.feeder, e.feeder from exported e
               left join roster r on r.device = e.device
           and w >= w0 and w < w1 where e.feeder is distinct from r.feeder or e.region != e.feeder % 4""",
        [
            f"update exported set feeder = feeder + 4 where {one('exported')}",
            f"update readings set feeder = null where {one('readings', 'acked is not null')}",
            f"update readings set acked_on = acked_on + 4 where {one('readings', 'acked is not null')}",
        ],
    ),
    Promise(
        "verdicts",
        "Every reading gets its true verdict: valid ones of enrolled devices are saved, and refused ones are not",
        """select t, unit, device, feeder, ms, valid, acked, refused from readings r
           where acked is null and refused is null and dropped is null and feeder is not null
               or acked is not null and not valid
               or refused = 1 and (refused_at - t) / 1000 + (select coalesce(sum(ms), 0) from leaps l
                   where l.t between r.t and refused_at) < 599000
               or refused = 2 or refused = 3 and valid and not doubled
               or refused = 4 and feeder is not null
                   and not exists (from roster o where o.device = r.device and o.ended = 'revoke' and o.w1 <= r.w)
           union all select t, unit, device, r.feeder, ms, valid, acked, refused from readings r
               semi join exported using (device, ms, mhz, watts)
           where refused > 1 and acked is null and not (refused = 3 and valid and doubled)
           union all select t, unit, device, feeder, w * 200, null, null, verdict from acks join units using (unit)
           anti join (from sent join units using (unit)) using (device, w, slot)""",
        [
            f"update readings set acked = null where {one('readings', 'valid and device = 0')}",
            "insert into acks values (1, 1, 1, 1, 0, 0)",
        ],
    ),
    Promise(
        "prints",
        "An ack's fingerprint is that of the readings that the device sent, unless it has a twin",
        "select t, unit, w, slot from acks join units using (unit) where verdict = 7 and not doubled",
        [f"update acks set verdict = 7 where {one('acks', 'unit = 0')}"],
    ),
    Promise(
        "summaries",
        "A device without a twin can match its summaries, but for one in 1,000 readings while a gateway is in trouble",
        """select t, unit, w from acks a join units using (unit) where verdict = 6 and not doubled
               and ((select 1000 * count(*) from acks join units using (unit) where verdict = 6 and not doubled)
                       > (select count(*) from sent)
                   or not exists (from troubles x where node like 'gateway%'
                       and a.t between x.t0 and x.t1 + 20000000))""",
        ["update acks set verdict = 6 where unit < 10"],
    ),
    Promise(
        "copies",
        "When `status` shows two copies of a feeder, two running gateways have each acked reading on disk",
        """with spans as (select acked_on as feeder, w // 50 as span, list(acked) as acks, min(acked) as t0,
            max(acked) as t1 from (  -- A disk's bitmap of seats has one bit for twins.
               select acked_on, device, w, slot, min(acked) as acked from counted group by all)
               where acked is not null group by all)
           select t, node, feeder, span, coalesce(readings, 0) as stored_twice,
               if(t1 < t, len(acks), len(list_filter(acks, lambda a: a < t))) as acked
           from claims join spans using (feeder) left join twice using (t, feeder, span) where t0 < t
               and stored_twice < acked""",
        ["update twice set readings = readings - 1 where feeder = 5"],
    ),
    Promise(
        "losses",
        "`status` names no loss, since no plan destroys both copies of anything",
        "select t, node, losses from statuses where losses != '[]'",
        [f"update statuses set losses = '[{{}}]' where {one('statuses')}"],
    ),
]
