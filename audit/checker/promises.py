"""Every promise, with its check and its doctor. ../promises.md describes them under the same names."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from . import (
    claims,
    clocks,
    control,
    doctors,
    fail_safe,
    fenced,
    on_time,
    own_check,
    past,
    played,
    saved,
    simulated,
    soundness,
    takeover,
    truthful,
)
from .case import Case
from .record import Record


class Promise(NamedTuple):
    check: Callable[[Case], Iterator[str]]
    doctor: Callable[[Record], Record]
    by_window: bool = False
    """It needs the tables that are read a range of windows at a time."""
    timing: bool = False
    """A simulator that runs late can break it by itself."""

    @property
    def name(self) -> str:
        return self.check.__name__


PROMISES = [
    Promise(saved.acked_is_stored, doctors.remove_reading, by_window=True),
    Promise(saved.conflicts_are_kept, doctors.drop_a_twin, by_window=True),
    Promise(saved.two_copies, doctors.remove_copy, by_window=True),
    Promise(saved.two_sites, doctors.share_a_site, by_window=True),
    Promise(saved.readable_at_the_end, doctors.lose_both_holders, by_window=True),
    Promise(saved.synced_before_ack, doctors.sync_after_ack, by_window=True),
    Promise(saved.stored_once, doctors.store_twice, by_window=True),
    Promise(saved.stored_as_sampled, doctors.change_one_watt, by_window=True),
    Promise(saved.refused_with_reason, doctors.drop_silently, by_window=True),
    Promise(saved.backlog_drains, doctors.leave_unacked, by_window=True, timing=True),
    Promise(past.past_is_whole, doctors.damage_a_file),
    Promise(fenced.rising_pairs, doctors.apply_again),
    Promise(fenced.deposed_is_ignored, doctors.depose_early),
    Promise(fenced.only_under_lease, doctors.invent_epoch),
    Promise(fenced.epoch_issued_once, doctors.grant_again),
    Promise(truthful.true_totals, doctors.double_total, by_window=True),
    Promise(truthful.counts_only_saved, doctors.publish_before_sync, by_window=True),
    Promise(truthful.true_coverage, doctors.round_up, by_window=True),
    Promise(truthful.marked_partial, doctors.hide_partial, by_window=True),
    Promise(truthful.revisions_rise, doctors.lower_revision, by_window=True),
    Promise(truthful.final_never_changes, doctors.change_a_final_median, by_window=True),
    Promise(truthful.stale_ends, doctors.keep_a_mark, by_window=True, timing=True),
    Promise(clocks.steady_cluster_time, doctors.step_the_clock, by_window=True),
    Promise(truthful.every_window_published, doctors.skip_window, by_window=True, timing=True),
    Promise(past.past_is_published, doctors.change_a_minute),
    Promise(claims.true_copies, doctors.hide_a_death, by_window=True),
    Promise(claims.true_copies_of_the_past, doctors.hide_a_dead_holder),
    Promise(claims.no_false_loss, doctors.cry_loss),
    Promise(claims.whole_pages, doctors.shorten_page),
    Promise(on_time.commands_on_time, doctors.answer_late, timing=True),
    Promise(on_time.tracks_the_grid, doctors.ignore_the_grid, timing=True),
    Promise(on_time.keeps_up_with_ramps, doctors.trail_a_ramp, timing=True),
    Promise(takeover.quick_takeover, doctors.take_over_late, timing=True),
    Promise(takeover.commands_keep_coming, doctors.skip_renewals, timing=True),
    Promise(takeover.leases_stay_put, doctors.move_lease, timing=True),
    Promise(fail_safe.reverts_in_time, doctors.hold_too_long),
    Promise(fail_safe.follows_only_fresh_commands, doctors.follow_after_reboot),
    Promise(fail_safe.blind_controller_stops, doctors.renew_blindly),
    Promise(fail_safe.no_needless_reversion, doctors.revert_needlessly, timing=True),
    Promise(fail_safe.no_unseen_reversion, doctors.hide_reversion, timing=True),
    Promise(own_check.no_wrong_way, doctors.keep_pushing),
    Promise(own_check.overrules_by_its_meter, doctors.ignore_the_meter),
    Promise(control.no_false_activation, doctors.activate_falsely),
    Promise(control.follows_the_droop, doctors.push_the_wrong_way),
    Promise(control.no_needless_order, doctors.order_needlessly),
    Promise(control.feeder_limits_hold, doctors.overload, by_window=True, timing=True),
    Promise(soundness.no_crash, doctors.crash),
    Promise(soundness.faults_carried_out, doctors.fail_fault),
    Promise(soundness.whole_commands, doctors.remove_command),
    Promise(soundness.whole_readings, doctors.remove_window_row, by_window=True),
    Promise(soundness.true_report, doctors.flatter_report),
    Promise(soundness.true_figures, doctors.raise_the_floor),
    Promise(played.fleet_as_written, doctors.shrink_feeder),
    Promise(played.meters_as_written, doctors.slow_the_meters),
    Promise(played.faults_as_written, doctors.skip_fault, timing=True),
    Promise(played.dead_stay_dead, doctors.revive, by_window=True),
    Promise(past.past_as_written, doctors.shorten_the_past),
    Promise(played.grid_as_written, doctors.bend_the_grid),
    Promise(played.floods_as_written, doctors.thin_the_flood, timing=True),
    Promise(simulated.owed_as_written, doctors.excuse_device, timing=True),
    Promise(simulated.samples_on_schedule, doctors.skip_samples, by_window=True, timing=True),
    Promise(simulated.scattered_and_noisy, doctors.remove_noise),
    Promise(simulated.links_take_their_time, doctors.back_date),
]
