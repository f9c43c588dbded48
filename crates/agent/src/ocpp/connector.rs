//! What a charger has said of one connector: whether energy flows, and in which transaction.

/// Whether energy flows.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Flow {
    /// Or nothing says otherwise.
    #[default]
    Charging,
    Paused,
    Faulted,
    /// It has no transaction.
    Empty,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Connector {
    pub flow: Flow,
    pub transaction: Option<i64>,
}

impl Connector {
    const EMPTY: Self = Self { flow: Flow::Empty, transaction: None };

    pub fn on_status(&mut self, status: &str) {
        match status {
            "Charging" => self.flow = Flow::Charging,
            "SuspendedEV" | "SuspendedEVSE" => self.flow = Flow::Paused,
            "Faulted" => self.flow = Flow::Faulted,
            // The status may lag behind the start of a transaction.
            "Preparing" if self.transaction.is_some() => {}
            "Preparing" | "Available" | "Finishing" | "Reserved" | "Unavailable" => *self = Self::EMPTY,
            _ => {}
        }
    }

    pub fn on_start(&mut self, transaction: i64) {
        self.transaction = Some(transaction);
        if self.flow == Flow::Empty {
            self.flow = Flow::Charging;
        }
    }

    pub fn on_stop(&mut self, transaction: Option<i64>) {
        if transaction.is_some() && transaction == self.transaction {
            *self = Self::EMPTY;
        }
    }

    /// New values name this transaction, which may have begun before the agent.
    pub fn on_named(&mut self, transaction: i64) {
        if transaction > 0 && self.flow != Flow::Empty {
            self.transaction = Some(transaction);
        }
    }
}
