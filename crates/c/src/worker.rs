//! The thread that owns the [`Client`] and draws its pictures, so that a game's own thread waits for nothing.

use std::mem::discriminant;
use std::sync::atomic::{AtomicBool, AtomicIsize, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quayside_client::{Admission, Backlog, Client, Error, Floors, Update, Waiting};
use quayside_wire::{Answer, Cue, CueDraft, LoginId, Person, PlayerId, Refusal};
use quayside_world::{BodyId, Intent, Place, TICKS_PER_SECOND, Tick};
use tokio::sync::Notify;
use tokio::sync::mpsc::{Receiver, UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant as TimerInstant, sleep_until};

use crate::samples::Samples;
use crate::types::{Block, Body, Event, EventKind, Viewing};

/// A picture is drawn as soon as the last is taken, and also after this long, so that a slow game gets no old one.
const REDRAW_AFTER: Duration = Duration::from_millis(100);
/// A picture is drawn for when the next is expected to be taken, but no further ahead than this.
const LONGEST_FRAME: Duration = Duration::from_millis(50);
/// For the game to answer [`EventKind::Renew`], before it is asked again. After that it has twice as long.
const RENEWAL_PATIENCE: Duration = Duration::from_secs(10);

/// While the game has so many events to take, further news waits in a [`Backlog`], which has a bound.
const MOST_UNREAD: isize = 1_024;

/// The first number of a request is the caller's name for it.
pub enum Command {
    Act(u64, Intent),
    Say(u64, u16),
    Cue(u64, CueDraft),
    Who(u64, BodyId),
    NumberOf(u64, LoginId),
    Follow(Vec<PlayerId>),
    Stream(Vec<u8>),
    View(Viewing),
    /// One that was not asked for.
    Renew(Admission),
    Leave,
    Panic,
}

impl Command {
    pub fn request(&self) -> Option<u64> {
        match *self {
            Command::Act(request, _)
            | Command::Say(request, _)
            | Command::Cue(request, _)
            | Command::Who(request, _)
            | Command::NumberOf(request, _) => Some(request),
            Command::Follow(_)
            | Command::Stream(_)
            | Command::View(_)
            | Command::Renew(_)
            | Command::Leave
            | Command::Panic => None,
        }
    }
}

/// When one tick starts, and so when all do.
#[derive(Clone, Copy)]
pub struct Clock(Tick, Instant);

impl Clock {
    pub fn now(self) -> f64 {
        let now = Instant::now();
        let seconds = now.duration_since(self.1).as_secs_f64() - self.1.duration_since(now).as_secs_f64();
        self.0.0 as f64 + seconds * TICKS_PER_SECOND as f64
    }
}

/// Three of these go round: the game reads one, the worker draws one, and one waits between them.
#[derive(Default)]
pub struct Buffer {
    pub bodies: Vec<Body>,
    pub blocks: Vec<Block>,
    pub floors: Option<Arc<Floors>>,
    pub clock: Option<Clock>,
    pub board: Option<quayside_wire::Board>,
    pub samples: Samples,
    pub is_new: bool,
}

#[derive(Default)]
pub struct Shared {
    pub has_joined: AtomicBool,
    /// By the first ticket, until the player is in.
    pub is_performer: AtomicBool,
    /// The game has been asked for an admission, and has yet to give one.
    pub awaits_renewal: AtomicBool,
    /// How many events the game has still to take, but for the last.
    pub unread: AtomicIsize,
    /// Held only to swap.
    pub waiting: Mutex<Buffer>,
    pub was_taken: Notify,
    /// Commands are not obeyed until the player is in.
    pub wants_to_leave: Notify,
}

impl Shared {
    fn has_room(&self) -> bool {
        self.unread.load(Ordering::Relaxed) < MOST_UNREAD
    }

    /// The game may have freed its client.
    fn tell(&self, events: &mpsc::Sender<Event>, event: Event) {
        self.unread.fetch_add(1, Ordering::Relaxed);
        let _ = events.send(event);
    }
}

pub struct Worker {
    /// The thread that asks for renewals holds it weakly, and so stops with the worker.
    events: Arc<mpsc::Sender<Event>>,
    news: Backlog,
    samples: Samples,
    shared: Arc<Shared>,
    /// When a picture was last taken, and how long the game's frames have lately been.
    taken: Option<Instant>,
    frame: Duration,
    drawn: Buffer,
    clock: Option<Clock>,
    /// The budget, and whether the whole crowd is wanted.
    wish: Option<(u16, bool)>,
    cluster: u64,
    replies: FuturesUnordered<LocalBoxFuture<'static, Event>>,
}

impl Worker {
    pub fn new(events: mpsc::Sender<Event>, shared: Arc<Shared>) -> Worker {
        let (news, samples, taken, frame, drawn, clock, wish, cluster, replies) = Default::default();
        Worker {
            events: events.into(),
            news,
            samples,
            shared,
            taken,
            frame,
            drawn,
            clock,
            wish,
            cluster,
            replies,
        }
    }

    /// Returns the last event.
    pub fn run(
        mut self,
        admission: Admission,
        queues: bool,
        renewals: Option<mpsc::Receiver<Admission>>,
        commands: &mut Receiver<Command>,
        freed: &Notify,
    ) -> Event {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
        let outcome = runtime.map_err(Error::from).and_then(|runtime| {
            runtime.block_on(async {
                tokio::select! {
                    outcome = self.play(admission, queues, renewals, commands) => outcome,
                    () = freed.notified() => Ok(()),
                }
            })
        });
        while let Some(update) = self.news.pop() {
            self.tell_news(update);
        }
        while let Some(Some(reply)) = self.replies.next().now_or_never() {
            self.tell(reply);
        }
        match outcome {
            Ok(()) => Event::new(EventKind::Left),
            Err(error @ Error::Panicked) => Event::new(EventKind::Panicked).saying(error),
            Err(error @ Error::TurnedAway { retry_after, .. }) => {
                let number = retry_after.as_secs_f64().ceil() as u64;
                Event { number, ..Event::new(EventKind::TurnedAway) }.saying(error)
            }
            Err(error) => Event::new(EventKind::Ended).saying(error),
        }
    }

    async fn play(
        &mut self,
        admission: Admission,
        queues: bool,
        renewals: Option<mpsc::Receiver<Admission>>,
        commands: &mut Receiver<Command>,
    ) -> Result<(), Error> {
        let (mut early, (offer, mut offers)) = (Vec::new(), unbounded_channel());
        let client = tokio::select! {
            biased;
            client = self.enter(admission, queues, renewals, &mut offers) => client?,
            () = keep_latest(commands, &mut early, &offer) => None,
        };
        let Some(mut client) = client else { return Ok(()) };
        while let Ok(admission) = offers.try_recv() {
            self.obey(&client, Command::Renew(admission));
        }
        self.shared.is_performer.store(client.is_performer(), Ordering::Relaxed);
        self.shared.has_joined.store(true, Ordering::Release);
        for command in early {
            match command {
                Command::Leave => return client.leave().await,
                command => self.obey(&client, command),
            }
        }
        let mut redraw = TimerInstant::now();
        loop {
            tokio::select! {
                biased;
                command = commands.recv() => match command {
                    Some(Command::Leave) => return client.leave().await,
                    // The picture that waits was drawn without it.
                    Some(command @ Command::Act(..)) => {
                        self.obey(&client, command);
                        redraw = TimerInstant::now();
                    }
                    Some(command) => self.obey(&client, command),
                    None => return Ok(()),
                },
                Some(reply) = self.replies.next() => self.tell(reply),
                update = client.next() => self.hear(&client, update?),
                () = self.shared.was_taken.notified() => {
                    self.note_taken();
                    redraw = self.draw(&client);
                }
                () = sleep_until(redraw) => redraw = self.draw(&client),
            }
            self.pass_news_on();
        }
    }

    /// None if the player leaves first.
    async fn enter(
        &self,
        admission: Admission,
        queues: bool,
        renewals: Option<mpsc::Receiver<Admission>>,
        offers: &mut UnboundedReceiver<Admission>,
    ) -> Result<Option<Client>, Error> {
        let (events, shared) = (Arc::downgrade(&self.events), self.shared.clone());
        let renew = renewals.map(|answers| {
            let ask = move || {
                let events = events.upgrade()?;
                shared.awaits_renewal.store(true, Ordering::Relaxed);
                if shared.has_room() {
                    shared.tell(&events, Event::new(EventKind::Renew));
                }
                Some(())
            };
            Box::new(asking_the_game(ask, answers, RENEWAL_PATIENCE)) as Box<_>
        });
        let Admission { gates, trust, ticket } = &admission;
        self.wait(Client::start(gates, trust, ticket, queues, renew).await?, offers).await
    }

    async fn wait(
        &self,
        mut waiting: Waiting,
        offers: &mut UnboundedReceiver<Admission>,
    ) -> Result<Option<Client>, Error> {
        loop {
            let next = tokio::select! {
                biased;
                () = self.shared.wants_to_leave.notified() => return waiting.leave().await.map(|()| None),
                Some(admission) = offers.recv() => {
                    waiting.renew(admission)?;
                    continue;
                }
                next = waiting.next() => next,
            };
            let Some(told) = next else { return waiting.enter().await.map(Some) };
            let lasts = told.wait.map_or(0, |wait| wait.as_secs() as u32);
            if self.shared.has_room() {
                self.tell(Event { number: told.place.into(), lasts, ..Event::new(EventKind::Queued) });
            }
        }
    }

    fn obey(&mut self, client: &Client, command: Command) {
        match command {
            Command::Act(request, intent) => self.reply(request, client.act(intent), answered),
            Command::Say(request, word) => self.reply(request, client.say(word), answered),
            Command::Cue(request, draft) => self.reply(request, client.cue(draft), |number| Event {
                number: number.0,
                ..Event::new(EventKind::Accepted)
            }),
            Command::Who(request, body) => self.reply(request, client.who(body), move |it| found(body, it)),
            Command::NumberOf(request, id) => self.reply(request, client.number_of(id.as_str()), |player| {
                Event { number: player.0, ..Event::new(EventKind::Accepted) }
            }),
            Command::Follow(friends) => client.follow(&friends).expect("the caller has counted them"),
            // Like any sample it may be lost: the player may be on their way out.
            Command::Stream(bytes) => _ = client.stream(&bytes),
            Command::View(viewing) => {
                let camera = Place::from_metres(viewing.camera_x.into(), viewing.camera_y.into());
                client.set_camera((viewing.has_camera != 0).then_some(camera));
                let wish = (viewing.budget(), viewing.whole_crowd != 0);
                // A camera moves in every frame, and rides with other packets. These two are sent at once.
                if self.wish.replace(wish) != Some(wish) {
                    client.set_budget(wish.0).expect("`quayside_view` has checked it");
                    client.watch_crowd(wish.1);
                }
            }
            Command::Renew(admission) => client.renew(admission).expect("a thread can be started"),
            Command::Panic => panic!("quayside_inject_panic was called"),
            Command::Leave => unreachable!("it takes the client"),
        }
    }

    fn reply<T>(
        &mut self,
        request: u64,
        outcome: impl Future<Output = Result<T, Error>> + 'static,
        describe: impl FnOnce(T) -> Event + 'static,
    ) {
        let event = outcome.map(move |outcome| match outcome {
            Ok(it) => describe(it),
            Err(error @ (Error::CannotAct(_) | Error::CueRefused(_) | Error::TooMany)) => {
                Event::new(EventKind::Refused).saying(error)
            }
            Err(error) => Event::new(EventKind::Unknown).saying(error),
        });
        self.replies.push(event.map(move |event| Event { request, ..event }).boxed_local());
    }

    fn hear(&mut self, client: &Client, update: Update) {
        match update {
            Update::Connected { .. } => {
                self.cluster = client.cluster();
                self.news.push(update);
            }
            Update::Scene { tick, .. } => {
                self.news.set_present(tick);
                self.clock = client.start_of(tick).map(|start| Clock(tick, start)).or(self.clock);
            }
            Update::Venue(_) | Update::Grid { .. } => {}
            Update::Sample(sample) => self.samples.hear(Instant::now(), sample),
            Update::Reconnecting
            | Update::Cue(_)
            | Update::CueMoved(_)
            | Update::CuesMissed(_)
            | Update::Following(_) => self.news.push(update),
        }
    }

    fn pass_news_on(&mut self) {
        while let Some(update) = self.shared.has_room().then(|| self.news.pop()).flatten() {
            self.tell_news(update);
        }
    }

    fn tell_news(&mut self, update: Update) {
        match update {
            Update::Venue(_) | Update::Sample(_) | Update::Scene { .. } | Update::Grid { .. } => {
                unreachable!("it is drawn, and not told")
            }
            Update::Connected { body, .. } => {
                self.tell(Event { body: body.0, number: self.cluster, ..Event::new(EventKind::Connected) })
            }
            Update::Reconnecting => self.tell(Event::new(EventKind::Reconnecting)),
            Update::Cue(cue) => self.tell_cue(EventKind::Cue, cue),
            Update::CueMoved(cue) => self.tell_cue(EventKind::CueMoved, cue),
            Update::CuesMissed(number) => self.tell(Event { number, ..Event::new(EventKind::CuesMissed) }),
            Update::Following(friends) => friends.into_iter().for_each(|(PlayerId(number), body)| {
                self.tell(Event { number, body: body.unwrap_or_default().0, ..Event::new(EventKind::Friend) })
            }),
        }
    }

    fn tell_cue(&mut self, kind: EventKind, cue: Cue) {
        let CueDraft { tick: Tick(tick), lasts, elapsed, topic, data } = cue.says;
        let (number, body) = (cue.number.0, cue.by.unwrap_or_default().0);
        self.tell(
            Event { number, body, tick, lasts, elapsed, ..Event::new(kind) }.named(&topic).saying(data),
        );
    }

    fn note_taken(&mut self) {
        let now = Instant::now();
        let last = self.taken.replace(now).map_or(Duration::ZERO, |before| now - before);
        self.frame = (self.frame * 7 + last.min(LONGEST_FRAME)) / 8;
    }

    /// Returns when to draw again unasked.
    fn draw(&mut self, client: &Client) -> TimerInstant {
        let now = Instant::now();
        client.view(self.taken.map_or(now, |taken| now.max(taken + self.frame)), &mut self.drawn.bodies);
        self.drawn.floors = client.floors();
        self.drawn.blocks.clear();
        self.drawn.blocks.extend(self.drawn.floors.iter().flat_map(|it| &it.venue().blocks).map(Block::from));
        self.samples.copy_into(now, &mut self.drawn.samples);
        self.drawn.board = client.board();
        self.shared.is_performer.store(client.is_performer(), Ordering::Relaxed);
        (self.drawn.clock, self.drawn.is_new) = (self.clock, true);
        std::mem::swap(&mut self.drawn, &mut self.shared.waiting.lock().expect("a swap cannot panic"));
        TimerInstant::now() + REDRAW_AFTER
    }

    fn tell(&self, event: Event) {
        self.shared.tell(&self.events, event);
    }
}

/// Listens until the game answers, however late, or `ask` says that the session is over. A slow game is asked again, and
/// may answer both. The spare answer would be out of date by the next renewal.
fn asking_the_game(
    mut ask: impl FnMut() -> Option<()>,
    answers: mpsc::Receiver<Admission>,
    patience: Duration,
) -> impl FnMut() -> Option<Admission> {
    move || {
        answers.try_iter().for_each(drop);
        let mut wait = patience;
        loop {
            ask()?;
            match answers.recv_timeout(wait) {
                Err(mpsc::RecvTimeoutError::Timeout) => wait = 2 * patience,
                first => return answers.try_iter().last().or(first.ok()),
            }
        }
    }
}

/// Keeps the queue empty for however long the player waits to get in. No request is taken until then. A renewal is passed
/// on at once, and any other command replaces the last of its kind. Returns only if the game has freed its client.
async fn keep_latest(
    commands: &mut Receiver<Command>,
    kept: &mut Vec<Command>,
    offer: &UnboundedSender<Admission>,
) {
    while let Some(command) = commands.recv().await {
        if let Command::Renew(admission) = command {
            let _ = offer.send(admission);
        } else {
            kept.retain(|it| discriminant(it) != discriminant(&command));
            kept.push(command);
        }
    }
}

fn answered(answer: Answer) -> Event {
    match answer {
        Answer::Accepted(Tick(tick)) => Event { tick, ..Event::new(EventKind::Accepted) },
        Answer::Refused(refusal) => Event::new(EventKind::Refused).saying(match refusal {
            Refusal::Late => "it came too late for its tick",
            Refusal::Early => "it was stamped too far ahead",
            Refusal::Absent => "the body was not in the venue",
        }),
        Answer::TooOldToTell => Event::new(EventKind::Unknown).saying("its answer has been forgotten"),
    }
}

fn found(body: BodyId, person: Option<Person>) -> Event {
    let Some(Person { player, profile }) = person else {
        return Event::new(EventKind::Refused).saying("there is no such body");
    };
    Event { body: body.0, number: player.0, ..Event::new(EventKind::Person) }
        .named(&profile.name)
        .saying(profile.look)
}

#[cfg(test)]
mod tests {
    use quayside_wire::CueNumber;

    use super::*;

    fn admission(gate: String, ticket: &str) -> Admission {
        Admission {
            gates: vec![gate],
            trust: quayside_client::transport::Trust::Pinned(Vec::new()),
            ticket: ticket.into(),
        }
    }

    #[test]
    fn a_game_that_once_answers_late_is_not_one_answer_behind_for_ever() {
        let (game, answers) = mpsc::channel();
        let mut replies = [&[][..], &["late"], &["new"], &[], &[], &["later"]].into_iter();
        let answer = |ticket: &str| game.send(admission(String::new(), ticket)).unwrap();
        let ask = || replies.next().map(|tickets| tickets.iter().copied().for_each(answer));
        let mut renew = asking_the_game(ask, answers, Duration::ZERO);
        let mut ticket = || renew().map_or(String::new(), |it| it.ticket);
        assert_eq!(ticket(), "late", "nobody listens between two calls");
        answer("spare");
        assert_eq!([ticket(), ticket(), ticket()], ["new", "later", ""]);
    }

    #[test]
    fn a_game_can_ask_for_nothing_but_its_own_body_and_one_that_names_no_budget_gets_all() {
        let budget = |budget_kbit| Viewing { budget_kbit, ..Viewing::default() }.budget();
        assert_eq!([crate::BUDGET_HIDDEN, 0, 150].map(budget), [0, 300, 150]);
    }

    #[test]
    fn a_leave_before_any_gate_is_reached_ends_the_join() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        for queues in [false, true] {
            let admission = admission(silent.local_addr().unwrap().to_string(), "ticket");
            let mut handle = crate::handle::Handle::connect(admission, false, queues);
            handle.command(Command::Leave);
            let event = loop {
                match handle.poll() {
                    Ok(event) => break event,
                    Err(_) => std::thread::sleep(Duration::from_millis(5)),
                }
            };
            assert!(matches!(event.kind, EventKind::Left));
        }
    }

    #[test]
    fn a_renewal_is_used_before_the_player_is_in() {
        let [first, second] = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let [first_admission, second_admission] =
            [&first, &second].map(|gate| admission(gate.local_addr().unwrap().to_string(), "ticket"));
        let mut handle = crate::handle::Handle::connect(first_admission, false, true);
        handle.renew(second_admission);
        second.set_nonblocking(true).unwrap();
        while second.accept().is_err() {
            assert!(handle.poll().is_err(), "the join ended, and the renewal's gate was never dialled");
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    #[test]
    fn a_game_that_takes_no_event_is_kept_only_so_many_and_then_gets_the_latest_in_order() {
        let ((teller, events), shared) = (mpsc::channel(), Arc::<Shared>::default());
        let mut worker = Worker::new(teller, shared.clone());
        for number in (1..=20_000).map(CueNumber) {
            worker.news.push(Update::Cue(Cue { number, by: None, says: CueDraft::default() }));
            worker.pass_news_on();
        }
        let (mut numbers, mut missed) = (Vec::new(), 0);
        while let Ok(event) = events.try_recv() {
            match event.kind {
                EventKind::CuesMissed => missed += event.number,
                _ => numbers.push(event.number),
            }
            shared.unread.fetch_sub(1, Ordering::Relaxed);
            worker.pass_news_on();
        }
        assert!(numbers.len() < 6_000 && numbers.is_sorted(), "{}", numbers.len());
        assert_eq!(numbers.last(), Some(&20_000));
        assert_eq!(numbers.len() as u64 + missed, 20_000);
    }
}
