//! A list written a view and a bit at a time, for tests to hold [`super::columns`] against. They share no code.

use super::list::Reference;
use crate::View;

#[derive(Default)]
struct Bits(Vec<bool>);

pub fn pack(views: &[View], Reference { lead, base, is_coarse }: Reference) -> Vec<u8> {
    let (mut out, mut stayers, mut strangers) = (Bits::default(), Vec::new(), views.to_vec());
    for &old in base {
        let at = strangers.iter().position(|new| new.body == old.body);
        out.0.push(at.is_some());
        stayers.extend(at.map(|at| (old, strangers.remove(at))));
    }
    if !stayers.is_empty() {
        out.changes(&stayers, None);
    }
    if !strangers.is_empty() {
        strangers.sort_by_key(|view| view.body);
        out.numbers(Vec::from_iter(strangers.iter().map(|view| view.body.0)));
        let pairs = Vec::from_iter(strangers.iter().map(|&new| (View { pose: 0, ..lead }, new)));
        out.changes(
            &pairs,
            Some(if is_coarse { (View::COARSE_PLACE_BITS, View::COARSE_FACING_BITS) } else { (0, 0) }),
        );
    }
    out.0.chunks(8).map(|bits| bits.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit))).collect()
}

impl Bits {
    fn put(&mut self, value: u32, bits: u32) {
        self.0.extend((0..bits).map(|bit| value >> bit & 1 == 1));
    }

    fn column(&mut self, values: &[u32], bits: u32) {
        for shift in (0..bits).step_by(8) {
            values.iter().for_each(|value| self.put(value >> shift, (bits - shift).min(8)));
        }
    }

    fn numbers(&mut self, mut bodies: Vec<u32>) {
        let turn = bodies[0] % 6;
        let is_one_turn = bodies.len() > 1 && bodies.iter().all(|body| body % 6 == turn);
        self.0.push(is_one_turn);
        if is_one_turn {
            self.put(turn, 3);
            bodies.iter_mut().for_each(|body| *body /= 6);
        }
        let low_bits = ((bodies[bodies.len() - 1] - bodies[0]) / bodies.len() as u32).max(1).ilog2();
        let high_bits = width(bodies[0] >> low_bits).max(1);
        self.put(low_bits, 5);
        self.put(high_bits - 1, 5);
        self.put(bodies[0] >> low_bits, high_bits);
        self.column(&bodies, low_bits);
        for pair in bodies.windows(2) {
            self.0.extend((pair[0] >> low_bits..pair[1] >> low_bits).map(|_| true).chain([false]));
        }
    }

    /// Of each view from the one that it is written against. Strangers come with their `shifts`.
    fn changes(&mut self, pairs: &[(View, View)], shifts: Option<(u32, u32)>) {
        let ground = pairs.iter().map(|(_, new)| new.z).min().expect("there is a view");
        self.put(width(ground.into()), 4);
        self.put(ground.into(), width(ground.into()));
        let (place, facing) = shifts.unwrap_or_default();
        let rows = Vec::from_iter(pairs.iter().map(|(old, new)| {
            let up = match shifts {
                Some(_) => u32::from(new.z - ground),
                None => zigzag(i32::from(new.z) - i32::from(old.z)),
            };
            [
                zigzag((new.x >> place) as i32 - (old.x >> place) as i32),
                zigzag((new.y >> place) as i32 - (old.y >> place) as i32),
                zigzag(i32::from(new.facing.wrapping_sub(old.facing >> facing << facing) as i8) >> facing),
                if up < 64 { up } else { 0 },
                if up < 64 { 0 } else { up },
                u32::from(new.pose ^ (old.pose & !2 | if new.z > ground { 2 } else { 0 })),
            ]
        }));
        for (nth, width_bits) in [5, 5, 4, 3, 4, 4].into_iter().enumerate() {
            self.field(Vec::from_iter(rows.iter().map(|row| row[nth])), width_bits);
        }
    }

    fn field(&mut self, mut values: Vec<u32>, width_bits: u32) {
        let bits = width(values.iter().copied().max().unwrap_or(0));
        self.put(bits, width_bits);
        if bits == 0 {
            return;
        }
        let is_sparse = values.iter().filter(|&&value| value == 0).count() * bits as usize > values.len();
        self.0.push(is_sparse);
        if is_sparse {
            self.0.extend(values.iter().map(|&value| value != 0));
            values.retain(|&value| value != 0);
        }
        self.column(&values, bits);
    }
}

fn width(value: u32) -> u32 {
    value.checked_ilog2().map_or(0, |log| log + 1)
}

fn zigzag(value: i32) -> u32 {
    2 * value.unsigned_abs() - u32::from(value < 0)
}
