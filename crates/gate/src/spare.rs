//! How much time a frontend's thread has to spare, and what it spends that on.
//!
//! Whatever a gate does for a struggling gate, its own or another, takes time, and so could make it struggle. So each such thing is
//! allowed from one level of [`Spare`] on, and has no trigger of its own. See `journal/one-budget-for-a-gate.md`.

/// Each level pays for all that those before it do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spare {
    /// Its rounds take two ticks. It passes inputs on, and sends each player one packet a round. It covers only for a gate that has stopped.
    Nothing,
    /// They take over a tick. Answers and pongs that cannot wait for a frame have packets of their own.
    Hardly,
    /// It has a round in every tick. It covers for a gate that has stalled, and has a share for old ticks that players ask for.
    Little,
    /// It rests for two fifths of the time. It covers for a gate that is only later than usual, and has an extra round for a late
    /// final tick. It takes other gates' players, and answers their hedged inputs.
    #[default]
    Enough,
    /// Its rounds could take three times as long. It lets no old tick be forgotten that a player still waits for.
    Plenty,
}
