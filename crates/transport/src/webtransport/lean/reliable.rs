//! The few frames that are sent again until they are acknowledged (RFC 9000, 13.3).

use super::frame::Ack;

#[derive(Default)]
pub struct Reliable(Vec<Pending>);

struct Pending {
    frame: Vec<u8>,
    /// The packet that last held it, unless that is taken for lost.
    sent_in: Option<u64>,
}

impl Reliable {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, frame: Vec<u8>) {
        self.find_or_add(frame);
    }

    /// One that quinn has sent.
    pub fn inherit(&mut self, frame: Vec<u8>, number: u64) {
        self.find_or_add(frame).sent_in = Some(number);
    }

    fn find_or_add(&mut self, frame: Vec<u8>) -> &mut Pending {
        let place = self.0.iter().position(|it| it.frame == frame).unwrap_or_else(|| {
            self.0.push(Pending { frame, sent_in: None });
            self.0.len() - 1
        });
        &mut self.0[place]
    }

    /// Adds those that wait to packet `number`, as far as `end`.
    pub fn write(&mut self, number: u64, packet: &mut Vec<u8>, end: usize) {
        for pending in self.0.iter_mut().filter(|it| it.sent_in.is_none()) {
            if packet.len() + pending.frame.len() <= end {
                packet.extend_from_slice(&pending.frame);
                pending.sent_in = Some(number);
            }
        }
    }

    pub fn on_ack(&mut self, ack: Ack<'_>) {
        self.0.retain_mut(|pending| {
            let overtaken = pending.sent_in.take_if(|number| *number <= ack.largest);
            overtaken.is_none_or(|number| !ack.ranges().any(|range| range.contains(&number)))
        });
    }

    pub fn send_all_again(&mut self) {
        self.0.iter_mut().for_each(|pending| pending.sent_in = None);
    }
}
