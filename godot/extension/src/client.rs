//! The node that a game talks to.

use godot::builtin::AnyDictionary;
use godot::classes::node::ProcessMode;
use godot::classes::notify::NodeNotification;
use godot::prelude::*;
use quayside_c::*;

use crate::arguments::{self, AdmissionTexts, Checked, number};
use crate::session::{self, Session, text};
use crate::space;

const BAD_CERTIFICATE: &str = "An admission needs a gate, and each certificate is a SHA-256 hash in hex.";

/// One player. In each frame, before other nodes, it emits what has happened and takes the bodies to draw.
///
/// A call that fails returns false or 0, and leaves the reason in `error`. A request returns its number, and one of
/// `accepted`, `refused`, `unknown` and `person` then answers it.
#[derive(GodotClass)]
#[class(init, base = Node)]
pub struct QuaysideClient {
    base: Base<Node>,
    /// Why the latest call failed, or empty.
    #[var(no_set)]
    error: GString,
    session: Option<Session>,
    last_request: i64,
    facing: f32,
}

#[godot_api]
impl INode for QuaysideClient {
    // Not `ready` and `process`, which a script on this node would replace with its own.
    fn on_notification(&mut self, what: NodeNotification) {
        match what {
            NodeNotification::READY => {
                let mut node = self.base_mut();
                node.set_process_internal(true);
                node.set_process_priority(i32::MIN);
                // The venue goes on while a game is paused.
                node.set_process_mode(ProcessMode::ALWAYS);
            }
            NodeNotification::INTERNAL_PROCESS => {
                self.session.iter_mut().for_each(Session::next_frame);
                // A handler may join again, which replaces the session.
                while let Some(event) = self.session.as_mut().and_then(Session::poll) {
                    self.emit(&event);
                }
            }
            _ => {}
        }
    }
}

#[godot_api]
impl QuaysideClient {
    #[constant]
    const WALK: i32 = 0;
    #[constant]
    const PRESS: i32 = 1;
    #[constant]
    const SURF: i32 = 2;

    /// The player is in, or back. A spectator's body is 0.
    #[signal]
    fn joined(body: i64);
    /// The wait is a guess, or 0 if there is none.
    #[signal]
    fn queued(place: i64, wait_seconds: i64);
    /// A gate has failed. Inputs can still be made.
    #[signal]
    fn reconnecting();
    /// Ask the login service again, and call `renew`. Connect to it before `join`, or it is never emitted.
    #[signal]
    fn renewal_needed();
    /// The value is the tick at which an input is applied, or the number that `number_of` asked for.
    #[signal]
    fn accepted(request: i64, value: i64);
    #[signal]
    fn refused(request: i64, why: GString);
    /// Whether the request had any effect can no longer be told.
    #[signal]
    fn unknown(request: i64, why: GString);
    /// Answers `who`, with `body`, `player`, `name` and `look`.
    #[signal]
    fn person(request: i64, person: VarDictionary);
    /// A followed player's body, or 0 if they are not in the venue.
    #[signal]
    fn friend(player: i64, body: i64);
    /// It has `number`, `topic`, `data`, `tick`, `elapsed`, `lasts` and `body`.
    #[signal]
    fn cue(cue: VarDictionary);
    /// The world was restored or upgraded, and this cue starts later than it did.
    #[signal]
    fn cue_moved(cue: VarDictionary);
    /// The game has left thousands of cues unread, and so many of the oldest that are over have been dropped.
    #[signal]
    fn cues_missed(count: i64);
    /// The session is over, after `leave`.
    #[signal]
    fn left();
    /// The session is over, as the venue is full or closed.
    #[signal]
    fn turned_away(why: GString, retry_seconds: i64);
    /// The session is over. Show the reason, and do not join again unasked.
    #[signal]
    fn ended(why: GString);

    /// Starts to join with what a login service gave: `gates`, `ticket` and any `certificates`. It hangs up on any
    /// session before. With `queues` the player waits their turn where there is no room.
    #[func]
    fn join(&mut self, admission: AnyDictionary, #[opt(default = false)] queues: bool) -> bool {
        let renews = self.base().has_connections("renewal_needed");
        let session = AdmissionTexts::read(&admission)
            .and_then(|it| Session::connect(&it, queues, renews).ok_or(BAD_CERTIFICATE.into()));
        let outcome = session.map(|it| self.session = Some(it));
        self.report(outcome.map(|()| Status::Ok))
    }

    /// Answers `renewal_needed`.
    #[func]
    fn renew(&mut self, admission: AnyDictionary) -> bool {
        self.call(BAD_CERTIFICATE, |it| match it.renews {
            true => Ok(it.renew(&AdmissionTexts::read(&admission)?)),
            false => Err("To renew, connect to `renewal_needed` before `join`.".into()),
        })
    }

    /// Takes the body out of the venue. If the node is only freed, the body stays for 90 s.
    #[func]
    fn leave(&mut self) -> bool {
        self.call("", |it| Ok(quayside_leave(it.handle())))
    }

    /// Asks for every body, or only the nearest. With a finite `camera` the crowd is finest there, and not around
    /// the player. It may be called in every frame. While nothing is drawn, ask for a budget of 0.
    #[func]
    fn watch(
        &mut self,
        whole_crowd: bool,
        #[opt(default = Vector3::INF)] camera: Vector3,
        #[opt(default = 300)] budget_kbit: i64,
    ) -> bool {
        self.call("`budget_kbit` is from 100 to 300, or 0.", |it| {
            let has_camera = camera.is_finite();
            let [camera_x, camera_y, _] = space::to_venue(if has_camera { camera } else { Vector3::ZERO });
            let budget_kbit =
                if budget_kbit == 0 { BUDGET_HIDDEN } else { number("budget_kbit", budget_kbit)? };
            let (whole_crowd, has_camera) = (whole_crowd.into(), has_camera.into());
            let viewing = Viewing { camera_x, camera_y, budget_kbit, whole_crowd, has_camera };
            Ok(quayside_view(it.handle(), Some(&viewing)))
        })
    }

    /// Sends an input, which holds until the next. Call it when the wish changes, and at most 30 times a second.
    /// Its keys, all optional, are `velocity` and `facing` (Vector3), `stance`, `jump`, `shove` and `emote`.
    #[func]
    fn act(&mut self, input: AnyDictionary) -> i64 {
        const RANGES: &str = "`velocity` is up to 4 m/s, or 1 in a press; `facing` is finite; \
            `stance` is WALK, PRESS or SURF; and `emote` is up to 15.";
        let intent = arguments::intent(&input, self.facing);
        let request = self
            .request(RANGES, |it, request| Ok(quayside_act(it.handle(), Some(&intent.clone()?), request)));
        if let (Ok(intent), 1..) = (intent, request) {
            self.facing = intent.facing;
        }
        request
    }

    /// Says a word to the show's own rules, such as a vote.
    #[func]
    fn say(&mut self, word: i64) -> i64 {
        self.request("`word` is from 1 to 65535.", |it, request| {
            Ok(quayside_say(it.handle(), number("word", word)?, request))
        })
    }

    /// Asks whose a body is.
    #[func]
    fn who(&mut self, body: i64) -> i64 {
        self.request("", |it, request| Ok(quayside_who(it.handle(), number("body", body)?, request)))
    }

    /// Asks for the number of the player whom the login service knows by this id.
    #[func]
    fn number_of(&mut self, id: GString) -> i64 {
        self.request("`id` is from 1 to 255 bytes.", |it, request| {
            Ok(it.number_of(&arguments::text("id", &id)?, request))
        })
    }

    /// Has these players shown wherever they are, in place of any before.
    #[func]
    fn follow(&mut self, players: PackedInt64Array) -> bool {
        let players = Vec::from_iter(players.as_slice().iter().map(|it| it.cast_unsigned()));
        self.call("At most 8 players can be followed.", |it| Ok(it.follow(&players)))
    }

    /// The clock that all players share: ticks, 30 to the second. It is 0 until it is known.
    #[func]
    fn get_tick(&self) -> f64 {
        self.frame().map_or(0.0, |it| it.tick)
    }

    /// The player's own body is the first, unless they are a spectator.
    #[func]
    fn get_body_count(&self) -> i64 {
        self.bodies().len() as i64
    }

    /// It has `id`, `transform`, `flags`, `emote` and `layer`, or nothing if there is no such body.
    #[func]
    fn get_body(&self, nth: i64) -> VarDictionary {
        let body = usize::try_from(nth).ok().and_then(|nth| self.bodies().get(nth));
        body.map_or_else(VarDictionary::new, |it| {
            vdict! {
                "id" => it.id, "transform" => space::transform(it),
                "flags" => it.flags, "emote" => it.emote, "layer" => it.layer as u8,
            }
        })
    }

    /// The buffer for a 3D `MultiMesh` of so many instances, with custom data and no colours.
    #[func]
    fn get_instances(&self, instance_count: u32) -> PackedFloat32Array {
        let mut buffer = PackedFloat32Array::new();
        buffer.resize(instance_count as usize * space::FLOATS_PER_INSTANCE);
        space::write_instances(self.bodies(), buffer.as_mut_slice());
        buffer
    }

    /// The ground. It has no size until the venue has come.
    #[func]
    fn get_ground(&self) -> Aabb {
        let (east, north) = self.frame().map_or((0.0, 0.0), |it| (it.size_x, it.size_y));
        space::bounds(&Block { west: 0.0, south: 0.0, east, north, height: 0.0, underside: 0.0 })
    }

    /// The stage, barriers and bridges. An operator may move them.
    #[func]
    fn get_blocks(&self) -> Array<Aabb> {
        self.session.iter().flat_map(Session::blocks).map(space::bounds).collect()
    }

    /// The height of the floor for feet at about this place. It is NAN in a wall, outside, or until the venue has come.
    #[func]
    fn floor_under(&mut self, place: Vector3) -> f32 {
        self.session.as_mut().and_then(|it| it.floor_under(space::to_venue(place))).unwrap_or(f32::NAN)
    }

    /// The names of the zones that hold feet at this place.
    #[func]
    fn zones_at(&mut self, place: Vector3) -> PackedStringArray {
        let zones = (0..).map_while(|nth| self.session.as_mut()?.zone_at(space::to_venue(place), nth));
        zones.map(|it| text(&it.name, it.name_length)).collect()
    }

    /// The public bytes of the board of the show's own rules, if it has any.
    #[func]
    fn get_board(&mut self) -> PackedByteArray {
        self.session.as_mut().and_then(Session::board).map(|it| it.bytes[..].into()).unwrap_or_default()
    }

    /// The newest sample of a performer's stream, if one has come in the last second.
    #[func]
    fn get_sample(&mut self, body: u32) -> PackedByteArray {
        let sample = self.session.as_mut().and_then(|it| it.sample(body));
        sample.map(|it| it.bytes[..it.length as usize].into()).unwrap_or_default()
    }

    /// The record of the cues that this game's players have had, for `recall_cues` in its next run.
    #[func]
    fn save_cues() -> PackedByteArray {
        session::save_cues()[..].into()
    }

    /// Call it before joining. If the world has been restored since, no player is told a moment twice. It returns false for
    /// bytes that `save_cues` did not give.
    #[func]
    fn recall_cues(saved: PackedByteArray) -> bool {
        session::recall_cues(saved.as_slice())
    }
}

impl QuaysideClient {
    fn frame(&self) -> Option<&Frame> {
        self.session.as_ref()?.frame()
    }

    fn bodies(&self) -> &[Body] {
        self.session.as_ref().map_or(&[], Session::bodies)
    }

    /// The library does not say which argument is bad, so `ranges` tells what a good one is.
    fn call(&mut self, ranges: &str, call: impl FnOnce(&mut Session) -> Checked<Status>) -> bool {
        let outcome = self.session.as_mut().map_or(Ok(Status::NotYet), call);
        self.report(if outcome == Ok(Status::BadArgument) { Err(ranges.into()) } else { outcome })
    }

    fn request(&mut self, ranges: &str, call: impl FnOnce(&mut Session, u64) -> Checked<Status>) -> i64 {
        self.last_request += 1;
        let request = self.last_request;
        if self.call(ranges, |it| call(it, request.cast_unsigned())) { request } else { 0 }
    }

    /// A script's mistake also goes to the debugger. What can happen to a correct script does not.
    fn report(&mut self, outcome: Checked<Status>) -> bool {
        self.error = GString::from(match &outcome {
            Ok(Status::Ok) => "",
            Ok(Status::NotYet) => "The player has not joined yet.",
            Ok(Status::Busy) => "Too much is waiting. Try again in a later frame.",
            Ok(Status::Ended) => "The session is over.",
            Ok(Status::Panicked | Status::BadArgument) => "The library met a bug of its own. Join again.",
            Err(mistake) => {
                godot_error!("QuaysideClient: {mistake}");
                mistake
            }
        });
        outcome == Ok(Status::Ok)
    }

    fn emit(&mut self, event: &Event) {
        let [body, lasts, elapsed] = [event.body, event.lasts, event.elapsed].map(i64::from);
        // Godot has no unsigned numbers. A player's keeps its bits, and `follow` turns it back.
        let [request, tick, number] = [event.request, event.tick, event.number].map(u64::cast_signed);
        let (name, text) = (text(&event.name, event.name_length), text(&event.text, event.text_length));
        let cue = || {
            vdict! {
                "number" => number, "topic" => &name, "data" => &text,
                "tick" => tick, "elapsed" => elapsed, "lasts" => lasts, "body" => body,
            }
        };
        let person = || vdict! { "body" => body, "player" => number, "name" => &name, "look" => &text };
        let signals = &mut self.signals();
        match event.kind {
            EventKind::Connected => signals.joined().emit(body),
            EventKind::Queued => signals.queued().emit(number, lasts),
            EventKind::Reconnecting => signals.reconnecting().emit(),
            EventKind::Renew => signals.renewal_needed().emit(),
            // It has one of the two, and the other is 0.
            EventKind::Accepted => signals.accepted().emit(request, tick | number),
            EventKind::Refused => signals.refused().emit(request, &text),
            EventKind::Unknown => signals.unknown().emit(request, &text),
            EventKind::Person => signals.person().emit(request, &person()),
            EventKind::Friend => signals.friend().emit(number, body),
            EventKind::Cue => signals.cue().emit(&cue()),
            EventKind::CueMoved => signals.cue_moved().emit(&cue()),
            EventKind::CuesMissed => signals.cues_missed().emit(number),
            EventKind::Left => signals.left().emit(),
            EventKind::TurnedAway => signals.turned_away().emit(&text, number),
            EventKind::Ended | EventKind::Panicked => signals.ended().emit(&text),
        }
    }
}
