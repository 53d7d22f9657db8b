//! What operators and stewards ask of a running show, and what the log records of it. See `docs/stewards.md`.
//!
//! A call reaches the control group's leader through a director. It is answered once an entry has been committed that was
//! proposed after it came, so a leader that has been deposed answers nothing. The log itself decides who may do what, so
//! dismissing a steward takes effect at once.

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{
    Area, CueDraft, CueNumber, CueRefusal, LoginId, MAX_TICKET_KEYS, PlayerId, TicketKey, Time,
};
use quayside_world::{BodyId, Tick, Venue, fnv1a, metres};
use serde::{Deserialize, Serialize};

use crate::protocol::address::{GateId, ReplicaId};
use crate::protocol::cue_sheet::CueSheet;
pub use crate::protocol::cue_sheet::OFF_AIR;
use crate::protocol::set_list::{BadSetList, SetCommand};
use crate::protocol::show::{Module, Show};

/// The name under which the operator's calls are recorded. No steward may have it.
pub const OPERATOR: &str = "operator";
pub const MAX_NAME_BYTES: usize = 32;
/// For a reason or a note.
pub const MAX_TEXT_BYTES: usize = 200;
/// The log remembers at least so many of the latest calls. History has them all.
pub const CALLS_REMEMBERED: usize = 5120;
/// The players in the answer to one search.
pub const MOST_FOUND: usize = 50;
/// Those in one page of the list of all.
pub const MOST_LISTED: usize = 1000;
/// A call that was made longer ago is not logged, as the log may have forgotten what has happened since.
pub const OLDEST_CALL: Duration = Duration::from_secs(25);

/// Chosen at random by the caller. A call that is sent again gets its first answer, and has no second effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CallId(pub u64);

/// The SHA-256 of a steward's token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenHash(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller {
    /// The director has checked that.
    Operator,
    Steward(TokenHash),
}

/// As it is logged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub id: CallId,
    pub caller: Caller,
    pub request: Request,
    /// When the caller made it, by the venue's clock. It must not undo a call that was made or logged well after that.
    #[serde(default)]
    pub made: Option<Time>,
    /// Why its director or the leader has refused it. It is logged all the same, so that a retry gets that answer.
    #[serde(default)]
    pub refused: Option<CallError>,
    /// The id of the player that it names, unless their number spells that.
    #[serde(default)]
    pub login: Option<LoginId>,
}

impl Call {
    pub fn by_operator(id: u64, action: Action) -> Call {
        Call {
            id: CallId(id),
            caller: Caller::Operator,
            request: Request::Act(action),
            made: None,
            refused: None,
            login: None,
        }
    }

    /// Only what the record needs.
    pub fn refused_for(&self, why: CallError) -> Call {
        let request = match &self.request {
            Request::Act(action) => Request::Act(action.abridged()),
            ask => ask.clone(),
        };
        Call { request, made: None, refused: Some(why), login: self.login.clone(), ..*self }
    }
}

/// A director to every control replica, again and again until the leader sends a [`CallReply`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallAttempt {
    pub call: Call,
    pub conditions: Conditions,
}

/// When an action may be logged. A message can be held up for any time, so the leader checks them as it makes the entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    /// Only the leader of this term may log it, and only before this time. None for a caller who never gives up.
    pub deadline: Option<LeaderTime>,
    /// Of what the caller means to change: the [`venue_version`], or that of the set list.
    pub version: Option<u64>,
}

/// A reading of one leader's clock. A deadline is such a reading plus a span, so no two clocks are ever compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderTime {
    pub term: u64,
    pub time: Time,
}

impl LeaderTime {
    pub fn after(self, span: Duration) -> LeaderTime {
        LeaderTime { time: self.time + span, ..self }
    }

    pub fn is_before(self, deadline: LeaderTime) -> bool {
        self.term == deadline.term && self.time < deadline.time
    }
}

/// Tells one venue's blocks and zones from another's.
pub fn venue_version(venue: &Venue) -> u64 {
    fnv1a(&postcard::to_stdvec(&venue.without_terrain()).expect("plain data always encodes")).into()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Act(Action),
    Ask(Query),
}

impl Request {
    /// None for one that only reads a list, as the console does all the time.
    pub fn to_log(&self) -> Option<Cow<'_, Action>> {
        match self {
            Request::Act(action) => Some(Cow::Borrowed(action)),
            Request::Ask(Query::Find(search)) => Some(Cow::Owned(Action::Find(search.clone()))),
            Request::Ask(_) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// Ends the player's session and takes their body out. They may join again.
    Remove {
        player: PlayerId,
        reason: String,
    },
    /// The same, and no ticket lets them in again.
    Ban {
        player: PlayerId,
        /// For the record. It must never reach the player.
        reason: String,
        /// For the player to read.
        #[serde(default)]
        message: String,
    },
    Unban {
        player: PlayerId,
    },
    Move {
        player: PlayerId,
        to: Area,
        /// For the record.
        #[serde(default)]
        reason: String,
    },
    /// Makes a steward, or gives one a new token.
    Appoint {
        name: String,
        token: TokenHash,
    },
    Dismiss {
        name: String,
    },
    Doors {
        closed: bool,
    },
    /// Without its terrain, which stays.
    Venue(Venue),
    /// From now on tickets must be signed with one of these.
    TicketKeys(Vec<TicketKey>),
    Cue(CueDraft),
    Set(SetCommand),
    /// Only for the record, as of a drain, which does not go through the log.
    Note(String),
    /// The record of a [`Query::Find`].
    Find(Search),
    /// No call, but the last record of a tick in which one sets the ticket keys: the key that `tickets.pub` had.
    KeyInFile(TicketKey),
    /// No call, but the record of a large one, with a hash that tells it from others of its kind.
    Abridged {
        text: String,
        hash: u32,
    },
    /// Lets in at most so many newcomers in a second, or with none as many as there is room for.
    QueueRate(Option<u32>),
    /// Loads the show's own rules, in the place of any others, or unloads them.
    Rules(Module),
}

/// How the record has a change to the venue, and how it begins that of a set list.
pub const CHANGE_THE_VENUE: &str = "change the venue";
pub const RUN_A_SET_LIST: &str = "run a set list";
/// The record of loading and of unloading has this in it.
pub const LOAD_THE_RULES: &str = "load the rules";

impl Action {
    /// Whether it takes the show off air, now or later. What has been published cannot be taken back, so no restore may
    /// undo such a call: it is confirmed only once the store has it.
    pub fn goes_off_air(&self) -> bool {
        let hides = |topic: &str, lasts: u32| topic == OFF_AIR && lasts > 0;
        match self {
            Action::Cue(draft) => hides(&draft.topic, draft.lasts),
            Action::Set(SetCommand::Run(list) | SetCommand::Start(list)) => {
                list.items.iter().flat_map(|item| &item.cues).any(|cue| hides(&cue.topic, cue.lasts))
            }
            _ => false,
        }
    }

    /// Whether this would take back or replace what a call on record has done.
    pub fn would_undo(&self, recorded: &Action) -> bool {
        match (self, recorded) {
            (Action::Ban { player, .. }, Action::Unban { player: theirs })
            | (Action::Unban { player }, Action::Ban { player: theirs, .. }) => player == theirs,
            (Action::Move { player, to, .. }, Action::Move { player: theirs, to: there, .. }) => {
                player == theirs && to != there
            }
            (
                Action::Appoint { name, .. } | Action::Dismiss { name },
                Action::Appoint { name: theirs, .. } | Action::Dismiss { name: theirs },
            ) => name == theirs && self != recorded,
            (Action::Doors { .. }, Action::Doors { .. })
            | (Action::TicketKeys(_), Action::TicketKeys(_))
            | (Action::QueueRate(_), Action::QueueRate(_))
            | (Action::Set(_), Action::Set(_)) => self != recorded,
            (Action::Cue(cue), Action::Cue(theirs)) => cue.topic == theirs.topic && self != recorded,
            (Action::Venue(_), Action::Abridged { text, .. }) => text == CHANGE_THE_VENUE,
            (Action::Set(_), Action::Abridged { text, .. }) => text.starts_with(RUN_A_SET_LIST),
            (Action::Rules(_), Action::Abridged { text, .. }) => text.contains(LOAD_THE_RULES),
            _ => false,
        }
    }

    pub fn is_open_to_stewards(&self) -> bool {
        self.player().is_some() || matches!(self, Action::Find(_))
    }

    pub fn player(&self) -> Option<PlayerId> {
        match *self {
            Action::Remove { player, .. }
            | Action::Ban { player, .. }
            | Action::Unban { player }
            | Action::Move { player, .. } => Some(player),
            _ => None,
        }
    }

    /// Whether the call could be recorded at all.
    pub fn validate(&self) -> Result<(), CallError> {
        let is_name = |name: &str| {
            let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_.@".contains(c));
            is_plain && (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.eq_ignore_ascii_case(OPERATOR)
        };
        let is_bad = |text: &str| text.len() > MAX_TEXT_BYTES || text.chars().any(char::is_control);
        match self {
            Action::Ban { message: text, .. }
            | Action::Remove { reason: text, .. }
            | Action::Ban { reason: text, .. }
            | Action::Move { reason: text, .. }
            | Action::Note(text)
            | Action::Find(Search::Name(text))
            | Action::Move { to: Area::Zone(text), .. }
                if is_bad(text) =>
            {
                Err(CallError::BadText)
            }
            Action::Appoint { name, .. } | Action::Dismiss { name } if !is_name(name) => {
                Err(CallError::BadName)
            }
            Action::TicketKeys(keys) if !(1..=MAX_TICKET_KEYS).contains(&keys.len()) => {
                Err(CallError::BadKeys)
            }
            Action::Cue(draft) => Ok(draft.check_size()?),
            Action::Set(SetCommand::Run(list) | SetCommand::Start(list)) => Ok(list.check()?),
            _ => Ok(()),
        }
    }

    /// Without what is large, and is in the tick events anyway.
    pub fn abridged(&self) -> Action {
        match self {
            Action::Venue(_) | Action::Set(SetCommand::Run(_) | SetCommand::Start(_)) | Action::Rules(_) => {
                Action::Abridged {
                    text: self.to_string(),
                    hash: fnv1a(&postcard::to_stdvec(self).expect("plain data always encodes")),
                }
            }
            other => other.clone(),
        }
    }

    pub fn is_recorded_as(&self, recorded: &Action) -> bool {
        match (self.abridged(), recorded) {
            // Build e83258b kept no hash.
            (Action::Abridged { text, .. }, Action::Note(theirs)) => text == *theirs,
            (abridged, _) => abridged == *recorded,
        }
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let why = |reason: &str| if reason.is_empty() { String::new() } else { format!(" ({reason})") };
        match self {
            Action::Remove { player, reason } => write!(f, "remove player {}{}", player.0, why(reason)),
            Action::Ban { player, reason, message } => {
                write!(f, "ban player {}{}", player.0, why(reason))?;
                if message.is_empty() { Ok(()) } else { write!(f, ", telling them {message:?}") }
            }
            Action::Unban { player } => write!(f, "unban player {}", player.0),
            Action::Move { player, to, reason } => {
                write!(f, "move player {} to ", player.0)?;
                match to {
                    Area::Anywhere => write!(f, "anywhere"),
                    Area::Zone(name) => write!(f, "the zone {name}"),
                    Area::Rect(rect) => {
                        write!(f, "{:.1}, {:.1}", metres(rect.centre().x), metres(rect.centre().y))
                    }
                    Area::Floor(rect, z) => {
                        let [x, y, z] = [rect.centre().x, rect.centre().y, *z].map(metres);
                        write!(f, "{x:.1}, {y:.1}, {z:.1} m up")
                    }
                }?;
                write!(f, "{}", why(reason))
            }
            Action::TicketKeys(keys) => {
                write!(f, "accept tickets of the keys")?;
                keys.iter().try_for_each(|key| write!(f, " {key}"))
            }
            Action::Appoint { name, .. } => write!(f, "appoint the steward {name}"),
            Action::Dismiss { name } => write!(f, "dismiss the steward {name}"),
            Action::Doors { closed: true } => write!(f, "close the doors"),
            Action::Doors { closed: false } => write!(f, "open the doors"),
            Action::QueueRate(Some(rate)) => write!(f, "let in at most {rate} a second"),
            Action::QueueRate(None) => write!(f, "let in as many as there is room for"),
            Action::Venue(_) => write!(f, "{CHANGE_THE_VENUE}"),
            Action::Rules(module) if module.is_none() => write!(f, "un{LOAD_THE_RULES}"),
            Action::Rules(module) => write!(f, "{LOAD_THE_RULES} {}", module.id),
            Action::Cue(draft) => write!(f, "give a cue on {:?}", draft.topic),
            Action::Set(SetCommand::Run(list) | SetCommand::Start(list)) => {
                write!(f, "{RUN_A_SET_LIST} of {} items", list.items.len())
            }
            Action::Set(SetCommand::Pause) => write!(f, "pause the set list"),
            Action::Set(SetCommand::Resume) => write!(f, "resume the set list"),
            Action::Set(SetCommand::Skip | SetCommand::SkipItem(_)) => {
                write!(f, "skip to the next item of the set list")
            }
            Action::Set(SetCommand::Stop) => write!(f, "stop the set list"),
            Action::KeyInFile(key) => write!(f, "had the key {key} in tickets.pub"),
            Action::Note(text) | Action::Abridged { text, .. } => write!(f, "{text}"),
            Action::Find(Search::Name(name)) => write!(f, "look for the name {name:?}"),
            Action::Find(Search::Player(player)) => write!(f, "look up player {}", player.0),
            Action::Find(Search::From(from)) => write!(f, "list the players from number {}", from.0),
            Action::Find(Search::Body(body)) => write!(f, "look up body {}", body.0),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    /// The name that the caller's actions are recorded under.
    Me,
    Find(Search),
    /// In the order of the players' numbers.
    Bans {
        from: PlayerId,
    },
    /// The latest, newest first.
    Calls,
    Stewards,
    Cues,
    Venue,
    /// Like `Calls`, but as many as the log is sure to remember.
    AllCalls,
    TicketKeys,
    Doors,
    Queue,
    /// Like `Me`, but the reply is [`Reply::Maker`] if the caller has made a call with this id.
    MakerOf(CallId),
    Rules,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Search {
    /// Any part of it, in either case, with or without its accents.
    Name(String),
    Player(PlayerId),
    Body(BodyId),
    /// Everyone, in the order of their public numbers.
    From(PlayerId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallReply {
    pub id: CallId,
    pub result: Result<Reply, CallError>,
    /// No later than when this was sent.
    pub at: LeaderTime,
}

/// What a [`CallReply`] will say, if a disk outside the control group gets its mark. It is committed, and so in force. But if the
/// group's disks went back now, it would be lost and nothing would show that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unconfirmed(pub CallReply);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done(CallRecord),
    Me(String),
    Players(Vec<Found>),
    /// For [`Query::Bans`], the calls that banned them.
    Calls(Vec<CallRecord>),
    Stewards(Vec<String>),
    /// With the last tick that is sealed.
    /// With the version of the set list, if one runs.
    Cues(Tick, Arc<CueSheet>, Option<u64>),
    /// Without its terrain.
    Venue(Venue),
    /// None, unless a call has set them.
    TicketKeys(Vec<TicketKey>),
    /// None, if a newcomer would get in.
    Doors(Vec<Obstacle>),
    Queue(QueueFigures),
    Maker(String),
    /// The kept checkpoint's state of the show's own rules, if they run and have not been swapped since. With it come the
    /// last tick that is sealed, the cues, and the number of bodies.
    Rules(Show, Tick, Arc<CueSheet>, u32),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueueFigures {
    /// Without those who are overdue.
    pub waiting: u32,
    /// Anyone beyond so many is refused.
    pub longest: u32,
    /// See [`Action::QueueRate`].
    pub rate: Option<u32>,
    /// Out of the queue, over about the last minute.
    pub admitted_per_s: f32,
    pub first_has_waited: Option<Duration>,
}

/// Why a newcomer with a good ticket would not get in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    #[error("the operator has closed the doors")]
    Closed,
    #[error("the venue is full")]
    Full,
    #[error(
        "the venue is overloaded, as its parts cannot keep up, and opens by itself once \
         that ends (look for busy machines)"
    )]
    Overloaded,
    #[error("a gate is overloaded, and turns away those who come to it")]
    OverloadedGate,
    #[error("no gate is in touch with the log (see `quayside status`)")]
    NoGate,
    #[error("the venue is waiting for parts that are away (see `quayside status`)")]
    Waiting,
    #[error("others are in the queue before them (see `operate queue`)")]
    Queue,
    #[error("the venue has no free ground left")]
    NoGround,
    #[error("an area that some tickets name has no free ground left")]
    FullArea,
    #[error(
        "the show's rules have as many players or rewards on record as they may (`operate rules unload` erases the record)"
    )]
    RulesFull,
}

/// A player who is in the venue.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Found {
    pub player: PlayerId,
    pub login: Option<LoginId>,
    pub body: BodyId,
    pub name: String,
    pub since: Tick,
}

/// One action, with who asked for it and what came of it. It goes into the tick events, and so into history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallRecord {
    pub id: CallId,
    /// The tick whose events hold it.
    pub tick: Tick,
    pub by: String,
    pub action: Action,
    /// That of the action's player, if they had one.
    pub body: Option<BodyId>,
    /// The name of a player who is removed or banned, if it is known.
    #[serde(default)]
    pub name: String,
    /// The number and the tick of the cue that it gave.
    pub cue: Option<(CueNumber, Tick)>,
    /// If so, it changed nothing.
    pub refused: Option<CallError>,
    /// The id of the player that it names, unless their number spells that.
    #[serde(default)]
    pub login: Option<LoginId>,
}

impl CallRecord {
    /// Whether it changes who may come in or give orders. A restore must not undo such a call, so it is stored at once.
    pub fn is_about_access(&self) -> bool {
        use Action::*;
        self.refused.is_none()
            && matches!(
                self.action,
                Remove { .. }
                    | Ban { .. }
                    | Unban { .. }
                    | Appoint { .. }
                    | Dismiss { .. }
                    | Doors { .. }
                    | TicketKeys(_)
            )
    }
}

/// The control group's leader to every archive, while the venue waits: the calls about access that it has answered since the
/// last seal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnsealedCalls {
    pub tick: Tick,
    pub calls: Vec<CallRecord>,
}

impl CallRecord {
    /// Its action in words, with the player's id in place of their number.
    pub fn words(&self) -> String {
        let words = self.action.to_string();
        let player = match self.action {
            Action::Find(Search::Player(player)) => Some(player),
            ref other => other.player(),
        };
        match player.zip(self.login.as_ref()) {
            Some((player, id)) => words.replacen(&player.0.to_string(), &id.to_string(), 1),
            None => words,
        }
    }
}

impl fmt::Display for CallRecord {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}{}", self.by, self.words(), if self.refused.is_some() { " [refused]" } else { "" })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CallError {
    #[error("that is neither this cluster's operator.token nor the token of one of its stewards")]
    UnknownCaller,
    #[error("only the operator may do that")]
    NotAllowed,
    #[error("a reason, a note or a name to look for is one line of at most {MAX_TEXT_BYTES} bytes")]
    BadText,
    #[error("a steward's name is 1 to {MAX_NAME_BYTES} letters, digits and -_.@, and is not `{OPERATOR}`")]
    BadName,
    #[error(
        "that venue is not sound, or has another size or terrain: only blocks and zones can change during a show"
    )]
    BadVenue,
    #[error("give 1 to {MAX_TICKET_KEYS} ticket keys")]
    BadKeys,
    #[error("that player has no body in the venue")]
    NotInside,
    #[error("there is no such zone, or nowhere to stand there")]
    NoGround,
    #[error("there is no steward of that name")]
    NoSuchSteward,
    #[error("another steward has that token")]
    TokenTaken,
    #[error("that list is full; take something off it first")]
    ListFull,
    #[error("that idempotency key has been used for another call")]
    IdTaken,
    #[error(transparent)]
    Cue(#[from] CueRefusal),
    #[error(transparent)]
    Set(#[from] BadSetList),
    #[error("the call came too late, or to another leader")]
    Expired,
    #[error(
        "this call was held up, and would now undo one that has been confirmed meanwhile; see `operate calls`"
    )]
    Overtaken,
    #[error("somebody else has changed the venue meanwhile; look at it again")]
    VenueChanged,
    #[error(
        "this call was held up for too long to tell what it would undo; see `operate calls`, and make it again"
    )]
    HeldUp,
    #[error("that change would pile up too many blocks or zones in one place")]
    Cluttered,
    #[error("that zone does not admit players of their role; see its `admits`")]
    NotAdmitted,
    #[error("that is only a part of a venue: it lacks its zones or its blocks")]
    PartOfAVenue,
    #[error(
        "the venue may have been changed since it opened, and this would undo that; make the change to what GET /venue \
         gives, and add `?version=` with its version"
    )]
    NoVersion,
    #[error("the show has no rules of its own to take that cue; load them first, with `operate rules load`")]
    NoRules,
    #[error("the show's rules are halted, and take no cue; load a module again, with `operate rules load`")]
    RulesHalted,
    #[error("the show's rules would trap on that cue, and so never act on it")]
    RulesWouldTrap,
    #[error(
        "too many cues wait for rules that can take them; load a module that does not trap on them, with \
         `operate rules load`"
    )]
    TooManyCuesHeld,
}

/// What gates must know of one action against a player. It ends the sessions whose bodies joined before its tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sanction {
    Removed(Tick),
    Banned(Tick),
    Unbanned,
}

/// A gate to every control replica, several times a second. Each replies with any [`Sanctions`] that the gate lacks, and then a [`LogPosition`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PullSanctions {
    pub heard: u64,
    /// By the gate's clock.
    pub asked: Time,
    /// Too few replicas have answered the gate itself, so each is to ask the others on its behalf.
    pub pass_on: bool,
}

/// A control replica to the others: tell me your [`LogPosition`], for a gate that may not reach you.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AskPosition {
    pub gate: GateId,
    pub asked: Time,
}

/// How far a replica's log had got when it read a gate's question.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogPosition {
    /// Whose log it is. Another replica may have passed this on.
    pub replica: ReplicaId,
    /// Who asked, and when.
    pub gate: GateId,
    pub asked: Time,
    /// The index of its last entry, committed or not.
    pub last: u64,
    /// The entries up to this one are committed, and hold no more than so many `sanctions`.
    pub applied: u64,
    pub sanctions: u64,
    /// The version of a cluster state that has all of those entries, and its ticket keys.
    pub version: u64,
    pub ticket_keys: Vec<TicketKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sanctions {
    /// These follow so many others. None for a gate that is too far behind: it is to forget all bans first.
    pub after: Option<u64>,
    pub sanctions: Vec<(PlayerId, Sanction)>,
    /// How many there have been, with these.
    pub count: u64,
}
