//! The open format of a drill's record.
