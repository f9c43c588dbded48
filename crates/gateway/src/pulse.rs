//! Keeps up a gateway's heartbeats while its main thread is busy, or waits for a core.
//!
//! Taken for dead in an overload, it would lose its feeders to others that are as short of time, and those
//! would fall silent in turn. A thread that hardly runs gets a core long before a busy one does. Coordinators count
//! its repeats only while most gateways are short of time.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{io, thread};

use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::{Message, NodeId, Outbox};
use nordlicht_runtime::Handle;

/// A heartbeat and a half.
const LATE: Duration = Duration::from_millis(150);
/// For 15 s, which is the longest that the coordinators wait for a report. After that the thread may be hanging.
const MOST_REPEATS: u32 = 100;

/// One for each coordinator.
type Heartbeats = Vec<(NodeId, Message)>;

/// Its thread ends with it.
pub struct Pulse(Sender<Heartbeats>);

impl Pulse {
    pub fn start(node: Handle) -> io::Result<Self> {
        let (sender, sent) = mpsc::channel();
        let work = move || repeat(&sent, LATE, |beats| node.flush(&mut Outbox(beats)));
        thread::Builder::new().name("pulse".to_owned()).spawn(work)?;
        Ok(Self(sender))
    }

    /// Takes what the main thread is about to send.
    pub fn on_sent(&self, out: &Outbox) {
        let beats = out.0.iter().filter(|(_, it)| matches!(it, Message::Member(MemberMessage::Heartbeat(_))));
        let beats = Vec::from_iter(beats.cloned());
        if !beats.is_empty() {
            self.0.send(beats).ok();
        }
    }
}

fn repeat<T: Clone>(sent: &Receiver<T>, late: Duration, mut send: impl FnMut(T)) {
    while let Ok(mut last) = sent.recv() {
        let mut repeats = 0;
        while repeats < MOST_REPEATS {
            match sent.recv_timeout(late) {
                Ok(next) => (last, repeats) = (next, 0),
                Err(RecvTimeoutError::Timeout) => {
                    send(last.clone());
                    repeats += 1;
                }
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_heartbeat_is_repeated_for_a_while_and_not_for_ever() {
        let ((main_thread, sent), (link, repeated)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || repeat(&sent, Duration::ZERO, |beat| link.send(beat).unwrap()));
        for beat in 0..2 {
            main_thread.send(beat).unwrap();
            assert!(repeated.iter().take(MOST_REPEATS as usize).eq([beat; MOST_REPEATS as usize]));
        }
        drop(main_thread);
        assert_eq!(repeated.iter().count(), 0);
    }
}
