//! How large a scene may be. Together these keep an import to about 2 GiB of memory, and each is checked before the room
//! is taken. See journal/what-the-importer-reads.md.

/// Of the scene's file with all that it names.
pub const MOST_BYTES: u64 = 512 << 20;
/// Of what is compressed in them.
pub const MOST_UNPACKED_BYTES: usize = 256 << 20;
/// In its JSON.
pub const MOST_VALUES: usize = 1 << 22;
/// Those of solids and zones, in all their instances.
pub const MOST_TRIANGLES: u64 = 2_000_000;
/// The cells of the ground plan, and the surfaces over each.
pub const MOST_WORK: usize = 8_000_000;
/// Of the cells' borders.
pub const MOST_STRETCHES: usize = 6_000_000;
/// Of what the page fetches.
pub const MOST_SCENERY_BYTES: usize = 256 << 20;
