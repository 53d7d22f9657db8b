//! Holds messages until their link lets them through. Once warm it allocates nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::prefetch::{prefetch, prefetch_after};

/// Milliseconds that one turn of the wheel covers. Longer waits are rare, and go to a map.
const SLOTS: u64 = 1024;

/// What is due in one millisecond: tags, each with some bytes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Slot<T> {
    ends: Vec<(T, u32)>,
    bytes: Vec<u8>,
}

impl<T> Default for Slot<T> {
    fn default() -> Slot<T> {
        Slot { ends: Vec::new(), bytes: Vec::new() }
    }
}

impl<T: Copy> Slot<T> {
    pub fn push(&mut self, tag: T, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        self.ends.push((tag, self.bytes.len() as u32));
        // Hundreds of slots are being filled at once, which is more than the processor foresees.
        self.ends.last().into_iter().for_each(prefetch_after);
        self.bytes.last_chunk::<32>().into_iter().for_each(prefetch_after);
    }

    pub fn iter(&self) -> impl Iterator<Item = (T, &[u8])> + Clone {
        self.ends.iter().scan(0, |start, &(tag, end)| {
            Some((tag, &self.bytes[std::mem::replace(start, end as usize)..end as usize]))
        })
    }

    fn revise(&mut self, mut visit: impl FnMut(&mut T, &[u8])) {
        let mut start = 0;
        for (tag, end) in &mut self.ends {
            visit(tag, &self.bytes[std::mem::replace(&mut start, *end as usize)..*end as usize]);
        }
    }

    pub fn get(&self, nth: usize) -> (T, &[u8]) {
        let start = nth.checked_sub(1).map_or(0, |before| self.ends[before].1);
        (self.ends[nth].0, &self.bytes[start as usize..self.ends[nth].1 as usize])
    }

    pub fn prefetch(&self) {
        prefetch(&self.ends[..]);
        prefetch(&self.bytes[..]);
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn clear(&mut self) {
        self.ends.clear();
        self.bytes.clear();
    }
}

#[derive(Debug)]
pub struct Wheel<T> {
    /// The first millisecond that has not been taken.
    next: u64,
    slots: Vec<Slot<T>>,
    /// Emptied buffers. A slot takes one only when it gets its first message, so that what is in use is
    /// what the links hold, and not a whole turn of the wheel.
    spare: Vec<Slot<T>>,
    later: BTreeMap<u64, Slot<T>>,
}

impl<T: Copy> Wheel<T> {
    pub fn new(now_ms: u64) -> Wheel<T> {
        Wheel {
            next: now_ms,
            slots: (0..SLOTS).map(|_| Slot::default()).collect(),
            spare: Vec::new(),
            later: BTreeMap::new(),
        }
    }

    pub fn push(&mut self, due_ms: u64, tag: T, bytes: &[u8]) {
        let due = due_ms.max(self.next);
        if due - self.next < SLOTS {
            let slot = &mut self.slots[(due % SLOTS) as usize];
            if slot.ends.capacity() == 0 {
                *slot = self.spare.pop().unwrap_or_default();
            }
            slot.push(tag, bytes);
        } else {
            self.later.entry(due).or_default().push(tag, bytes);
        }
    }

    /// Visits what is due in that millisecond, if it is within a turn of the wheel.
    pub fn revise(&mut self, due_ms: u64, visit: impl FnMut(&mut T, &[u8])) {
        if (self.next..self.next + SLOTS).contains(&due_ms) {
            self.slots[(due_ms % SLOTS) as usize].revise(visit);
        }
    }

    /// Visits all that it holds, each with its millisecond.
    pub fn revise_all(&mut self, mut visit: impl FnMut(u64, &mut T, &[u8])) {
        for due in self.next..self.next + SLOTS {
            self.revise(due, |tag, bytes| visit(due, tag, bytes));
        }
        self.later.iter_mut().for_each(|(&due, slot)| slot.revise(|tag, bytes| visit(due, tag, bytes)));
    }

    /// Swaps the next millisecond's messages into `slot`, if it has come, and says which that was.
    pub fn take(&mut self, now_ms: u64, slot: &mut Slot<T>) -> Option<u64> {
        let due = Some(self.next).filter(|&due| due <= now_ms)?;
        slot.clear();
        let emptied = std::mem::replace(slot, std::mem::take(&mut self.slots[(due % SLOTS) as usize]));
        self.spare.extend(Some(emptied).filter(|emptied| emptied.ends.capacity() > 0));
        if let Some(later) = self.later.remove(&due) {
            later.iter().for_each(|(tag, bytes)| slot.push(tag, bytes));
        }
        self.next += 1;
        Some(due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_comes_out_once_when_it_is_due_however_far_off() {
        let (mut wheel, mut slot, mut seen) = (Wheel::new(100), Slot::default(), Vec::new());
        for (due, text) in [(5000, "far"), (1123, "a turn"), (1124, "over"), (3, "past"), (1123, "too")] {
            wheel.push(due, text.len(), text.as_bytes());
        }
        while let Some(now) = wheel.take(9000, &mut slot) {
            seen.extend(slot.iter().map(|(tag, bytes)| format!("{now} {tag} {}", bytes.escape_ascii())));
        }
        assert_eq!(seen, ["100 4 past", "1123 6 a turn", "1123 3 too", "1124 4 over", "5000 3 far"]);
    }
}
