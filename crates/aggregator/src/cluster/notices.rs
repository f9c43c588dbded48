//! Passes an enrolment's notice on to a gateway that hears no coordinator, and its answer back.

use nordlicht_core::message::roster::EnrolmentMessage;
use nordlicht_core::{ClusterMap, Message, NodeId, Outbox, Role};

pub fn pass_on(from: NodeId, message: EnrolmentMessage, map: &ClusterMap, out: &mut Outbox) {
    match message {
        EnrolmentMessage::Notice { gateway, .. } if from.role == Role::Coordinator => {
            out.send(Role::Gateway.node(gateway), Message::Enrolment(message));
        }
        EnrolmentMessage::Noticed { gateway, .. } if from == Role::Gateway.node(gateway) => {
            map.with_role(Role::Coordinator)
                .for_each(|(to, _)| out.send(to, Message::Enrolment(message.clone())));
        }
        _ => {}
    }
}
