//! Direct devices on quick links that lose datagrams, with and without the relays' saving on repeated commands.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const FLEET: u32 = 60;

/// What befalls relay 1 soon after the fleet is steady.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    /// The controller says so 70 ms later.
    Dead,
    /// Nothing that it sends reaches a device, and the controller can't tell.
    Mute,
    /// Its commands have expired when they arrive, though its welcomes come.
    Late,
}

/// Over all devices, from when they are steady.
#[derive(Debug, Default)]
struct Tally {
    hellos: usize,
    commands: usize,
    /// Once for each 10 ms in which a device is in its default.
    reverted: usize,
}

fn play((loss, fault, seed): (f64, Fault, u64), saves: bool, seconds: u64) -> Tally {
    let mut devices = Vec::from_iter((0..FLEET).map(|id| boot(id, false)));
    let (mut relays, mut rng) = ([0, 1].map(Relay::new), SmallRng::seed_from_u64(seed));
    let struck_ms = STEADY_S * 1000 + rng.random_range(0..2000);
    let (mut up, mut down) = (VecDeque::<(u64, u32, Sent)>::new(), VecDeque::<(u64, u32, Bytes)>::new());
    let (mut wires, mut tally) = (Wires::default(), Tally::default());
    for ms in 0..(STEADY_S + seconds) * 1000 {
        if ms == STEADY_S * 1000 {
            tally = Tally::default();
        }
        let now = DeviceTime(ms * 1000);
        wires.now = now;
        let mut send_up = |id, wires: &mut Wires| {
            tally.hellos += wires.hellos.len();
            up.extend(
                wires.hellos.drain(..).filter(|_| !rng.random_bool(loss)).map(|it| (ms + LINK_MS, id, it)),
            );
        };
        while let Some((_, id, datagram)) = down.pop_front_if(|it| it.0 <= ms) {
            devices[id as usize].receive(now, &datagram, &mut wires);
            send_up(id, &mut wires);
        }
        for (id, device) in (0..).zip(&mut devices).filter(|_| ms % 10 == 0) {
            if device.next_wake() <= now {
                device.wake(now, &mut wires);
                std::mem::take(&mut wires.readings).iter().for_each(|it| acknowledge(device, it, &mut wires));
                send_up(id, &mut wires);
            }
            tally.reverted += usize::from(device.order(now).is_none());
        }
        while let Some((_, id, (relay, bundled, frame))) = up.pop_front_if(|it| it.0 <= ms) {
            relays[usize::from(relay)].on_hello(id, bundled, frame);
        }
        let renewal = (ms % 315 == 1).then(|| command(ms, &relays));
        // Relays that are told of an absent partner save nothing.
        let absent = if !saves || fault == Fault::Dead && ms >= struck_ms + 70 { &[0, 1][..] } else { &[] };
        for (relay, fault) in
            relays.iter_mut().zip([Fault::None, if ms >= struck_ms { fault } else { Fault::None }])
        {
            if let Some(renewal) = renewal.clone() {
                relay.dispatch.push(Mono(now.0), renewal, Purpose::RENEWAL, absent);
            }
            relay.run(ms, |ids, datagram| {
                let is_command = datagram[0] == Kind::Command as u8;
                tally.commands += usize::from(is_command);
                let works = fault == Fault::None || fault == Fault::Late && !is_command;
                down.extend((works && !rng.random_bool(loss)).then_some((ms + LINK_MS, ids.start, datagram)));
            });
        }
    }
    tally
}

#[test]
fn a_good_link_gets_under_two_commands_a_second_and_a_lossy_one_neither_reverts_nor_greets_a_tenth_more() {
    const SECONDS: u64 = 1200;
    for (loss, most_a_second) in [(0.0005, 1.8), (0.05, 6.4)] {
        let [saving, lavish] = [true, false].map(|saves| play((loss, Fault::None, 1), saves, SECONDS));
        let each = |count| count as f64 / f64::from(FLEET) / SECONDS as f64;
        assert!(saving.reverted == 0 && 10 * saving.hellos < 11 * lavish.hellos, "{saving:?}, {lavish:?}");
        assert!(
            each(saving.commands) < most_a_second && each(lavish.commands) > 6.3,
            "{saving:?}, {lavish:?}"
        );
    }
}

#[test]
fn no_device_on_a_lossy_link_reverts_when_one_relay_fails_in_any_way() {
    for fault in [Fault::Dead, Fault::Mute, Fault::Late] {
        for seed in 0..4 {
            let tally = play((0.01, fault, seed), true, 20);
            assert_eq!(tally.reverted, 0, "{fault:?}, {seed}");
        }
    }
}
