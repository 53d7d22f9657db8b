use std::collections::BTreeMap;

use serde::Deserialize;

use super::*;
use crate::changes::{Change, drop_field, rename};
use crate::pin::{Catalogue, Tracer, records, samples};

mod before {
    use super::*;

    #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    pub struct Id(pub u64);

    #[derive(Serialize, Deserialize)]
    pub enum Why {
        Late,
        Other(String),
    }

    #[derive(Serialize, Deserialize)]
    pub enum Deed {
        Wait,
        Ban { who: Id, why: Option<Why> },
    }

    #[derive(Serialize, Deserialize)]
    pub struct Page {
        pub count: u8,
        pub deeds: BTreeMap<Id, Deed>,
        pub spare: [i16; 3],
    }
}

/// Ids have become text, and a number wider. Fields and variants have been added, moved, renamed and removed.
mod after {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub enum Why {
        Other(String),
        Rude,
        Late,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub enum Deed {
        Ban { why: Option<Why>, who: String },
        Pause,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Page {
        #[serde(default)]
        pub zone: Option<u8>,
        pub deeds: BTreeMap<String, Deed>,
        pub count: u64,
    }
}

const fn change(of: &'static str, forward: fn(&mut Value), back: Option<fn(&mut Value)>) -> Change {
    Change { of, formats: Format::Second..=Format::Fifth, forward, back }
}

static IDS: Change = change(
    "Id",
    |id| *id = id.deserialized::<u64>().unwrap().to_string().into(),
    Some(|id| *id = id.as_text().unwrap().parse::<u64>().unwrap().into()),
);
static PAUSE: Change =
    change("Deed", |it| rename(it, "Wait", "Pause"), Some(|it| rename(it, "Pause", "Wait")));
static SPARE: Change = change("Page", |page| _ = drop_field(page, "spare"), None);

fn frozen<T: DeserializeOwned>(changes: &[&'static Change]) -> Frozen {
    let mut tracer = Tracer::default();
    tracer.trace::<T>("record");
    Frozen { shapes: Shapes::parse(&tracer.shapes.to_string()), changes: changes.into() }
}

fn flaw<T: Serialize + DeserializeOwned>(frozen: Frozen, written_back: &[&str]) -> String {
    Catalogue::default()
        .add(Record::<T>::named("record"))
        .reads(&frozen, written_back)
        .err()
        .unwrap_or_default()
}

#[test]
fn an_old_record_is_read_into_types_that_have_changed_in_every_way() {
    use before::{Deed, Id, Page, Why};
    let deeds = [(Id(1), Deed::Wait), (Id(2), Deed::Ban { who: Id(7), why: Some(Why::Late) })].into();
    let bytes = postcard::to_stdvec(&Page { count: 200, deeds, spare: [-1, 2, 3] }).unwrap();
    let frozen = frozen::<Page>(&[&IDS, &PAUSE, &SPARE]);
    let page: after::Page = frozen.decode("record", &mut &bytes[..]).unwrap().deserialized().unwrap();

    let ban = after::Deed::Ban { why: Some(after::Why::Late), who: "7".into() };
    let deeds = [("1".into(), after::Deed::Pause), ("2".into(), ban)].into();
    assert_eq!(page, after::Page { zone: None, deeds, count: 200 });
    assert!((0..bytes.len()).all(|length| frozen.decode("record", &mut &bytes[..length]).is_err()));
}

#[test]
fn each_change_that_is_not_accounted_for_is_named() {
    let flaw = |changes| flaw::<after::Page>(frozen::<before::Page>(changes), &[]);
    let (all, spare, pause, ids) = ([&IDS, &PAUSE, &SPARE], [&IDS, &PAUSE], [&IDS, &SPARE], [&PAUSE, &SPARE]);
    assert_eq!(flaw(&all[..]), "");
    assert_eq!(flaw(&spare), "record.spare is lost");
    assert!(flaw(&pause).contains("unknown variant `Wait`"));
    assert!(flaw(&ids).contains("invalid type: integer"));
}

#[test]
fn a_record_is_written_back_as_it_was_unless_something_has_been_dropped() {
    assert_eq!(flaw::<after::Deed>(frozen::<before::Deed>(&[&IDS, &PAUSE]), &["record"]), "");
    assert_ne!(flaw::<after::Page>(frozen::<before::Page>(&[&IDS, &PAUSE, &SPARE]), &["record"]), "");
}

#[test]
fn a_variant_within_a_variant_is_sampled_too() {
    #[derive(Serialize, Deserialize)]
    enum Why {
        Late,
    }
    #[derive(Serialize, Deserialize)]
    enum Deed {
        Wait,
        Ban { who: u64, why: Option<Why> },
    }
    assert!(flaw::<Deed>(frozen::<before::Deed>(&[]), &[]).contains("unknown variant `Other`"));
}

#[test]
fn a_generic_type_may_be_stored_with_several_arguments() {
    type Both = (Result<u8, before::Why>, Result<String, before::Id>);
    assert_eq!(flaw::<Both>(frozen::<Both>(&[]), &["record"]), "");
}

#[test]
fn a_record_of_another_format_or_with_more_in_it_is_refused() {
    let record = Record::<(u64, Vec<u64>)>::named("log_files");
    assert_eq!(record.write(&(1, vec![2])), [8, 1, 1, 2]);
    assert_eq!(record.read_as(Format::Sixth, &[6, 1, 1, 2]).unwrap(), (1, vec![2]));
    assert_eq!(record.read_as(Format::Fifth, &[1, 1, 2]).unwrap(), (1, vec![2]));
    assert!(matches!(record.read(&[9, 1, 1, 2]), Err(Error::OtherFormat(9, Format::Eighth))));
    assert!(matches!(record.read(&[8, 1, 1, 2, 0]), Err(Error::TooLong)));
}

#[test]
fn the_bytes_of_a_released_format_never_change() {
    let sums = [Format::Second, Format::Fifth, Format::Sixth, Format::Seventh].map(|format| {
        let shapes = &format.frozen().shapes;
        let bytes = Vec::from_iter(records(shapes).flat_map(|record| samples(shapes, record)).flatten());
        crc32fast::hash(&[format.shapes_text().as_bytes(), &bytes].concat())
    });
    assert_eq!(
        sums,
        [3613483279, 536208109, 4177653146, 4215725924],
        "a released format's shapes describe data that exists; put them back"
    );
}
