//! One connection's framing, sequence numbers and timers: clause 5 of the standard.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The windows and timers that both sides have agreed on.
#[derive(Clone, Copy)]
pub struct Timing {
    /// How many frames may be sent before one is acknowledged.
    pub k: u16,
    /// After how many frames received an acknowledgement is due.
    pub w: u16,
    /// For the other side's acknowledgement of a frame or a test.
    pub t1: Duration,
    /// The longest that our own acknowledgement waits.
    pub t2: Duration,
    /// The silence after which the link is tested.
    pub t3: Duration,
}

impl Timing {
    pub const STANDARD: Self = Self {
        k: 12,
        w: 8,
        t1: Duration::from_secs(15),
        t2: Duration::from_secs(10),
        t3: Duration::from_secs(20),
    };
}

pub const START: u8 = 0x68;
const CONTROL_BYTES: usize = 4;
pub const MAX_ASDU_BYTES: usize = 249;
/// Sequence numbers have 15 bits.
const SEQUENCE_MASK: u16 = 0x7FFF;

pub const STARTDT_ACT: u8 = 0x07;
pub const STARTDT_CON: u8 = 0x0B;
pub const STOPDT_ACT: u8 = 0x13;
pub const STOPDT_CON: u8 = 0x23;
pub const TESTFR_ACT: u8 = 0x43;
pub const TESTFR_CON: u8 = 0x83;

/// Why a connection must be closed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Broken {
    #[error("its bytes are no frame of IEC 104")]
    Malformed,
    #[error("it sent frame {got} where {expected} was due")]
    OutOfSequence { got: u16, expected: u16 },
    #[error("it acknowledged frames that were not sent")]
    AckedUnsent,
    #[error("it sent data without STARTDT, or after another link had started")]
    NotStarted,
    #[error("it acknowledged nothing within t1")]
    Silent,
    #[error("it asks faster than it takes the answers")]
    Flooding,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    Started,
    Asdu(Vec<u8>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Transfer {
    Stopped,
    Started,
    /// STOPDT is confirmed once all that was sent has been acknowledged.
    Stopping,
}

/// Give it the connection's bytes with [`Self::receive`], drain [`Self::next_event`], and call [`Self::tick`] a few
/// times a second. Write what [`Self::take_output`] returns. After an error, close the connection.
pub struct Link {
    timing: Timing,
    input: VecDeque<u8>,
    output: Vec<u8>,
    transfer: Transfer,
    /// The numbers of the next frame in each direction. They last as long as the connection.
    next_out: u16,
    next_in: u16,
    /// When each unacknowledged frame was sent.
    unacked_out: VecDeque<Instant>,
    /// How many frames we have yet to acknowledge, and when the first came.
    unacked_in: Option<(u16, Instant)>,
    heard: Instant,
    tested: Option<Instant>,
}

impl Link {
    pub fn new(now: Instant, timing: Timing) -> Self {
        Self {
            timing,
            input: VecDeque::new(),
            output: Vec::new(),
            transfer: Transfer::Stopped,
            next_out: 0,
            next_in: 0,
            unacked_out: VecDeque::new(),
            unacked_in: None,
            heard: now,
            tested: None,
        }
    }

    pub fn receive(&mut self, bytes: &[u8]) {
        self.input.extend(bytes);
    }

    pub fn next_event(&mut self, now: Instant) -> Result<Option<Event>, Broken> {
        while let Some(frame) = self.next_frame()? {
            self.heard = now;
            if let Some(event) = self.on_frame(now, &frame)? {
                return Ok(Some(event));
            }
        }
        Ok(None)
    }

    pub fn tick(&mut self, now: Instant) -> Result<(), Broken> {
        if self.unacked_out.front().into_iter().chain(&self.tested).any(|sent| now - *sent >= self.timing.t1)
        {
            return Err(Broken::Silent);
        }
        if self.unacked_in.is_some_and(|(_, since)| now - since >= self.timing.t2) {
            self.acknowledge();
        }
        if self.tested.is_none() && now - self.heard >= self.timing.t3 {
            self.tested = Some(now);
            self.send_control(TESTFR_ACT);
        }
        Ok(())
    }

    pub fn can_send(&self) -> bool {
        self.transfer == Transfer::Started && self.unacked_out.len() < self.timing.k.into()
    }

    pub fn send(&mut self, now: Instant, asdu: &[u8]) {
        assert!(self.can_send() && asdu.len() <= MAX_ASDU_BYTES);
        self.write([self.next_out << 1, self.next_in << 1], asdu);
        self.next_out = (self.next_out + 1) & SEQUENCE_MASK;
        self.unacked_out.push_back(now);
        self.unacked_in = None;
    }

    /// Another link has started, so this one is a standby again.
    pub fn stand_by(&mut self) {
        if self.transfer == Transfer::Started {
            self.transfer = Transfer::Stopped;
        }
    }

    pub fn take_output(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.output)
    }

    /// Without its start byte and length.
    fn next_frame(&mut self) -> Result<Option<Vec<u8>>, Broken> {
        let length = match (self.input.front(), self.input.get(1)) {
            (None, _) | (Some(&START), None) => return Ok(None),
            (Some(&START), Some(&length)) => usize::from(length),
            _ => return Err(Broken::Malformed),
        };
        if !(CONTROL_BYTES..=CONTROL_BYTES + MAX_ASDU_BYTES).contains(&length) {
            return Err(Broken::Malformed);
        }
        Ok((self.input.len() >= 2 + length).then(|| self.input.drain(..2 + length).skip(2).collect()))
    }

    fn on_frame(&mut self, now: Instant, frame: &[u8]) -> Result<Option<Event>, Broken> {
        let number = |at: usize| u16::from_le_bytes([frame[at], frame[at + 1]]) >> 1;
        let mut event = None;
        match frame {
            [first, _, _, _, asdu @ ..] if first & 1 == 0 => {
                self.on_data(now, number(0))?;
                self.on_ack(number(2))?;
                event = Some(Event::Asdu(asdu.to_vec()));
            }
            [1, 0, _, _] => self.on_ack(number(2))?,
            [STARTDT_ACT, 0, 0, 0] => {
                self.transfer = Transfer::Started;
                self.send_control(STARTDT_CON);
                event = Some(Event::Started);
            }
            [STOPDT_ACT, 0, 0, 0] => {
                self.transfer = Transfer::Stopping;
                self.acknowledge();
            }
            [TESTFR_ACT, 0, 0, 0] => self.send_control(TESTFR_CON),
            [TESTFR_CON, 0, 0, 0] => self.tested = None,
            _ => return Err(Broken::Malformed),
        }
        if self.transfer == Transfer::Stopping && self.unacked_out.is_empty() {
            self.transfer = Transfer::Stopped;
            self.send_control(STOPDT_CON);
        }
        Ok(event)
    }

    fn on_data(&mut self, now: Instant, number: u16) -> Result<(), Broken> {
        if self.transfer != Transfer::Started {
            return Err(Broken::NotStarted);
        }
        if number != self.next_in {
            return Err(Broken::OutOfSequence { got: number, expected: self.next_in });
        }
        self.next_in = (self.next_in + 1) & SEQUENCE_MASK;
        let (count, _) = self.unacked_in.get_or_insert((0, now));
        *count += 1;
        if *count >= self.timing.w {
            self.acknowledge();
        }
        Ok(())
    }

    /// The other side has every frame before `next`.
    fn on_ack(&mut self, next: u16) -> Result<(), Broken> {
        let left = usize::from(self.next_out.wrapping_sub(next) & SEQUENCE_MASK);
        let acked = self.unacked_out.len().checked_sub(left).ok_or(Broken::AckedUnsent)?;
        self.unacked_out.drain(..acked);
        Ok(())
    }

    fn acknowledge(&mut self) {
        if self.unacked_in.take().is_some() {
            self.write([1, self.next_in << 1], &[]);
        }
    }

    fn send_control(&mut self, function: u8) {
        self.write([function.into(), 0], &[]);
    }

    fn write(&mut self, control: [u16; 2], asdu: &[u8]) {
        self.output.extend([START, (CONTROL_BYTES + asdu.len()) as u8]);
        self.output.extend(control.into_iter().flat_map(u16::to_le_bytes));
        self.output.extend(asdu);
    }
}
