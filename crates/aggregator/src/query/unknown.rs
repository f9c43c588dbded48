//! Why an aggregator can't answer.

use crate::history::FileError;

/// Why this aggregator can't answer, where another may.
#[derive(Debug, thiserror::Error)]
pub enum Unknown {
    #[error(
        "this aggregator has just started or taken the region, and the gateways have not yet published these windows again"
    )]
    Refilling,
    #[error("this aggregator has not caught up with the region")]
    Behind,
    #[error("this aggregator is still fetching the history that it lacks from the others")]
    Repairing,
    #[error("this aggregator has restarted, and the gateways have yet to count these windows again")]
    Recounting,
    #[error("this aggregator can't read its history: {0}")]
    Unreadable(#[from] FileError),
}
