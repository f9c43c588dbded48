"""Dispatches and feeder limits, judged by what the devices truly draw. The devices of region 2 lag by 2 s."""

from .promise import Promise

DELIVERED = """from deliveries d where t > done + if(region = 2, 10, 5) * 1000000
    and coalesce(t > limit_done + 3000000, true) and settled(d.region, d.t, 1500000)"""
UNLIMITED = """from deliveries d
    where limit_done is null and not exists (from upsets u where d.t between u.t0 - 400000 and u.t1)"""
UNDER_LIMIT = """from loads d where t > limit_done + if(region = 2, 12, 3) * 1000000
    and exists (from limits l where l.feeder = d.feeder and d.t between l.done and l.lift_asked - 400000)"""
LIMITED = f"{UNDER_LIMIT} and settled(d.region, d.t, 2000000)"
POWER = [
    Promise(
        "dispatch",
        "A region gives its response plus its dispatch, to a tenth of that, as far as its reserve goes",
        f"""select t, region, given_w, owed_w, dispatch_w, response_w {DELIVERED}
            and abs(given_w - owed_w) > abs(dispatch_w) / 10 + headroom_w / if(limit_done is null, 100, 25)""",
        ["update dispatches set watts = watts * 1.3"],
        DELIVERED,
    ),
    Promise(
        "overshoot",
        "At no time are devices told over twice their dispatch, or the opposite of it",
        f"""select t, region, told_w, dispatch_w, response_w {UNLIMITED}
               and (told_w - response_w) / dispatch_w not between -0.25 and 2""",
        ["update loads set told_w = 2 * response_w - told_w"],
        UNLIMITED,
    ),
    Promise(
        "limits",
        "A limited feeder stays within its limit, and one that would exceed it stays within a fifth of it",
        f"""select t, feeder, load_w, limit_w, response_w {LIMITED}
            and (abs(load_w) > 1.02 * limit_w or load_w < 0.8 * limit_w and baseline_w - response_w > limit_w
                and not exists (from dispatches x where x.region = d.region and d.t between x.asked
                    and x.lift_asked))""",
        ["update loads set load_w = 1.03 * limit_w"],
        LIMITED,
    ),
    Promise(
        "no-push",
        "At no time, in any fault, does control push a feeder beyond both its limit and its own demand",
        f"""select t, feeder, load_w, limit_w, baseline_w {UNDER_LIMIT}
            and abs(load_w) > 1.02 * greatest(limit_w, baseline_w)""",
        ["update loads set load_w = 1.03 * greatest(limit_w, baseline_w) where w % 50 = 0"],
        UNDER_LIMIT,
    ),
]
