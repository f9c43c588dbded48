//! Which aggregator a client asks next, and when.
//!
//! An answer to a read can rightly take minutes, so no timeout tells a busy aggregator from a paused one. A slow one has
//! its pulse taken instead. If that fails, the next is asked too, and whichever answers first is used.
//!
//! A pulse may take another connection than the request, and reach another aggregator behind the same address. That is
//! too little for a stop. An order is small and acts once, so it is simply sent again until it is answered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use crate::error::Error;

const PULSE_EVERY: Duration = Duration::from_millis(300);
/// How long it waits once no aggregator is left to ask, and those that owe an answer are silent.
pub const LAST_WAIT: Duration = Duration::from_secs(3);
/// The copies of an order that are sent before it fails, unless there are more addresses than that.
const COPIES: usize = 8;
/// The time between two copies of an order, while the last has no answer.
const COPY_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pulse {
    Well,
    /// It runs, but may be unable to do what was asked.
    CutOff,
    Silent,
}

/// The first answer that isn't stale, or else the first of the least stale, with its place in `urls`.
/// A call that is left behind runs on, on its own thread, until its own timeout.
pub fn ask<T: Send + 'static, R: Default + Ord>(
    urls: &[String],
    first: usize,
    pulse: impl Fn(&str) -> Pulse,
    stale: impl Fn(&T) -> R,
    call: impl Fn(&str) -> Result<T, Error> + Send + Sync + 'static,
) -> Result<(usize, T), Error> {
    let (call, (post, outcomes)) = (Arc::new(call), mpsc::sync_channel(urls.len()));
    let (mut unasked, mut asked) = ((first..urls.len()).chain(0..first), Vec::new());
    let (mut best, mut causes, mut heard, mut move_on) = (None, Vec::new(), Instant::now(), true);
    loop {
        if move_on && let Some(index) = unasked.next() {
            let (call, post, url) = (call.clone(), post.clone(), urls[index].clone());
            std::thread::spawn(move || post.send((index, call(&url))));
            asked.push(index);
        } else if move_on && (best.is_some() || heard.elapsed() > LAST_WAIT) {
            break;
        }
        let Some(&newest) = asked.last() else { break };
        let Ok((index, outcome)) = outcomes.recv_timeout(PULSE_EVERY) else {
            let pulse = pulse(&urls[newest]);
            heard = if pulse == Pulse::Silent { heard } else { Instant::now() };
            move_on = pulse != Pulse::Well;
            continue;
        };
        asked.retain(|other| *other != index);
        move_on = index == newest;
        match outcome {
            Ok(reply) if stale(&reply) > R::default() => {
                best = best.into_iter().chain([(index, reply)]).min_by_key(|(_, reply)| stale(reply));
            }
            Ok(reply) => return Ok((index, reply)),
            Err(Error::Unavailable(cause)) => causes.push(format!("{}: {cause}", urls[index])),
            Err(refused) => return Err(refused),
        }
    }
    causes.extend(asked.into_iter().map(|index| format!("{}: it doesn't respond", urls[index])));
    best.ok_or_else(|| Error::Unavailable(causes.join("; ")))
}

/// The first answer to any copy of an order, with its place in `urls`. The copies go round the addresses.
/// A call that is left behind runs on, on its own thread, until its own timeout.
pub fn insist<T: Send + 'static>(
    urls: &[String],
    first: usize,
    pulse: impl Fn(&str) -> Pulse,
    call: impl Fn(&str) -> Result<T, Error> + Send + Sync + 'static,
) -> Result<(usize, T), Error> {
    let copies = COPIES.max(urls.len());
    let (call, (post, outcomes)) = (Arc::new(call), mpsc::sync_channel(copies));
    let mut turns = (first..first + copies).map(|turn| turn % urls.len());
    // The address of each copy that has no answer yet.
    let mut owing = Vec::new();
    let (mut causes, mut bad_token, mut heard) = (BTreeMap::new(), None, Instant::now());
    // An aggregator that has missed a change of keys refuses a token that the others take.
    let mut refusing = BTreeSet::new();
    loop {
        let turn = turns.find(|index| !refusing.contains(index));
        if let Some(index) = turn {
            let (call, post, url) = (call.clone(), post.clone(), urls[index].clone());
            std::thread::spawn(move || post.send((index, call(&url))));
            owing.push(index);
        } else if owing.is_empty() {
            break;
        }
        let Ok((index, outcome)) = outcomes.recv_timeout(COPY_EVERY) else {
            let is_alive = |index: &usize| pulse(&urls[*index]) != Pulse::Silent;
            if turn.is_none() && BTreeSet::from_iter(&owing).into_iter().any(is_alive) {
                heard = Instant::now();
            } else if turn.is_none() && heard.elapsed() > LAST_WAIT {
                break;
            }
            continue;
        };
        owing.swap_remove(owing.iter().position(|it| *it == index).expect("only a copy is answered"));
        match outcome {
            Ok(reply) => return Ok((index, reply)),
            Err(Error::Unavailable(cause)) => _ = causes.insert(index, cause),
            Err(refused @ Error::Refused { status: 401, .. }) => {
                refusing.insert(index);
                bad_token = Some(refused);
            }
            Err(refused) => return Err(refused),
        }
    }
    // A refusal promises that the order has had no effect, which a copy without an answer may have had.
    if let Some(refused) = bad_token {
        if causes.is_empty() && owing.is_empty() {
            return Err(refused);
        }
        causes.extend(refusing.into_iter().map(|index| (index, refused.to_string())));
    }
    for index in owing {
        causes.entry(index).or_insert_with(|| "it doesn't respond".to_owned());
    }
    let causes = Vec::from_iter(causes.into_iter().map(|(index, cause)| format!("{}: {cause}", urls[index])));
    Err(Error::Unavailable(causes.join("; ")))
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    /// Each aggregator behaves as its name says. Returns the one that was believed, and those that were asked.
    fn play(names: &[&str]) -> (Result<usize, String>, Vec<String>) {
        let urls: Vec<_> = names.iter().map(|name| (*name).to_owned()).collect();
        let asked = Arc::new(Mutex::new(Vec::new()));
        let log = asked.clone();
        let call = move |name: &str| {
            log.lock().unwrap().push(name.to_owned());
            match name {
                "paused" | "cut off" => std::thread::sleep(Duration::MAX),
                "slow" => std::thread::sleep(3 * PULSE_EVERY),
                "down" => return Err(Error::Unavailable("refused".to_owned())),
                _ => {}
            }
            Ok((name == "stale", name == "doubtful"))
        };
        let pulse = |name: &str| match name {
            "paused" => Pulse::Silent,
            "cut off" => Pulse::CutOff,
            _ => Pulse::Well,
        };
        let outcome = ask(&urls, 0, pulse, |stale| *stale, call);
        let asked = asked.lock().unwrap().clone();
        (outcome.map(|(index, _)| index).map_err(|error| error.to_string()), asked)
    }

    #[test]
    fn it_passes_over_all_that_cannot_answer_and_waits_for_one_that_is_only_slow() {
        assert_eq!(play(&["paused", "cut off", "down", "stale", "slow"]).0, Ok(4));
        assert_eq!(play(&["slow", "well"]), (Ok(0), vec!["slow".to_owned()]));
        assert_eq!(play(&["paused", "stale"]).0, Ok(1));
        assert_eq!(play(&["stale", "paused"]).0, Ok(0));
        assert_eq!(play(&["stale", "doubtful", "doubtful"]).0, Ok(1));
    }

    #[test]
    fn it_names_each_cause_if_none_answers() {
        let expected = "no aggregator could answer: down: refused; paused: it doesn't respond";
        assert_eq!(play(&["paused", "down"]).0.unwrap_err(), expected);
    }
}
