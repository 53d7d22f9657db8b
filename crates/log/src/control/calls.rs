//! What operators' and stewards' calls do to the control group's state, and how they are answered.

use icu_normalizer::DecomposingNormalizerBorrowed;
use quayside_cluster::protocol::calls::{
    Action, CALLS_REMEMBERED, Call, CallError, CallRecord, Caller, Found, MOST_FOUND, MOST_LISTED, Query,
    Reply, Request, Sanction, Search,
};
use quayside_cluster::protocol::ids::Epoch;
use quayside_cluster::protocol::message::SessionEnd;
use quayside_cluster::protocol::set_list::SetCommand;
use quayside_wire::{Area, NO_BODY, PlayerId};
use quayside_world::{BodyId, Ground, Lattice, Plot, Rules, Zone};

use super::areas::bounds;
use super::rules_cues::Giver;
use super::state::{ControlEntry, ControlState, Departure, Member};

/// In one answer.
const MOST_CALLS: usize = 1000;
/// For a move, on the thread that seals. An entry full of moves to where nobody can stand must not make a tick late.
const MOST_PLACES_TRIED: u32 = 1024;

/// How many of the latest calls are searched for a name. A seal waits for that search.
const NAMES_RECALLED: usize = 256;
/// Unicode's combining diacritical marks.
const ACCENTS: std::ops::RangeInclusive<char> = '\u{300}'..='\u{36f}';

impl ControlState {
    /// None for a call that has yet to be logged.
    pub fn reply_to(&self, call: &Call) -> Option<Result<Reply, CallError>> {
        self.reply_with(call, |query, by| self.look_up(query, by))
    }

    /// Whether [`ControlState::reply_to`] would give one. It looks nothing up.
    pub fn has_reply_to(&self, call: &Call) -> bool {
        self.reply_with(call, |_, _| Reply::Players(Vec::new())).is_some()
    }

    fn reply_with(
        &self,
        call: &Call,
        look_up: impl Fn(&Query, &str) -> Reply,
    ) -> Option<Result<Reply, CallError>> {
        let reply = || {
            let by = self.name_for(call)?;
            let answer = |record: Option<&CallRecord>| match &call.request {
                Request::Ask(query) => Some(look_up(query, by)),
                Request::Act(_) => record.cloned().map(Reply::Done),
            };
            let Some(action) = call.request.to_log() else { return Ok(answer(None)) };
            action.validate()?;
            match self.staff.record_of(call.id) {
                Some(first) if first.by != by || !self.repeats(&action, first) => Err(CallError::IdTaken),
                Some(first) => first.refused.map_or_else(|| Ok(answer(Some(first))), Err),
                None => Ok(None),
            }
        };
        reply().transpose()
    }

    /// Build e83258b recorded only a few words of a venue or a set list. So one is confirmed by those only if it is in force.
    fn repeats(&self, action: &Action, first: &CallRecord) -> bool {
        action.is_recorded_as(&first.action)
            && match (action, &first.action, first.refused) {
                (Action::Venue(venue), Action::Note(_), None) => {
                    *venue == self.open_cluster_state().venue.without_terrain()
                }
                (Action::Set(SetCommand::Run(list)), Action::Note(_), None) => self.cues.runs(list),
                _ => true,
            }
    }

    /// An action keeps its answer though its steward has been dismissed since. A director gives its id to nobody else.
    pub fn name_for(&self, call: &Call) -> Result<&str, CallError> {
        let first = || self.staff.record_of(call.id).filter(|_| matches!(call.request, Request::Act(_)));
        self.staff.name_of(call.caller).or_else(|unknown| first().map(|it| it.by.as_str()).ok_or(unknown))
    }

    /// An earlier call of the same entry may have been this one, or have dismissed its caller.
    pub(super) fn apply_call(&mut self, call: &Call, entry: &ControlEntry) {
        let (false, Some(action)) = (self.has_reply_to(call), call.request.to_log()) else { return };
        let mut record = CallRecord {
            id: call.id,
            tick: self.sealed.next(),
            by: self.staff.name_of(call.caller).expect("strangers have had their reply").into(),
            action: action.abridged(),
            body: action.player().and_then(|player| self.staying_body_of(player)),
            name: entry.names.get(&call.id).cloned().unwrap_or_default(),
            cue: None,
            login: call.login.clone(),
            refused: None,
        };
        record.refused = match call.caller == Caller::Operator || action.is_open_to_stewards() {
            true => call.refused.or_else(|| self.act(&action, &mut record, entry).err()),
            false => Some(CallError::NotAllowed),
        };
        self.pending.calls.push(record.clone());
        self.staff.record(record);
        call.made.inspect(|&made| self.staff.note_made(call.id, made));
    }

    /// Of a player who is being put out. One who has no body goes by the name under which they were last put out.
    /// The leader logs it, since an older format's entries must give the very records that their history has.
    pub(super) fn name_to_record(&self, call: &Call) -> Option<String> {
        let Request::Act(Action::Remove { player, .. } | Action::Ban { player, .. }) = call.request else {
            return None;
        };
        if let Some(body) = self.bodies.get(&player) {
            return self.profiles.get(body).map(|profile| profile.name.to_string());
        }
        let mut earlier =
            self.bans.banned.get(&player).into_iter().chain(self.staff.latest().take(NAMES_RECALLED));
        earlier.find(|it| !it.name.is_empty() && it.action.player() == Some(player)).map(|it| it.name.clone())
    }

    fn act(
        &mut self,
        action: &Action,
        record: &mut CallRecord,
        entry: &ControlEntry,
    ) -> Result<(), CallError> {
        match *action {
            Action::Remove { player, .. } => {
                let end = SessionEnd::Removed(NO_BODY, Epoch(0));
                self.put_out(player, (Departure::Removed, end), record, entry);
                self.sanction(player, Sanction::Removed(record.tick), record);
            }
            Action::Ban { player, .. } if !self.bans.has_room_for(player) => return Err(CallError::ListFull),
            Action::Ban { player, .. } => {
                self.put_out(player, (Departure::Banned, SessionEnd::Banned(None)), record, entry);
                self.sanction(player, Sanction::Banned(record.tick), record);
            }
            Action::Unban { player } => self.sanction(player, Sanction::Unbanned, record),
            Action::Move { ref to, .. } => {
                let (body, venue) =
                    (record.body.ok_or(CallError::NotInside)?, self.open_cluster_state().venue.clone());
                let access = self.access_of(body);
                let bars = |zone: &Zone| !entry.precedes_format_6 && !zone.access().meets(access);
                if matches!(to, Area::Zone(name) if venue.zones.get(name).is_some_and(bars)) {
                    return Err(CallError::NotAdmitted);
                }
                let is_within = |zone: &Zone| {
                    bounds(to, &venue).is_some_and(|it| {
                        zone.rect.contains(it.rect.min)
                            && zone.rect.contains(it.rect.max)
                            && match *to {
                                Area::Floor(_, z) => zone.heights.hold(z),
                                _ => {
                                    zone.heights.bottom < it.heights.top
                                        && it.heights.bottom < zone.heights.top
                                }
                            }
                    })
                };
                let otherwise = || match venue.zones.values().any(|zone| bars(zone) && is_within(zone)) {
                    true => CallError::NotAdmitted,
                    false => CallError::NoGround,
                };
                // An earlier version's entry must give the place that it gave.
                let has_outline = self.open_cluster_state().rules >= Rules::Eighth as u32;
                let area = bounds(to, &venue)
                    .map(|it| if has_outline { it } else { Plot { outline: Default::default(), ..it } });
                let ground = self.ground.get_or_insert_with(|| Ground::new(&venue).into()).clone();
                // Each starts somewhere else in the lattice, so that those who are sent to one zone do not pile up.
                let lattice = area.map(|area| Lattice::on(ground, area, access));
                let place = lattice.and_then(|lattice| {
                    let place = lattice.deal_within(MOST_PLACES_TRIED, &mut body.0.into())?;
                    Some((place, lattice.elevation(place)?))
                });
                self.pending.relocations.insert(body, place.ok_or_else(otherwise)?);
            }
            Action::TicketKeys(ref keys) => {
                self.revise(|cluster_state| cluster_state.admission.ticket_keys.clone_from(keys))
            }
            Action::Appoint { ref name, token } => self.staff.appoint(name, token)?,
            Action::Dismiss { ref name } => {
                self.staff.stewards.remove(name).ok_or(CallError::NoSuchSteward)?;
            }
            Action::Doors { closed } => self.revise(|cluster_state| cluster_state.closed = closed),
            Action::QueueRate(rate) => self.waitlist.rate = rate,
            Action::Venue(ref venue) => {
                let old = self.open_cluster_state().venue.without_terrain();
                if (venue.size, &venue.terrain) != (old.size, &old.terrain) || !venue.is_valid() {
                    return Err(CallError::BadVenue);
                } else if *venue != old {
                    (self.pending.rebuilt, self.ground) = (true, None);
                    self.revise(|cluster_state| {
                        cluster_state.venue = venue.on(&cluster_state.venue.terrain).into()
                    });
                }
            }
            Action::Cue(ref draft) => {
                self.check_reaches_rules(draft, Giver::Operator)?;
                let number = self.cues.give(self.sealed, None, draft)?;
                record.cue = self.cues.sheet().posted().last().map(|posted| (number, posted.cue.says.tick));
            }
            Action::Rules(ref module) => {
                // An unload forgets the memos, so no load takes its place.
                self.pending.modules.retain(|earlier| earlier.is_none() && !module.is_none());
                self.pending.modules.push(module.clone());
            }
            Action::Set(ref command) => {
                command.list().map_or(Ok(()), |list| self.check_rules_can_hold(list))?;
                self.cues.command(self.sealed, command)?
            }
            Action::KeyInFile(_) | Action::Abridged { .. } => return Err(CallError::NotAllowed),
            Action::Find(_) | Action::Note(_) => {}
        }
        Ok(())
    }

    /// `end` is that of a session which waits for its new body.
    fn put_out(
        &mut self,
        player: PlayerId,
        (departure, end): (Departure, SessionEnd),
        record: &mut CallRecord,
        entry: &ControlEntry,
    ) {
        record.body.into_iter().for_each(|body| self.begin_leaving(body, departure));
        self.stop_watching(player, departure);
        if self.places_held.contains_key(&player) && !entry.precedes_format_6 {
            record.body = self.bodies.get(&player).copied();
            self.give_up_place(player, end);
        }
    }

    fn sanction(&mut self, player: PlayerId, sanction: Sanction, record: &CallRecord) {
        self.bans.impose(player, sanction, record);
        let count = self.bans.count();
        self.revise(|cluster_state| cluster_state.admission.sanctions = count);
    }

    pub(super) fn staying_body_of(&self, player: PlayerId) -> Option<BodyId> {
        self.bodies.get(&player).copied().filter(|body| !self.leaving.contains(body))
    }

    fn look_up(&self, query: &Query, caller: &str) -> Reply {
        match query {
            Query::MakerOf(id) if self.staff.record_of(*id).is_some_and(|it| it.by == caller) => {
                Reply::Maker(caller.into())
            }
            Query::Me | Query::MakerOf(_) => Reply::Me(caller.into()),
            Query::Find(search) => Reply::Players(self.find(search)),
            Query::Bans { from } => Reply::Calls(self.bans_from(*from)),
            Query::Calls => Reply::Calls(self.staff.latest().take(MOST_CALLS).cloned().collect()),
            Query::AllCalls => Reply::Calls(self.staff.latest().take(CALLS_REMEMBERED).cloned().collect()),
            Query::TicketKeys => Reply::TicketKeys(self.open_cluster_state().admission.ticket_keys.clone()),
            Query::Cues => {
                Reply::Cues(self.sealed, self.cues.sheet().clone(), self.cues.list_version(self.sealed))
            }
            Query::Rules => Reply::Rules(
                self.settled_show(),
                self.sealed,
                self.cues.sheet().clone(),
                self.members.len() as u32,
            ),
            Query::Venue => Reply::Venue(self.open_cluster_state().venue.without_terrain()),
            Query::Doors => Reply::Doors(self.obstacles()),
            // Only the leader knows them.
            Query::Queue => Reply::Queue(Default::default()),
            Query::Stewards => Reply::Stewards(self.staff.stewards.keys().cloned().collect()),
        }
    }

    /// A page of the bans, in the order of their players' public numbers.
    fn bans_from(&self, first: PlayerId) -> Vec<CallRecord> {
        let numbered = self.bans.banned.iter().map(|(&player, call)| (self.public_number(player), call));
        let mut later = Vec::from_iter(numbered.filter(|&(number, _)| number >= first));
        later.sort_unstable_by_key(|&(number, _)| number);
        later.into_iter().take(MOST_CALLS).map(|(_, call)| call.clone()).collect()
    }

    fn find(&self, search: &Search) -> Vec<Found> {
        let found = |body| {
            let is_inside = |it: &&Member| {
                !self.leaving.contains(&body) || self.successors.contains_key(&it.session.player)
            };
            let member = self.members.get(&body).filter(is_inside)?;
            let name = self.profiles.get(&body).map(|it| it.name.to_string()).unwrap_or_default();
            let login = self.profiles.get(&body).and_then(|it| it.login.clone());
            Some(Found { player: member.session.player, login, body, name, since: member.since })
        };
        let bodies = match search {
            Search::Body(body) => vec![*body],
            // A steward may know them by their public number, or by their id.
            Search::Player(player) => {
                Vec::from_iter(self.bodies.get(self.by_public_number.get(player).unwrap_or(player)).copied())
            }
            Search::Name(name) => self.named_like(name),
            Search::From(from) => {
                return self
                    .by_public_number
                    .range(from..)
                    .map(|(_, player)| self.bodies[player])
                    .filter_map(found)
                    .take(MOST_LISTED)
                    .collect();
            }
        };
        bodies.into_iter().filter_map(found).take(MOST_FOUND).collect()
    }

    /// The shortest names first, so that nobody can hide behind many who have longer ones.
    fn named_like(&self, part: &str) -> Vec<BodyId> {
        let (mut wanted, mut name, mut matches) = (String::new(), String::new(), Vec::new());
        fold_case(part, &mut wanted);
        for (&body, profile) in &self.profiles {
            fold_case(&profile.name, &mut name);
            matches.extend(name.contains(&wanted).then_some((name.len(), body)));
        }
        matches.sort_unstable();
        matches.into_iter().map(|(_, body)| body).collect()
    }
}

/// Some letters have two small forms, as sigma does, or two capitals, as sharp s does, so it takes both steps. Accents are
/// left out, and with them the dot that Turkish has on a capital I, so that all four of its forms are one.
fn fold_case(name: &str, folded: &mut String) {
    folded.clear();
    if name.is_ascii() {
        folded.push_str(name);
        return folded.make_ascii_uppercase();
    }
    let letters = DecomposingNormalizerBorrowed::new_nfd().normalize_iter(name.chars());
    let small = letters.filter(|it| !ACCENTS.contains(it)).flat_map(char::to_lowercase);
    folded.extend(small.flat_map(char::to_uppercase));
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_name_is_the_same_in_either_case_in_any_script() {
        let pairs = [
            ["Νίκος", "ΝΊΚΟΣ"],
            ["Strauß", "STRAUSS"],
            ["ẞ", "ß"],
            ["İpek Işık", "ipek IŞIK"],
            ["Ada", "aDA"],
            ["Ève", "eve"],
            ["Jose\u{301}", "JOSÉ"],
            ["Νίκος", "ΝΙΚΟΣ"],
        ];
        for pair in pairs {
            let [mut one, mut other] = [String::new(), String::new()];
            super::fold_case(pair[0], &mut one);
            super::fold_case(pair[1], &mut other);
            assert_eq!(one, other);
        }
    }
}
