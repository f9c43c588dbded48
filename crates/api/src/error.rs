//! Why a call failed.

use crate::reply::*;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The request itself is at fault, so no other aggregator was asked.
    #[error("{}{}", problem.error, problem.lines.iter().map(|line| format!("\n  {line}")).collect::<String>())]
    Refused { status: u16, problem: Problem },
    /// Worth trying again later.
    #[error("no aggregator could answer: {0}")]
    Unavailable(String),
}
