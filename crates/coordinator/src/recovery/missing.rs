//! Names as lost the files that were sealed after a backup, and that its restore has found nowhere.
//!
//! The catalogue has never listed them. A damaged copy or a memo shows that they were there.

use std::collections::BTreeSet;
use std::ops::Range;

use nordlicht_core::ClusterTime;
use nordlicht_core::catalogue::{
    ARCHIVE, Catalogue, Change, File, FileId, ListNews, Loss, Remains, SALVAGED, SPAN_WINDOWS,
};
use nordlicht_state::missing_files::name;
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, Window};

use super::memos::LAG_WINDOWS;

/// For what a salvage of it has not found.
fn rest_name(id: FileId) -> String {
    format!("the rest of the file {id}")
}

/// Narrows the loss of such a file to the blocks that are not in its `remains`.
pub fn narrow(at: ClusterTime, id: FileId, remains: &Remains) -> Change {
    let loss = Loss {
        sound: remains.sound.clone(),
        ..loss(at, remains.lost_feeders.clone(), remains.lost_windows.clone())
    };
    let lost = (!loss.is_withdrawn()).then(|| (rest_name(id), loss)).into_iter().collect();
    Change::Lists(ListNews { lost, whole: vec![name(id)] })
}

fn loss(at: ClusterTime, feeders: Vec<FeederId>, windows: Range<Window>) -> Loss {
    Loss { at, feeders, windows, ..Loss::default() }
}

fn has_left(file: &File) -> bool {
    file.holders == [ARCHIVE]
}

/// For the memo: the files that only the archive has, of the newest period with any.
pub fn last_to_leave(catalogue: &Catalogue) -> Vec<FileId> {
    let newest = catalogue.periods.held_by(|it| it == [ARCHIVE]).next_back();
    let newest = newest.and_then(|file| catalogue.periods.get(&file.id.from));
    newest.iter().flat_map(|period| &period.files).filter(|it| has_left(it)).map(|it| it.id).collect()
}

/// `archived` are from the memos, each with the time that was undone.
pub fn plan<'a>(
    at: ClusterTime,
    archived: impl Iterator<Item = (FileId, &'a Range<Window>)>,
    catalogue: &Catalogue,
    changes: &mut Vec<Change>,
) {
    let named = &catalogue.recalled.lost_lists;
    let is_back = |(of, loss): &(&String, &Loss)| {
        let last = loss.windows.end.minus(1)..loss.windows.end;
        catalogue.files_in(&last).any(|file| [name(file.id), rest_name(file.id)].contains(of))
    };
    let whole = Vec::from_iter(named.iter().filter(is_back).map(|(name, _)| name.clone()));
    let is_missing = |id: FileId| {
        (catalogue.kept_from < id.until && id.until <= catalogue.cut_until)
            && catalogue.file(id).is_none()
            && !catalogue.may_lack_files(&id.windows())
            && !catalogue.has_unlisted()
            && !named.contains_key(&name(id))
    };
    let loss = |at, windows, sound: BTreeSet<FeederId>| {
        let feeders = (0..=FeederId::MAX).take(catalogue.tenures.len()).filter(|it| !sound.contains(it));
        Some(loss(at, Vec::from_iter(feeders), windows)).filter(|loss| !loss.is_withdrawn())
    };
    let copies = catalogue.damage.copies.iter().flat_map(|(holder, ids)| ids.iter().map(|id| (*holder, *id)));
    let damaged = copies.filter(|(holder, id)| is_missing(*id) && was_needed(*holder, *id, catalogue));
    // Each has a loss of its own, told apart by its time, so that the salvage of one withdraws nothing of another.
    let damaged = (at.0 + 1..).zip(BTreeSet::from_iter(damaged.map(|(_, id)| id))).filter_map(|(at, id)| {
        let windows = id.windows();
        let siblings = catalogue.files_in(&windows).filter(|it| it.id.attempt() == id.attempt());
        let sound = siblings.flat_map(|it| it.feeders.iter().copied()).collect();
        Some((name(id), loss(ClusterTime(at), id.windows(), sound)?))
    });
    let archived = archived.filter(|(id, _)| is_missing(*id)).filter_map(|(id, undone)| {
        let loss = loss(at, lag(id, undone, catalogue), BTreeSet::new())?;
        (!catalogue.has_named(&loss)).then(|| (name(id), loss))
    });
    let lost = archived.take(1).chain(damaged).collect();
    let news = ListNews { lost, whole };
    changes.extend((news != ListNews::default()).then_some(Change::Lists(news)));
}

/// Whether the gateway has trimmed its log for this file of an undone time, and no other file has taken its place.
fn was_needed(gateway: u16, id: FileId, catalogue: &Catalogue) -> bool {
    let made = |id: FileId| Window::of_ms(id.attempt());
    let mut undone = catalogue.undone().iter();
    let Some(undone) = undone.rfind(|it| (it.start.minus(LAG_WINDOWS)..it.end).contains(&made(id))) else {
        return false;
    };
    let replaces = |it: &File| it.id > id && (it.id.number() == SALVAGED || made(it.id) >= undone.end);
    id.until <= catalogue.trimmable(gateway)
        && catalogue.can_adopt(id)
        && !catalogue.abandoned.contains(&id.attempt())
        && !catalogue.files_in(&id.windows()).any(replaces)
}

/// The time that an archive may lack if it lacks this file: from the backup's files on, or from the last period that it has.
fn lag(missing: FileId, undone: &Range<Window>, catalogue: &Catalogue) -> Range<Window> {
    let sure = |it: &File| match it.id.attempt() < undone.start.minus(LAG_WINDOWS).start_ms() {
        true => Some(it.id.until.min(catalogue.partly_backed_up_from())),
        false => has_left(it).then_some(it.id.from),
    };
    let mut earlier = catalogue.periods.range(..missing.from).rev();
    let sure = earlier.find_map(|(_, period)| period.files.iter().filter_map(sure).max());
    let first = catalogue.founded.window().minus(HORIZON_WINDOWS + SPAN_WINDOWS).max(catalogue.kept_from);
    sure.unwrap_or(first).min(missing.from)..missing.until
}
