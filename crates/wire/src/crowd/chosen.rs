//! Some of a showing's members, and finding those who are nearest to a place.

/// A bit for each member.
#[derive(Clone, Debug)]
pub struct Chosen(Vec<u64>);

impl Chosen {
    pub fn none_of(members: usize) -> Chosen {
        Chosen(vec![0; members.div_ceil(64)])
    }

    /// The `most` whose `squares` are least, or all of them. Of those that are equal, the first are taken. None is negative.
    pub fn least(squares: &[f32], most: usize) -> Chosen {
        // Counting takes a fraction of the time of sorting, and about as many are within a distance as its square says.
        let below = |edge: f32| squares.iter().map(|&square| u32::from(square < edge)).sum::<u32>() as usize;
        let furthest = squares.iter().map(|it| it.to_bits() as i32).max().unwrap_or(0) as u32;
        let mut high = (f32::from_bits(furthest).next_up(), squares.len());
        let (mut low, mut tries) = (if squares.len() <= most { high } else { (0.0, 0) }, 0);
        while low.1 < most && low.0.next_up() < high.0 {
            tries += 1;
            let guess = match tries % 4 {
                0 => f32::from_bits(low.0.to_bits().midpoint(high.0.to_bits())),
                _ => low.0 + (high.0 - low.0) * (most - low.1) as f32 / (high.1 - low.1) as f32,
            };
            let guess = guess.clamp(low.0.next_up(), high.0.next_down());
            let count = below(guess);
            *if count <= most { &mut low } else { &mut high } = (guess, count);
        }
        let word = |squares: &[f32]| {
            let mut flags = [0; 64];
            flags.iter_mut().zip(squares).for_each(|(flag, &square)| *flag = u8::from(square < low.0));
            // The product gathers the lowest bit of each byte.
            let byte = |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
            flags.as_chunks().0.iter().rev().fold(0, |word, eight| word << 8 | byte(eight))
        };
        let mut chosen = Chosen(squares.chunks(64).map(word).collect());
        let ties = (0..).zip(squares).filter(|&(_, &square)| square == low.0);
        ties.take(most.min(squares.len()) - low.1).for_each(|(nth, _)| chosen.add(nth));
        chosen
    }

    #[inline]
    pub fn add(&mut self, nth: u32) {
        self.0[nth as usize / 64] |= 1 << (nth % 64);
    }

    #[inline]
    pub fn has(&self, nth: u32) -> bool {
        self.0.get(nth as usize / 64).is_some_and(|word| word >> (nth % 64) & 1 == 1)
    }

    pub fn without(&self, others: &Chosen) -> Chosen {
        Chosen(self.0.iter().zip(&others.0).map(|(own, other)| own & !other).collect())
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// In order.
    #[inline]
    pub fn each(&self, mut take: impl FnMut(u32)) {
        for (first, mut word) in (0..).step_by(64).zip(self.0.iter().copied()) {
            while word != 0 {
                take(first + word.trailing_zeros());
                word &= word - 1;
            }
        }
    }

    /// What `of` gives for each.
    #[inline]
    pub fn map<T>(&self, mut of: impl FnMut(usize) -> T) -> Vec<T> {
        let mut all = Vec::with_capacity(self.count());
        self.each(|nth| all.push(of(nth as usize)));
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_are_those_that_sorting_finds() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2_000 {
            let (count, most, widest) = (random.usize(..200), random.usize(..220), random.u32(..24));
            let squares = Vec::from_iter((0..count).map(|_| (random.u32(..1 << widest) as f32).powi(2)));
            let mut sorted = Vec::from_iter(0..count);
            sorted.sort_by(|&one, &other| squares[one].total_cmp(&squares[other]));
            sorted.truncate(most);
            sorted.sort();
            assert_eq!(Chosen::least(&squares, most).map(|nth| nth), sorted, "{most} of {squares:?}");
        }
    }
}
