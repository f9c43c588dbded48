//! How an inverter says no.

use anyhow::{Result, anyhow};
use tokio_modbus::ExceptionCode;

/// The appliance has answered, but not as asked. The connection is still good.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(pub String);

/// The cause of a [`Refused`] that says nothing of the request: the appliance is busy, or away.
#[derive(Debug, thiserror::Error)]
#[error("that may pass")]
pub struct Passing;

pub fn refused(what: &str, code: ExceptionCode) -> anyhow::Error {
    use ExceptionCode::{Acknowledge, GatewayPathUnavailable, GatewayTargetDevice, ServerDeviceBusy};
    let refused = Refused(format!("{what}: {code}"));
    match code {
        Acknowledge | ServerDeviceBusy | GatewayPathUnavailable | GatewayTargetDevice => {
            anyhow!(Passing).context(refused)
        }
        _ => refused.into(),
    }
}

pub fn is_passing<T>(outcome: &Result<T>) -> bool {
    outcome.as_ref().is_err_and(|it| it.is::<Passing>())
}

/// Sets a refusal apart from a failure of the connection.
pub fn refusal<T>(outcome: Result<T>) -> Result<Result<T, String>> {
    outcome.map(Ok).or_else(|error| error.downcast().map(|Refused(why)| Err(why)))
}

pub fn unless_refused_for_good(error: anyhow::Error) -> Result<()> {
    if error.is::<Refused>() && !error.is::<Passing>() { Ok(()) } else { Err(error) }
}
