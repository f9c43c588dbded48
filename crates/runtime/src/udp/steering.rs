//! The programs by which the kernel picks one of a port's receivers for each arrival.

use nix::libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD,
    BPF_MISC, BPF_MUL, BPF_RET, BPF_RSH, BPF_TAX, BPF_W, BPF_X, SKF_NET_OFF, sock_filter,
};

use super::sys::LOWER_EFFORT;

/// The bits of a traffic class that its sender sets. The others tell of congestion.
const CODE_POINT: u32 = 0xFC;
/// The first byte of an IPv6 header is at least this.
const IPV6: u32 = 0x60;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Steering {
    /// By a hash of the source's address and port.
    Source,
    /// The same, but the last receiver takes only what is marked as of lower effort.
    SourceOrMark,
    /// The first byte of what each receiver takes. The last one takes the rest.
    FirstByte(&'static [u8]),
}

impl Steering {
    pub fn program(self, receivers: u32) -> Vec<sock_filter> {
        let last = receivers - 1;
        match self {
            _ if last == 0 => vec![step(BPF_RET, 0)],
            Self::Source => by_source(receivers),
            Self::SourceOrMark => [if_marked(last), by_source(last)].concat(),
            Self::FirstByte(bytes) => {
                let picks = (0..).zip(bytes).flat_map(|(index, &byte)| pick_if(byte, index));
                [step(BPF_LD | BPF_ABS | BPF_B, 0)]
                    .into_iter()
                    .chain(picks)
                    .chain([step(BPF_RET, last)])
                    .collect()
            }
        }
    }
}

fn step(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

/// From the IP header.
fn load(size: u32, at: i32) -> sock_filter {
    step(BPF_LD | BPF_ABS | size, (SKF_NET_OFF + at) as u32)
}

/// Picks this receiver if that value was loaded, and otherwise goes on.
fn pick_if(value: u8, receiver: u32) -> [sock_filter; 2] {
    [sock_filter { jf: 1, ..step(BPF_JMP | BPF_JEQ, value.into()) }, step(BPF_RET, receiver)]
}

fn if_marked(receiver: u32) -> Vec<sock_filter> {
    let code_point = [
        // The traffic class is the second byte in IPv4, and lies four bits higher in IPv6.
        load(BPF_H, 0),
        sock_filter { jf: 1, ..step(BPF_JMP | BPF_JGE, IPV6 << 8) },
        step(BPF_ALU | BPF_RSH, 4),
        step(BPF_ALU | BPF_AND, CODE_POINT),
    ];
    [&code_point[..], &pick_if(LOWER_EFFORT, receiver)].concat()
}

fn by_source(receivers: u32) -> Vec<sock_filter> {
    let keep = step(BPF_MISC | BPF_TAX, 0);
    vec![
        load(BPF_B, 0),
        sock_filter { jt: 4, ..step(BPF_JMP | BPF_JGE, IPV6) },
        load(BPF_W, 12),
        keep,
        load(BPF_H, 20),
        step(BPF_JMP | BPF_JA, 3),
        load(BPF_W, 20),
        keep,
        load(BPF_H, 40),
        step(BPF_ALU | BPF_ADD | BPF_X, 0),
        step(BPF_ALU | BPF_MUL, 0x9E37_79B1),
        step(BPF_ALU | BPF_RSH, 24),
        step(BPF_ALU | BPF_MUL, receivers),
        step(BPF_ALU | BPF_RSH, 8),
        step(BPF_RET | BPF_A, 0),
    ]
}
