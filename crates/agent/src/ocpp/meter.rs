//! What a charger's `MeterValues` say of its power.

use ocpp_rs::v16::data_types::{MeterValue, SampledValue};
use ocpp_rs::v16::enums::{Location, Measurand, Phase, UnitOfMeasure, ValueFormat};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Measured {
    /// Milliseconds since 1970, by the charger's clock.
    pub at_ms: i64,
    pub power_w: f64,
    /// Of the phase that has the most.
    pub current_a: Option<f64>,
}

/// The newest that has a power. The values of one moment may come in several entries.
pub fn newest(all: &[MeterValue]) -> Option<Measured> {
    let is_power = |it: &SampledValue| it.measurand == Some(Measurand::PowerActiveImport);
    let at =
        all.iter().filter(|it| it.sampled_value.iter().any(is_power)).map(|it| it.timestamp.inner()).max()?;
    let values = all.iter().filter(|it| it.timestamp.inner() == at).flat_map(|it| &it.sampled_value);
    let [total_w, phases_w @ ..] = by_phase(values.clone(), &Measurand::PowerActiveImport)?;
    let power_w = total_w.or(phases_w.into_iter().flatten().reduce(|sum, it| sum + it));
    let currents_a = by_phase(values, &Measurand::CurrentImport).unwrap_or_default();
    let current_a = currents_a[1..].iter().flatten().copied().reduce(f64::max).or(currents_a[0]);
    Some(Measured { at_ms: at.timestamp_millis(), power_w: power_w.filter(|it| it.is_finite())?, current_a })
}

/// The watts or amperes of the whole, and of each phase. `None` if one is no such figure, since a sum would lack it.
fn by_phase<'a>(
    values: impl Iterator<Item = &'a SampledValue>,
    measurand: &Measurand,
) -> Option<[Option<f64>; 4]> {
    let mut found = [None; 4];
    // A meter at the inlet may be that of the whole house.
    let is_plain = |it: &&SampledValue| {
        it.location != Some(Location::Inlet) && it.format != Some(ValueFormat::SignedData)
    };
    for value in values.filter(|it| it.measurand.as_ref() == Some(measurand)).filter(is_plain) {
        let place = match value.phase {
            None => 0,
            Some(Phase::L1 | Phase::L1N) => 1,
            Some(Phase::L2 | Phase::L2N) => 2,
            Some(Phase::L3 | Phase::L3N) => 3,
            Some(_) => continue,
        };
        let scale = match (measurand, &value.unit) {
            (Measurand::PowerActiveImport, Some(UnitOfMeasure::Kw)) => 1000.0,
            (Measurand::PowerActiveImport, Some(UnitOfMeasure::W))
            | (Measurand::CurrentImport, Some(UnitOfMeasure::A))
            | (_, None) => 1.0,
            _ => return None,
        };
        found[place] =
            Some(Some(scale * value.value.trim().parse::<f64>().ok()?).filter(|it| it.is_finite())?);
    }
    Some(found)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn power(value: &str, more: Value) -> Value {
        let mut all = json!({"measurand": "Power.Active.Import", "value": value});
        all.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        all
    }

    fn read(entries: &[(u8, Vec<Value>)]) -> Option<(f64, Option<f64>)> {
        let entry = |(second, values): &(u8, _)| {
            serde_json::from_value(
                json!({"timestamp": format!("2027-01-01T00:00:0{second}Z"), "sampledValue": values}),
            )
        };
        newest(&Vec::from_iter(entries.iter().map(|it| entry(it).unwrap())))
            .map(|it| (it.power_w, it.current_a))
    }

    #[test]
    fn the_newest_power_is_read_whole_or_by_phase_and_never_in_part() {
        let of = |phase: &str, value| power(value, json!({"phase": phase}));
        let amps =
            |phase: &str, value: &str| json!({"measurand": "Current.Import", "phase": phase, "value": value});
        let whole = power("7.2", json!({"unit": "kW"}));
        let phases = vec![of("L1-N", "100"), of("L2", "200"), of("N", "9"), amps("L1", "6"), amps("N", "9")];
        assert_eq!(read(&[(1, phases.clone()), (0, vec![whole.clone()])]), Some((300.0, Some(6.0))));
        assert_eq!(read(&[(1, phases), (1, vec![whole.clone()])]), Some((7200.0, Some(6.0))));
        assert_eq!(read(&[(0, vec![whole]), (1, vec![json!({"value": "5"})])]), Some((7200.0, None)));
        for bad in [of("L2", "NaN"), of("L2", "1,5"), power("1", json!({"unit": "kvar"}))] {
            assert_eq!(read(&[(0, vec![of("L1", "100"), bad])]), None);
        }
        assert_eq!(read(&[(0, vec![power("900", json!({"location": "Inlet"}))])]), None);
    }
}
