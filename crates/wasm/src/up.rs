//! The bare messages of a player, as `Up` in `web/client/src/protocol.ts` describes them.

use quayside_wire::{
    CueUp, District, FrameReceipt, Holdings, Missed, PartnerState, Purpose, Receipt, Roles, Seat, Stub, Time,
    Up, Watch, WhoUp,
};

use crate::exports;
use crate::js::{FromJs, Js};

fn bigint(object: Js, key: &'static str) -> u64 {
    object.get::<Js>(key).to_bigint()
}

impl FromJs for Stub {
    fn from_js(it: Js) -> Stub {
        Stub { came: Time(bigint(it, "came")), mark: bigint(it, "mark") }
    }
}

impl FromJs for Watch {
    fn from_js(it: Js) -> Watch {
        let receipt = |it: Js| Receipt {
            serial: it.get("serial"),
            waited_ms: it.get("waitedMs"),
            came_ms: it.get("cameMs"),
            bunched_ms: it.get("bunchedMs"),
            heard: bigint(it, "heard"),
        };
        let holdings = |it: Js| Holdings {
            newest: it.get("newest"),
            ages: it.get("ages"),
            young: bigint(it, "young"),
            districts: it
                .get::<Option<[[u32; 2]; 2]>>("districts")
                .map(|both| both.map(|[district, slices]| (District(district), slices))),
        };
        Watch {
            attempt: it.get("attempt"),
            budget_kbit: it.get("budgetKbit"),
            wants_crowd: it.get("wantsCrowd"),
            camera: it.get("camera"),
            receipt: it.get::<Option<Js>>("receipt").map(receipt),
            holdings: it.get::<Option<Js>>("holdings").map(holdings),
        }
    }
}

fn purpose(hello: Js) -> Option<Purpose> {
    Some(match hello.get::<String>("purpose").as_str() {
        "Join" => Purpose::Join,
        "Queue" => Purpose::Queue,
        "QueueAgain" => Purpose::QueueAgain(Stub::from_js(hello)),
        "Resume" => Purpose::Resume { last_input: hello.get("lastInput") },
        "Promote" => Purpose::Promote { last_input: hello.get("lastInput") },
        "Partner" => Purpose::Partner { gate: hello.get("gate") },
        _ => return None,
    })
}

fn roles(it: Js) -> Option<Roles> {
    let partner = match it.get::<String>("partner").as_str() {
        "Dialling" => PartnerState::Dialling,
        "Ready" => PartnerState::Ready,
        "Unreachable" => PartnerState::Unreachable,
        _ => return None,
    };
    let (attempt, covers_for) = (it.get("attempt"), it.get("coversFor"));
    Some(Roles { attempt, covers_for, serial: it.get("serial"), partner, has_former: it.get("hasFormer") })
}

fn write(it: Js, out: &mut Vec<u8>) -> Option<()> {
    let ticket = &it.get::<Option<String>>("ticket").unwrap_or_default();
    let bytes;
    let message = match it.get::<String>("kind").as_str() {
        "Hello" => {
            let (version, attempt, session) = (it.get("version"), it.get("attempt"), it.get("session"));
            Up::Hello { version, attempt, session, purpose: purpose(it)?, ticket }
        }
        "Ping" => Up::Ping { echo: bigint(it, "echo") },
        "Inputs" => Up::Inputs { body: it.get("body"), inputs: it.get("inputs") },
        "Hedged" => Up::Hedged,
        "Leave" => Up::Leave { body: it.get("body") },
        "AskExact" => Up::AskExact { tick: it.get("tick"), body: it.get("body") },
        "AskVenue" => Up::AskVenue { name: it.get("part") },
        "Bye" => Up::Bye { attempt: it.get("attempt") },
        "StandBy" => Up::StandBy { ticket },
        "Roles" => Up::Roles(roles(it)?),
        "Missed" => {
            let lacks = it.get::<Js>("lacks");
            Up::Missed(Missed {
                newest: it.get("newest"),
                lacks: std::array::from_fn(|nth| lacks.word_of_bigint(nth)),
            })
        }
        "FramesHeard" => Up::FramesHeard(FrameReceipt {
            attempt: it.get("attempt"),
            newest: it.get("newest"),
            own: it.get("own"),
            farther: it.get("farther"),
        }),
        "Watch" => Up::Watch(Watch::from_js(it)),
        "CuesHeard" => Up::Cue(CueUp::Heard(it.get("through"))),
        "GiveCue" => {
            Up::Cue(CueUp::Give { body: it.get("body"), key: it.get("key"), draft: FromJs::from_js(it) })
        }
        "Sample" => {
            bytes = it.get::<Js>("bytes").to_bytes();
            quayside_wire::CannotStream::check_size(&bytes).ok()?;
            Up::Sample(quayside_wire::Sample { body: it.get("body"), tick: it.get("tick"), bytes: &bytes })
        }
        "AskWho" => Up::Who(WhoUp::Ask(it.get("bodies"))),
        "AskNumber" => Up::Who(WhoUp::AskNumber(it.get::<String>("id").parse().ok()?)),
        "Follow" => Up::Who(WhoUp::Follow(it.get("players"))),
        _ => return None,
    };
    message.encode(Seat(it.get::<Option<u16>>("seat").unwrap_or(0)), out);
    Some(())
}

exports! {
    fn encode(messages: Vec<Js>) {
        let mut packet = Vec::new();
        match messages.into_iter().try_for_each(|it| write(it, &mut packet)) {
            Some(()) => Js::array(&packet),
            None => Js::type_error("That is no message to a gate."),
        }
    }
}
