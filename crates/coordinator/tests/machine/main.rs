//! Three [`nordlicht_coordinator::Coordinator`]s in simulated time, over a perfect log, with model gateways.

mod balance;
mod disk;
mod enrolment;
mod full_disks;
mod history;
mod logs;
mod missing;
mod order_model;
mod owners;
mod pairs;
mod partners;
mod placement;
mod precedence;
mod products;
mod rest;
mod restores;
mod retention;
mod returns;
mod sealing;
mod sealing_apart;
mod stops;
mod symptoms;
mod tentative;
mod time;
mod upgrade;
mod world;
