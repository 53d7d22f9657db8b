//! What breaks, and when.

use std::time::Duration;

use quayside_cluster::Address;
use serde::{Deserialize, Serialize};

use super::reader::{Field, Result, Table};

/// For so long a shared machine takes one core away.
const USUAL_STALLS: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(120)];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    pub at: Duration,
    pub harm: Harm,
    pub target: Target,
    pub count: u32,
    pub pick: Pick,
    /// It is undone, or the process started again, after this long.
    pub lasts: Option<Duration>,
    pub every: Option<Duration>,
    pub until: Option<Duration>,
    // Gains a fault at the moment that is hardest for P6. Off, because the fault then waits for a plan, and
    // not for its time. Turn it on to test handoffs. No gain was measured, and the journal has no page on it.
    /// Wait until a plan that takes bodies from the target, or gives it some, is proposed, and strike
    /// before that plan's first tick is final.
    pub in_handoff: bool,
    // Gains a test of what hosts do every day. Off, because the promises allow a failure 2 s. Turn it on for a fault
    // that a show must not notice. See journal/what-a-fault-excuses.md.
    /// It is struck as any other, and excuses nothing.
    #[serde(default)]
    pub is_weather: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Harm {
    Kill,
    Pause,
    /// It loses its traffic with the rest. If `one_way`, it still hears them.
    Cut {
        // Gains a part that does not know that it is cut off. Off, because most cuts go both ways. Turn it on
        // to test elections. No gain was measured. See journal/bugs/bug-47-a-leader-that-gates-cannot-hear.md.
        one_way: bool,
    },
    /// It gets a tenth of a core.
    Slow,
    /// Only its worker's thread does, which for a sim node runs the provisional lanes.
    Throttle,
    /// Kill it, and empty its disk.
    Wipe,
    /// Kill it, and put back its disk as it was 10 s earlier.
    Rewind,
    /// Its clock is off by this much.
    Skew {
        micros: i64,
    },
    /// Its disk takes no more.
    Full,
    /// It is asked to leave in good order.
    Drain,
    /// Each of its threads, at moments of its own, is not run for a time between these.
    Stall {
        /// Of each thread's time.
        thousandths: u16,
        lengths: [Duration; 2],
        only: Option<Thread>,
    },
    /// What other machines send it takes this much longer.
    Delay {
        by: Duration,
    },
}

/// One of a part's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Thread {
    Main,
    /// The first of a gate's threads that serve players.
    Frontend,
    Indexer,
    Coder,
    Worker,
}

impl Thread {
    const KEYS: [(&str, Thread); 5] = [
        ("main", Thread::Main),
        ("frontend", Thread::Frontend),
        ("indexer", Thread::Indexer),
        ("coder", Thread::Coder),
        ("worker", Thread::Worker),
    ];

    /// As its process names it.
    pub fn name(self) -> &'static str {
        if self == Thread::Frontend { "frontend-0" } else { Thread::KEYS[self as usize].0 }
    }

    pub fn is_in(self, part: Address) -> bool {
        self == Thread::Main || matches!(part, Address::Gate(_)) != (self == Thread::Worker)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    Sim,
    Gate,
    /// Any replica.
    Log,
    LogLeader,
    /// Whichever process decides placement.
    Director,
    /// Every process of one failure domain.
    Machine,
    All,
    /// Every process of one failure zone. Each zone has its turn.
    Zone,
    /// Every process of a machine on which a shard's leader runs.
    LogMachine,
    /// The same for a sim node, and for a gate.
    SimMachine,
    GateMachine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pick {
    BySeed,
    Busiest,
}

impl Harm {
    const ALL: [Harm; 12] = [
        Harm::Kill,
        Harm::Pause,
        Harm::Cut { one_way: false },
        Harm::Slow,
        Harm::Throttle,
        Harm::Wipe,
        Harm::Rewind,
        Harm::Skew { micros: 0 },
        Harm::Full,
        Harm::Drain,
        Harm::Stall { thousandths: 0, lengths: [Duration::ZERO; 2], only: None },
        Harm::Delay { by: Duration::ZERO },
    ];

    /// As a scenario and a report spell it.
    pub fn name(self) -> &'static str {
        match self {
            Harm::Kill => "kill",
            Harm::Pause => "pause",
            Harm::Cut { .. } => "cut",
            Harm::Slow => "slow",
            Harm::Throttle => "throttle",
            Harm::Wipe => "wipe",
            Harm::Rewind => "rewind",
            Harm::Skew { .. } => "skew",
            Harm::Full => "full",
            Harm::Drain => "drain",
            Harm::Stall { .. } => "stall",
            Harm::Delay { .. } => "delay",
        }
    }

    pub fn ends_the_process(self) -> bool {
        matches!(self, Harm::Kill | Harm::Wipe | Harm::Rewind | Harm::Drain)
    }

    fn read(table: Table) -> Result<Harm> {
        let harm = table.need("do")?.one_of(&Harm::ALL.map(|harm| (harm.name(), harm)))?;
        let keys: [(_, &[_]); 4] = [
            ("one_way", &["cut"]),
            ("ms", &["skew", "stall", "delay"]),
            ("share", &["stall"]),
            ("thread", &["stall"]),
        ];
        for (key, harms) in keys.into_iter().filter(|(_, harms)| !harms.contains(&harm.name())) {
            if let Some(field) =
                table.get(key).filter(|field| field.flag().ok() != Some(false) || key != "one_way")
            {
                return Err(field.error(format!("goes only with do = \"{}\"", harms.join("\" or \""))));
            }
        }
        Ok(match harm {
            Harm::Cut { .. } => Harm::Cut { one_way: table.read("one_way", Field::flag)?.unwrap_or(false) },
            Harm::Skew { .. } => {
                Harm::Skew { micros: (table.need("ms")?.number(-1e12..=1e12)? * 1000.0) as i64 }
            }
            Harm::Delay { .. } => Harm::Delay { by: table.need("ms")?.millis()? },
            Harm::Stall { .. } => {
                let lengths = |ms: Field| {
                    ms.numbers::<2>(1.0..=10_000.0)?;
                    Ok(ms.interval(0.001)?.into_inner().into())
                };
                Harm::Stall {
                    thousandths: (table.need("share")?.number(0.001..=0.95)? * 1000.0).round() as u16,
                    lengths: table.read("ms", lengths)?.unwrap_or(USUAL_STALLS),
                    only: table.read("thread", |thread| thread.one_of(&Thread::KEYS))?,
                }
            }
            plain => plain,
        })
    }
}

impl Target {
    const EVERY: [Target; 11] = [
        Target::Sim,
        Target::Gate,
        Target::Log,
        Target::LogLeader,
        Target::Director,
        Target::Machine,
        Target::LogMachine,
        Target::SimMachine,
        Target::GateMachine,
        Target::Zone,
        Target::All,
    ];

    /// As a scenario and a report spell it.
    pub fn name(self) -> &'static str {
        match self {
            Target::Sim => "sim",
            Target::Gate => "gate",
            Target::Log => "log",
            Target::LogLeader => "log-leader",
            Target::Director => "director",
            Target::Machine => "machine",
            Target::LogMachine => "log-machine",
            Target::SimMachine => "sim-machine",
            Target::GateMachine => "gate-machine",
            Target::Zone => "zone",
            Target::All => "all",
        }
    }

    /// Whether it is of one kind of part, and not of all that run in some place.
    pub fn is_of_one_kind(self) -> bool {
        matches!(self, Target::Sim | Target::Gate | Target::Log | Target::LogLeader | Target::Director)
    }
}

impl Fault {
    /// When it is due, in a script that ends at `end`. A repeat that falls on `until` is the last.
    pub fn times(&self, end: Duration) -> impl Iterator<Item = Duration> + use<> {
        let (every, until) = (self.every, self.until.unwrap_or(end));
        std::iter::successors(Some(self.at), move |&time| Some(time + every?))
            .take_while(move |&time| time <= until && time < end)
    }

    pub(super) fn read(field: Field, duration: Duration) -> Result<Fault> {
        const PICKS: [(&str, Pick); 3] =
            [("busiest", Pick::Busiest), ("seed", Pick::BySeed), ("random", Pick::BySeed)];
        let table = field.table()?;
        table.allow(&[
            "at_s", "do", "target", "count", "pick", "for_s", "every_s", "until_s", "when", "one_way", "ms",
            "weather", "share", "thread",
        ])?;
        let at = table.need("at_s")?.seconds_before(duration)?;
        let until = table.read("until_s", |until| {
            Some(until.seconds()?).filter(|&time| time >= at).ok_or_else(|| until.must_be("at_s or later"))
        })?;
        Ok(Fault {
            at,
            harm: Harm::read(table)?,
            target: table.need("target")?.one_of(&Target::EVERY.map(|target| (target.name(), target)))?,
            count: table.read("count", |count| count.whole(1..=100_000))?.unwrap_or(1),
            pick: table.read("pick", |pick| pick.one_of(&PICKS))?.unwrap_or(Pick::BySeed),
            lasts: table.read("for_s", Field::seconds)?,
            every: table.read("every_s", Field::some_seconds)?,
            until,
            in_handoff: table.read("when", |when| when.one_of(&[("handoff", ())]))?.is_some(),
            is_weather: table.read("weather", Field::flag)?.unwrap_or(false),
        })
    }
}
