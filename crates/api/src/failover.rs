//! Which aggregator a client asks next, and when.
//!
//! An answer can rightly take minutes, so no timeout tells a busy aggregator from a paused one. A slow one has its
//! pulse taken instead. If that fails, the next is asked too, and whichever answers first is used.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use crate::error::Error;

const PULSE_EVERY: Duration = Duration::from_millis(300);
/// How long it waits once no aggregator is left to ask, and those that owe an answer are silent.
const LAST_WAIT: Duration = Duration::from_secs(3);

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
