//! The protocol between a player and a gate.

mod answer;
mod ticket;
mod time;

pub use answer::{Answer, PlayerId, Refusal, Turnaway};
pub use ticket::{Area, BadKey, BadTicket, MAX_TICKET_BYTES, Ticket, TicketChecker, TicketIssuer};
pub use time::{FINAL_WITHIN, INPUT_WINDOW, MAX_LEAD_TICKS, Schedule, TICK, Time};
