//! The dispatch and the feeder limits in closed loop with a model of a region, judged by its devices' true power.

mod counting;
mod directions;
mod dispatch;
mod inheriting;
mod limits;
mod meters;
mod mishaps;
mod mixed;
mod model;
mod outages;
mod oversized;
mod seeded;
mod silence;
mod slowness;
mod undecidable;
mod unlike;
