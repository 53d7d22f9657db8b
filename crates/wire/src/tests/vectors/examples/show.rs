//! The messages about cues and who is who, and what each means.

use quayside_world::{BodyId, PlayerRole, Tick};
use serde_json::{Value, json};

use super::super::wide;
use super::{BODY, TICK};
use crate::{
    Cue, CueDown, CueDraft, CueNumber, CueRefusal, CueUp, Down, ListPlace, Person, PlayerId, Profile, Up,
    WhoDown, WhoUp,
};

const KEY: u64 = 1_800_000_300_000_000;
const FRIEND: PlayerId = PlayerId(1 << 60);

fn song() -> CueDraft {
    CueDraft { tick: TICK, lasts: 5400, elapsed: 30, topic: "song".into(), data: r#"{"bpm":128}"#.into() }
}

const SAMPLE: crate::Sample<&[u8]> = crate::Sample { body: BODY, tick: TICK, bytes: &[0, 127, 255] };

pub fn up() -> [(&'static str, Up<'static>); 6] {
    [
        ("a sample of one's own stream", Up::Sample(SAMPLE)),
        ("cues heard", Up::Cue(CueUp::Heard(CueNumber(12)))),
        (
            "a performer's cue",
            Up::Cue(CueUp::Give { body: BODY, key: KEY, draft: CueDraft { tick: Tick(0), ..song() } }),
        ),
        ("ask who bodies are", Up::Who(WhoUp::Ask(vec![BODY, BodyId(70_000)]))),
        ("follow friends", Up::Who(WhoUp::Follow(vec![FRIEND, PlayerId(0)]))),
        ("ask for an id's number", Up::Who(WhoUp::AskNumber("auth0|zoë".parse().unwrap()))),
    ]
}

pub fn down() -> [(&'static str, Down<'static>); 9] {
    let jump = CueDraft { tick: TICK + 60, topic: "jump".into(), ..CueDraft::default() };
    let cues = vec![
        Cue { number: CueNumber(10), by: None, says: song() },
        Cue { number: CueNumber(12), by: Some(BODY), says: jump },
    ];
    let page = |places| {
        Down::Cue(CueDown::Cues { after: CueNumber(9), through: CueNumber(12), cues: cues.clone(), places })
    };
    let profile = Profile::new(PlayerRole::Performer, "Zoë", "hat=3").unwrap();
    let people = vec![(BODY, Some(Person { player: FRIEND, profile })), (BodyId(70_000), None)];
    [
        ("cues", page(Vec::new())),
        ("cues with their places", page(vec![ListPlace(73_728_005), ListPlace::NONE])),
        ("a cue taken", Down::Cue(CueDown::Verdict { key: KEY, verdict: Ok(CueNumber(12)) })),
        ("a cue refused", Down::Cue(CueDown::Verdict { key: KEY, verdict: Err(CueRefusal::TooLate) })),
        ("a sample of a stream", Down::Sample(SAMPLE)),
        ("people", Down::Who(WhoDown::People(people))),
        ("following", Down::Who(WhoDown::Following(vec![(FRIEND, Some(BODY)), (PlayerId(0), None)]))),
        ("an id's number", Down::Who(WhoDown::Number("auth0|zoë".parse().unwrap(), FRIEND))),
        (
            "a board",
            Down::Board(crate::Board { tick: TICK, module: 0xc0ffee << 32, bytes: [2, 0, 0, 7].into() }),
        ),
    ]
}

pub fn cue_up(message: CueUp) -> Value {
    match message {
        CueUp::HeardAgain { heard, had } => {
            json!({ "kind": "CuesHeard", "through": wide(heard.0), "had": wide(had.0) })
        }
        CueUp::Heard(number) => json!({ "kind": "CuesHeard", "through": wide(number.0) }),
        CueUp::Give { body, key, draft } => {
            with_draft(json!({ "kind": "GiveCue", "body": body, "key": wide(key) }), &draft)
        }
    }
}

pub fn cue_down(message: CueDown) -> Value {
    match message {
        CueDown::Cues { after, through, cues, places } => {
            let cue = |cue: &Cue| {
                with_draft(
                    json!({ "number": wide(cue.number.0), "by": cue.by.unwrap_or_default() }),
                    &cue.says,
                )
            };
            let cues = Value::from_iter(cues.iter().map(cue));
            let mut page =
                json!({ "kind": "Cues", "after": wide(after.0), "through": wide(through.0), "cues": cues });
            if !places.is_empty() {
                page["places"] = places.iter().map(|place| wide(place.0)).collect();
            }
            page
        }
        CueDown::Verdict { key, verdict } => match verdict {
            Ok(number) => json!({ "kind": "CueVerdict", "key": wide(key), "number": wide(number.0) }),
            Err(refusal) => {
                json!({ "kind": "CueVerdict", "key": wide(key), "number": "0", "refusal": refusal })
            }
        },
    }
}

pub fn who_up(message: WhoUp) -> Value {
    match message {
        WhoUp::Ask(bodies) => json!({ "kind": "AskWho", "bodies": bodies }),
        WhoUp::AskNumber(id) => json!({ "kind": "AskNumber", "id": id }),
        WhoUp::Follow(players) => {
            json!({ "kind": "Follow", "players": Value::from_iter(players.iter().map(|it| wide(it.0))) })
        }
    }
}

pub fn who_down(message: WhoDown) -> Value {
    match message {
        WhoDown::People(people) => {
            let one = |(body, person)| match person {
                None => json!({ "body": body }),
                Some(Person { player, profile: Profile { role, name, look, .. } }) => json!({
                    "body": body, "person": { "role": role, "player": wide(player.0), "name": name, "look": look },
                }),
            };
            json!({ "kind": "People", "people": Value::from_iter(people.into_iter().map(one)) })
        }
        WhoDown::Number(id, player) => json!({ "kind": "Number", "player": wide(player.0), "id": id }),
        WhoDown::Following(friends) => {
            let one = |(player, body): (PlayerId, Option<BodyId>)| json!({ "player": wide(player.0), "body": body.unwrap_or_default() });
            json!({ "kind": "Following", "friends": Value::from_iter(friends.into_iter().map(one)) })
        }
    }
}

fn with_draft(mut value: Value, CueDraft { tick, lasts, elapsed, topic, data }: &CueDraft) -> Value {
    (value["tick"], value["lasts"], value["elapsed"]) = (wide(tick.0), json!(lasts), json!(elapsed));
    (value["topic"], value["data"]) = (json!(topic), json!(data));
    value
}
