//! The figures of one second, so that the checker can leave out the warm-up and the faults.

use serde::{Deserialize, Serialize};

use super::{Band, InputCounts, Samples, Worst};

/// Honest players only. A sample belongs to the second in which it was taken, which for a latency is its
/// end. An input is counted in the second in which it first went onto the socket, or else was made.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Second {
    /// Indexed by [`Band`].
    pub inputs: [InputCounts; Band::COUNT],
    /// Inputs that were accepted, though they went onto the socket more than [`Second::CLOCK_SLACK_MS`]
    /// after their window had closed. Only a wrong clock in the venue excuses one.
    pub accepted_late: u64,
    /// How long before their window closed those went onto the socket that were refused all the same.
    pub refused_with_ms_to_spare: Samples,
    /// From an input's first going onto the socket to its first answer, accepted or refused.
    pub ack_extra_ms: Samples,
    /// From the start of a tick to a frame with its provisional state.
    pub provisional_age_ms: Samples,
    /// From the start of a tick to a frame with its final state.
    pub final_age_ms: Samples,
    /// From an accepted input's arrival, or its tick's start if that is later, to the first frame whose
    /// provisional state has it, or a later input of the same body.
    pub input_shows_ms: Samples,
    /// From the same moment to the end of the last tick whose provisional state came without it. This leaves out
    /// the frames' own way to the player, which has a guard of its own.
    pub input_missing_ms: Samples,
    pub worst: Worst,
    /// By crowd.
    pub stamps: Vec<Stamps>,
    /// From the first provisional place of a player's own body in a tick to its final one.
    pub correction_cm: Samples,
    /// The most that one player was sent in any second that ended in about this one, transport overhead included.
    pub kbit: Samples,
    /// The same as a share of the budget, for players who have asked for less than 300 kbit.
    pub budget_percent: Samples,
    /// Between two whole coarse grids, or from the last until the player was owed the whole crowd.
    pub grid_gap_ms: Samples,
    /// The same of those who were owed the whole crowd. They are owed a grid only of bodies beyond it.
    #[serde(default)]
    pub later_grid_gap_ms: Samples,
    /// Ticks that went by for players who were in and connected, and how many ticks' provisional and final
    /// views of their own bodies they got. At 30 Hz the three are equal.
    pub player_ticks: u64,
    pub own_provisional: u64,
    pub own_final: u64,
    /// Final views received, of any body. Each was compared with every other copy in its process.
    pub final_views: u64,
    /// The most that a gate's clock read ahead of the bots' own, when its pong came. It is a little below
    /// zero if the clocks agree. If they do not, ages and windows are wrong by as much.
    pub venue_clock_ahead_micros: Option<i64>,
    /// How late the bots did what was due.
    pub behind_script_ms: Samples,
    /// Of performers' samples, beyond both lines' delays.
    #[serde(default)]
    pub stream_age_ms: Samples,
    /// From the kernel's stamp on a packet to its reading. This and the next two are of everyone, abusers and spectators too.
    pub read_delay_ms: Samples,
    /// How late a packet went onto the socket of a connection that another machine relays, or came from there through
    /// its player's link.
    #[serde(default)]
    pub relay_delay_ms: Samples,
    /// How long players were in, summed, and the bytes that they were sent, transport overhead included.
    pub micros_present: u64,
    pub bytes_received: u64,
    /// CPU time that the bots' processes used.
    pub bot_cpu_micros: u64,
}

/// Honest inputs, as they were made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamps {
    pub made: u64,
    /// Within a tick, plus the crowd's `clock_error_ms`, of the tick in which they were made.
    pub true_ones: u64,
}

impl Second {
    /// How far the venue's clock may be from the bots' without a fault.
    pub const CLOCK_SLACK_MS: u64 = 10;

    pub fn all_inputs(&self) -> InputCounts {
        let mut all = InputCounts::default();
        self.inputs.iter().for_each(|&band| all += band);
        all
    }

    pub fn stamps_mut(&mut self, crowd: usize) -> &mut Stamps {
        self.stamps.resize(self.stamps.len().max(crowd + 1), Stamps::default());
        &mut self.stamps[crowd]
    }

    pub fn join(&mut self, other: &Second) {
        self.inputs.iter_mut().zip(other.inputs).for_each(|(ours, theirs)| *ours += theirs);
        self.accepted_late += other.accepted_late;
        self.refused_with_ms_to_spare.join(&other.refused_with_ms_to_spare);
        self.ack_extra_ms.join(&other.ack_extra_ms);
        self.provisional_age_ms.join(&other.provisional_age_ms);
        self.final_age_ms.join(&other.final_age_ms);
        self.input_shows_ms.join(&other.input_shows_ms);
        self.input_missing_ms.join(&other.input_missing_ms);
        self.worst.join(&other.worst);
        for (crowd, theirs) in other.stamps.iter().enumerate() {
            let ours = self.stamps_mut(crowd);
            *ours = Stamps { made: ours.made + theirs.made, true_ones: ours.true_ones + theirs.true_ones };
        }
        self.correction_cm.join(&other.correction_cm);
        self.kbit.join(&other.kbit);
        self.budget_percent.join(&other.budget_percent);
        self.grid_gap_ms.join(&other.grid_gap_ms);
        self.later_grid_gap_ms.join(&other.later_grid_gap_ms);
        self.player_ticks += other.player_ticks;
        self.own_provisional += other.own_provisional;
        self.own_final += other.own_final;
        self.final_views += other.final_views;
        self.venue_clock_ahead_micros = self.venue_clock_ahead_micros.max(other.venue_clock_ahead_micros);
        self.behind_script_ms.join(&other.behind_script_ms);
        self.stream_age_ms.join(&other.stream_age_ms);
        self.read_delay_ms.join(&other.read_delay_ms);
        self.relay_delay_ms.join(&other.relay_delay_ms);
        self.micros_present += other.micros_present;
        self.bytes_received += other.bytes_received;
        self.bot_cpu_micros += other.bot_cpu_micros;
    }
}
