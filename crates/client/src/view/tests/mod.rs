mod others;
mod own;
mod rig;

fn distance(one: [f32; 3], other: [f32; 3]) -> f32 {
    super::square(super::between(one, other)).sqrt()
}

fn quantile(lengths: &mut [f32], share: f64) -> f32 {
    lengths.sort_by(f32::total_cmp);
    lengths[((lengths.len() - 1) as f64 * share) as usize]
}
