//! One player, for programs that would rather not know about gates and transports.

mod backlog;
mod dialler;
mod driver;
mod hosts;
mod mailbox;
mod names;
mod renewal;
#[cfg(test)]
mod tests;
mod viewer;
mod waiting;

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use quayside_transport::{Hub, Route, Transport, Trust, Waker};
use quayside_wire::{
    Answer, BadId, Board, CannotStream, Cell, Cue, CueDraft, CueNumber, CueRefusal, Finding, GridShape,
    Person, PlayerId, Reason, Sample, SessionId, Size, Tier, Turnaway, View, Watch,
};
use quayside_world::{BodyId, Intent, Place, Tick, Venue};
use tokio::sync::{oneshot, watch};

pub use self::backlog::Backlog;
use self::dialler::Dialler;
use self::driver::{Driver, Login, Renew, Shared, lock};
use self::hosts::{Hosts, is_pattern};
use self::mailbox::Mailbox;
use self::names::Names;
pub use self::renewal::Admission;
use self::renewal::Renewal;
pub use self::waiting::Waiting;
use crate::{CannotAct, Cloakroom, CrowdWish, DrawnBody, Figure, Floors, Moment, Session};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Update {
    /// The body is always the same. A player who was away for too long to keep it gets [`Error::Ended`].
    Connected {
        body: BodyId,
        transport: Transport,
    },
    /// Inputs can still be made. Each gets its answer once another gate has been reached.
    Reconnecting,
    Venue(Venue),
    /// Scenes may come out of order.
    Scene {
        tick: Tick,
        tier: Tier,
        views: Vec<View>,
        /// One for each view. Only those of provisional scenes mean anything.
        sizes: Vec<Size>,
    },
    /// A run of the cells of the coarse grid of the whole crowd.
    Grid {
        shape: GridShape,
        first: u16,
        cells: Vec<Cell>,
    },
    /// Each comes once. [`Client::start_of`] says when its tick starts.
    Cue(Cue),
    /// The world has been restored or upgraded, and the cue of this number has a later tick than it had.
    CueMoved(Cue),
    /// The caller has left thousands of cues unread, and so many of the oldest that are over have been dropped.
    CuesMissed(u64),
    /// Of a performer's stream. Any may be missing. Each is of a later tick than that body's last, unless that came a second ago or more.
    Sample(Sample),
    /// Each friend with their body, if they are in the venue.
    Following(Vec<(PlayerId, Option<BodyId>)>),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("no gate could be reached ({0}); check their addresses, and that the venue is running")]
    Unreachable(String),
    #[error("{}; try again in {} s", describe(*reason), retry_after.as_secs())]
    TurnedAway { reason: Turnaway, retry_after: Duration },
    #[error("{why}")]
    Ended { reason: Reason, why: String },
    #[error(transparent)]
    CannotAct(#[from] CannotAct),
    #[error(transparent)]
    CueRefused(#[from] CueRefusal),
    #[error(transparent)]
    BadId(#[from] BadId),
    #[error("a player can follow eight friends, and have 256 questions open about who is who")]
    TooMany,
    #[error("no gate has said whose that body is: it has never joined, or the line is bad; ask again")]
    Unanswered,
    #[error("the player has left")]
    Gone,
    #[error("the client's network thread met a bug of its own; the same ticket finds the body again")]
    Panicked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a budget is from 100 to 300 kbit a second, or 0, and cannot be {0}")]
pub struct BadBudget(pub u16);

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        Error::Unreachable(error.to_string())
    }
}

fn describe(reason: Turnaway) -> &'static str {
    match reason {
        Turnaway::Full => "the venue is full",
        Turnaway::Overloaded => "the venue is too busy to let anyone in",
        Turnaway::QueueFull => "the queue for the venue is as long as it may be",
        Turnaway::Closed => "the doors are closed",
        Turnaway::TooOften => "the player has left and come back too often",
        Turnaway::NoSuchArea => "the ticket's area is not in this venue, or is closed to its role and passes",
    }
}

/// A player in the venue. It runs on a thread of its own, so its futures work with any executor.
///
/// Dropping it closes the connection. The body stays for a while, and the same ticket finds it again.
pub struct Client {
    shared: Arc<Mutex<Shared>>,
    waker: Waker,
    updates: Arc<Mailbox>,
}

impl Client {
    /// Joins through any of `gates`, each `host:port`, and returns once the player can act. With
    /// [`Trust::Authorities`] the ticket is shown to no other host, but an entry `*.domain` allows all under that domain.
    pub async fn join(gates: &[impl AsRef<str>], trust: &Trust, ticket: &str) -> Result<Client, Error> {
        Client::start(gates, trust, ticket, false, None).await?.enter().await
    }

    /// As [`Client::join`], but where there is no room the player waits their turn.
    pub async fn queue(gates: &[impl AsRef<str>], trust: &Trust, ticket: &str) -> Result<Waiting, Error> {
        Client::start(gates, trust, ticket, true, None).await
    }

    /// As [`Client::join`], with [`Client::renew_with`] from the start. So the first ticket too may have expired.
    pub async fn join_renewing(
        Admission { gates, trust, ticket }: &Admission,
        renew: impl FnMut() -> Option<Admission> + Send + 'static,
    ) -> Result<Client, Error> {
        Client::start(gates, trust, ticket, false, Some(Box::new(renew))).await?.enter().await
    }

    /// The same for [`Client::queue`].
    pub async fn queue_renewing(
        Admission { gates, trust, ticket }: &Admission,
        renew: impl FnMut() -> Option<Admission> + Send + 'static,
    ) -> Result<Waiting, Error> {
        Client::start(gates, trust, ticket, true, Some(Box::new(renew))).await
    }

    /// Any of the above, for the C library, whose caller may leave at any moment.
    #[doc(hidden)]
    pub async fn start(
        gates: &[impl AsRef<str>],
        trust: &Trust,
        ticket: &str,
        waits: bool,
        renew: Option<Renew>,
    ) -> Result<Waiting, Error> {
        // A name server may take seconds, and the caller's executor has other work.
        let (names, (found, routes)) =
            (Vec::from_iter(gates.iter().map(|gate| gate.as_ref().to_owned())), oneshot::channel());
        thread::Builder::new().name("quayside-names".into()).spawn(move || found.send(resolve(&names)))?;
        let routes = routes.await.unwrap_or_default();
        if routes.is_empty() {
            return Err(Error::Unreachable("none is a known host:port".into()));
        }
        let hub = Hub::dialling(trust)?;
        let waker = hub.waker()?;
        let mut session = Session::new(ticket, SessionId(RandomState::new().hash_one(())));
        session.follow_venue();
        session.share_cues_through(Cloakroom::of_the_program());
        if waits {
            session.wait_in_queue();
        }
        session.set_budget(*Watch::BUDGETS_KBIT.end());
        let (answers, made_again, findings, verdicts, people) = Default::default();
        let shared = Arc::new(Mutex::new(Shared {
            origin: Instant::now(),
            session,
            answers,
            made_again,
            findings,
            verdicts,
            people,
            numbers: Vec::new(),
            is_leaving: false,
            is_renewing: false,
            ending: None,
            viewer: Default::default(),
            offered: None,
            login: renew.map(Login::start).transpose()?,
        }));

        let (updates, seed) = (Arc::<Mailbox>::default(), RandomState::new().hash_one(()));
        let (entered, has_entered) = oneshot::channel();
        let (mut dialler, renewal) = (
            Dialler::new(
                hub,
                routes,
                Hosts::new(gates, trust),
                Names::new(Route::resolve_all),
                seed as usize,
            ),
            Renewal::new(seed),
        );
        dialler.look_out_for(gates);
        let (tell_place, places) = watch::channel(None);
        let driver = Driver {
            dialler,
            renewal,
            refusal: None,
            asks_for_body_until: None,
            updates: updates.clone(),
            entered: Some(entered),
            places: Some(tell_place),
        };
        let client = Client { shared: shared.clone(), waker, updates };
        thread::Builder::new().name("quayside-client".into()).spawn(move || driver.run(shared))?;
        Ok(Waiting { client, places, has_entered })
    }

    /// The cluster's name. Keep it with any body id that is to outlast this client: a world that has been restored has
    /// another name, and may give that id to another player.
    pub fn cluster(&self) -> u64 {
        lock(&self.shared).session.cluster().expect("the player has joined")
    }

    /// Sends an input at once. Await the result only if you want its answer. If the latest input is refused, or
    /// lapses while the line is down, the client makes it again without its jump, shove or emote.
    pub fn act(&self, intent: Intent) -> impl Future<Output = Result<Answer, Error>> + use<> {
        self.ask(|shared, asker| {
            let acted = shared.session.act(shared.origin.elapsed(), intent)?;
            shared.answers.insert(acted.input.number, asker);
            Ok(())
        })
        .wait()
    }

    /// Says a word from 1 to 65,535 to the show's own rules, such as a vote. They hear it once if it is accepted, and
    /// otherwise never. The intent that held before is made again.
    pub fn say(&self, word: u16) -> impl Future<Output = Result<Answer, Error>> + use<> {
        self.ask(|shared, asker| {
            let (said, resumed) = shared.session.say(shared.origin.elapsed(), word)?;
            shared.answers.insert(said.input.number, asker);
            shared
                .answers
                .extend(resumed.map(|it| (it.input.number, driver::await_in(&mut shared.made_again))));
            Ok(())
        })
        .wait()
    }

    /// The latest public board, if the show has rules of its own. It changes five times a second.
    pub fn board(&self) -> Option<Board> {
        let shared = lock(&self.shared);
        shared.session.board(shared.origin.elapsed()).cloned()
    }

    /// The answers to the inputs that the client has made again since this was last called, or to the latest 1,024. With
    /// those of [`Client::act`], they account for all that the venue has logged for this player.
    pub fn take_made_again(&self) -> Vec<impl Future<Output = Result<Answer, Error>> + use<>> {
        let wait = |reply| Reply { asked: Ok(()), reply, shared: self.shared.clone() }.wait();
        lock(&self.shared).made_again.drain(..).map(wait).collect()
    }

    /// Asks for any body's exact state in a final tick.
    pub fn exact(&self, tick: Tick, body: BodyId) -> impl Future<Output = Result<Finding, Error>> + use<> {
        self.ask(|shared, asker| {
            match shared.session.ask_exact(tick, body) {
                true => shared.findings.push(((tick, body), asker)),
                false => drop(asker.send(Finding::TryAgain)),
            }
            Ok(())
        })
        .wait()
    }

    /// Gives a cue, as a performer. Once it has its number it is in the log, and every player will get it.
    pub fn cue(&self, draft: CueDraft) -> impl Future<Output = Result<CueNumber, Error>> + use<> {
        let reply = self.ask(|shared, asker| {
            shared.verdicts.insert(shared.session.give_cue(draft)?, asker);
            Ok(())
        });
        async { Ok(reply.wait().await??) }
    }

    /// Sends everyone else 1 to 256 bytes, as a performer: a pose, say. They come as [`Update::Sample`], unless they are lost
    /// or late. One goes in each tick at most, and a newer takes the place of one that has yet to.
    pub fn stream(&self, bytes: &[u8]) -> Result<(), CannotStream> {
        self.change(|shared| match shared.ending {
            None => shared.session.stream(shared.origin.elapsed(), bytes),
            Some(_) => Err(CannotStream::NotAllowed),
        })
    }

    /// Whose a body is: their number, role, name and look. That never changes, so keep the answer.
    pub fn who(&self, body: BodyId) -> impl Future<Output = Result<Option<Person>, Error>> + use<> {
        let reply = self.ask(|shared, asker| {
            shared.session.ask_who(body).then(|| shared.people.push((body, asker))).ok_or(Error::TooMany)
        });
        async { reply.wait().await? }
    }

    /// The number of the player with this id, for [`Client::follow`], whether or not they have ever come. It is
    /// [`PlayerId::WITHHELD`] unless the ticket's `may_find` allows that id. Any other answer never changes, so keep it. Five
    /// are answered in a second.
    pub fn number_of(&self, id: &str) -> impl Future<Output = Result<PlayerId, Error>> + use<> {
        self.ask(|shared, asker| {
            let id = id.parse()?;
            shared.session.ask_number(&id).then(|| shared.numbers.push((id, asker))).ok_or(Error::TooMany)
        })
        .wait()
    }

    /// Has up to eight friends shown ten times a second wherever they are, in place of any before.
    pub fn follow(&self, friends: &[PlayerId]) -> Result<(), Error> {
        self.change(|shared| shared.session.follow(friends)).then_some(()).ok_or(Error::TooMany)
    }

    /// Asks to be sent at most this much in any second, from 100 to 300 kbit. A line that carries less gets less by itself.
    /// While nothing is drawn, ask for 0: scenes then hold only the player's own body.
    pub fn set_budget(&self, kbit: u16) -> Result<(), BadBudget> {
        let is_sound = Watch::BUDGETS_KBIT.contains(&kbit) || kbit == Watch::HIDDEN;
        is_sound.then(|| self.change(|shared| shared.session.set_budget(kbit))).ok_or(BadBudget(kbit))
    }

    /// Asks for every body in the venue, for [`Client::crowd`], or no longer does. It takes all of the budget that is left.
    pub fn watch_crowd(&self, is_wanted: bool) {
        self.change(|shared| {
            shared.session.watch_crowd(if is_wanted { CrowdWish::Decode } else { CrowdWish::None })
        });
    }

    /// Around where the whole crowd is to be finest, if not around the player's body. A spectator is shown who is near it.
    pub fn set_camera(&self, camera: Option<Place>) {
        self.change(|shared| shared.session.set_camera(camera));
    }

    /// Fills `figures` with everyone as they are to be drawn now, and returns which tick that is: one of 1.6 to 2.5 s ago.
    pub fn crowd(&self, figures: &mut Vec<Figure>) -> Option<f64> {
        let shared = lock(&self.shared);
        figures.clear();
        let tick = shared.session.crowd_tick(shared.origin.elapsed())?;
        let crowd = shared.session.crowd().filter(|_| shared.ending.is_none())?;
        match shared.viewer.started() {
            Some(view) => figures.extend(view.far().figures(tick)),
            None => figures.extend(crowd.at(tick)),
        }
        Some(tick)
    }

    /// Fills `bodies` with all that there is to draw at a moment, which is now or the time of the next frame: the player's own
    /// body first, predicted, and then everyone else. Returns that moment's tick. Call it once for each frame. A client keeps
    /// no view until the first call, so bodies appear in the frames after that. It has none once it has ended.
    pub fn view<Body: From<DrawnBody>>(&self, at: Instant, bodies: &mut Vec<Body>) -> Option<f64> {
        let Shared { origin, session, viewer, ending, .. } = &mut *lock(&self.shared);
        bodies.clear();
        let view = viewer.view(session, origin.elapsed());
        if ending.is_some() {
            view.forget();
        }
        let tick = session.fractional_tick(at.saturating_duration_since(*origin))?;
        bodies.extend(view.draw(Moment::of_a_player(tick, session.round_trip())).iter().map(|&it| it.into()));
        Some(tick)
    }

    /// The venue's floors and zones, once they have come. Ask again after an [`Update::Venue`]. It starts the view.
    pub fn floors(&self) -> Option<Arc<Floors>> {
        let Shared { origin, session, viewer, .. } = &mut *lock(&self.shared);
        viewer.view(session, origin.elapsed()).floors().cloned()
    }

    /// The next thing that the player sees, or why there will be no more. A caller who falls behind misses old
    /// scenes and grids: see [`Backlog`].
    pub async fn next(&mut self) -> Result<Update, Error> {
        self.updates.take().await.ok_or_else(|| ending(&self.shared))
    }

    /// When a tick starts on this computer's clock: what music and animation keep time by.
    pub fn start_of(&self, tick: Tick) -> Option<Instant> {
        let shared = lock(&self.shared);
        let (origin, starts) =
            (shared.session.venue_time(Duration::ZERO)?, shared.session.schedule()?.start_of(tick));
        shared.origin.checked_add(starts.since(origin))?.checked_sub(origin.since(starts))
    }

    /// A ticket is shown at every new gate, so one that expires during the show has to be renewed. `renew` asks the
    /// login service, on a thread of its own, where it may block. It is called before the ticket expires, when a
    /// gate refuses it, and while gates cannot be reached. If it gives nothing, it is called again later.
    /// A refused ticket that is not replaced in five minutes ends the session, or in 10 s if the player is leaving.
    pub fn renew_with(&self, renew: impl FnMut() -> Option<Admission> + Send + 'static) -> io::Result<()> {
        let login = Login::start(Box::new(renew))?;
        lock(&self.shared).login = Some(login);
        Ok(())
    }

    /// Has the client go on with this admission, whether or not it has asked for one.
    pub fn renew(&self, admission: Admission) -> io::Result<()> {
        let shared = self.shared.clone();
        let offer = move || {
            let routes = resolve(&admission.gates);
            lock(&shared).offered = Some((routes, admission));
        };
        thread::Builder::new().name("quayside-names".into()).spawn(offer).map(drop)
    }

    /// Whether the body is a performer's, and the present ticket too.
    pub fn is_performer(&self) -> bool {
        lock(&self.shared).session.is_performer()
    }

    /// Takes the body out of the venue, once every input has its answer. Fails as [`Error::Unreachable`] after 90 s with no reply.
    pub async fn leave(mut self) -> Result<(), Error> {
        self.change(|shared| shared.is_leaving = true);
        loop {
            match self.next().await {
                Ok(_) => {}
                Err(Error::Gone) => return Ok(()),
                Err(other) => return Err(other),
            }
        }
    }

    fn ask<T, Ask>(&self, ask: Ask) -> Reply<T>
    where
        Ask: FnOnce(&mut Shared, oneshot::Sender<T>) -> Result<(), Error>,
    {
        let (asker, reply) = oneshot::channel();
        let asked =
            self.change(|shared| match shared.ending.clone().map_or_else(|| ask(shared, asker), Err) {
                Err(Error::CannotAct(CannotAct::Outside)) if shared.is_renewing && !shared.is_leaving => {
                    Err(CannotAct::Renewing.into())
                }
                asked => asked,
            });
        Reply { asked, reply, shared: self.shared.clone() }
    }

    fn change<T>(&self, change: impl FnOnce(&mut Shared) -> T) -> T {
        let outcome = change(&mut lock(&self.shared));
        // If this fails, the thread still wakes by itself within milliseconds.
        let _ = self.waker.wake();
        outcome
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.change(|shared| shared.ending = shared.ending.take().or(Some(Error::Gone)));
    }
}

struct Reply<T> {
    asked: Result<(), Error>,
    reply: oneshot::Receiver<T>,
    shared: Arc<Mutex<Shared>>,
}

impl<T> Reply<T> {
    async fn wait(self) -> Result<T, Error> {
        self.asked?;
        self.reply.await.map_err(|_| ending(&self.shared))
    }
}

fn ending(shared: &Mutex<Shared>) -> Error {
    lock(shared).ending.clone().unwrap_or(Error::Gone)
}

/// The addresses of each gate that has any.
fn resolve(gates: &[impl AsRef<str>]) -> Vec<Vec<Route>> {
    gates
        .iter()
        .map(AsRef::as_ref)
        .filter(|gate| !is_pattern(gate))
        .filter_map(|gate| Route::resolve_all(gate).ok())
        .collect()
}
