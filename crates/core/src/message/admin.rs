//! Aggregators and coordinators: operators' orders, enrolment and the audit log.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdminMessage {}
