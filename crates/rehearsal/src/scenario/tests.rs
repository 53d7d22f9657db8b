use super::*;

const HEAD: &str = "duration_s = 60\n[[crowd]]\ncount = 5\nspawn = \"pit\"\n";

fn parse(text: &str) -> Result<Scenario> {
    Scenario::parse(Path::new("show.toml"), text)
}

#[test]
fn every_scenario_of_the_venue_loads() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let mut files: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    files.retain(|file| file.extension() != Some("wasm".as_ref()));
    assert!(files.len() >= 6);
    for file in files {
        assert!(Scenario::load(&file).unwrap_or_else(|error| panic!("{error}")).players() > 0);
    }
}

#[test]
fn a_mistake_is_named_by_file_line_and_key() {
    let cue = |cue: &str| format!("cues = [\n  {{ at_s = 1, do = \"idle\" }},\n  {{ at_s = 2, {cue} }},\n]");
    let fault = |rest: &str| format!("[[fault]]\nat_s = 1\ndo = \"kill\"\n{rest}");
    let cases = [
        ("colour = 3".to_owned(), "show.toml:5: `colour` is not a key here"),
        ("inputs_per_s = -1".to_owned(), "show.toml:5: `inputs_per_s` must be a number from 0 to 30, not -1"),
        ("inputs_per_s = nan".to_owned(), "show.toml:5: `inputs_per_s` must be a number"),
        ("join_s = [4, 2]".to_owned(), "show.toml:5: `join_s` must be in rising order"),
        ("link = { loss = 1.5 }".to_owned(), "show.toml:5: `loss` must be a number from 0 to 1"),
        (
            "link = { delay_ms = [15, 30], median_ms = 60 }".to_owned(),
            "show.toml:5: `median_ms` must be inside",
        ),
        ("count = 6".to_owned(), "show.toml:5: not valid TOML"),
        (cue("do = \"dance\""), "show.toml:7: `do` must be one of \"idle\""),
        (cue("do = \"press\""), "show.toml:7: `to` is missing"),
        (cue("do = \"jump\", bpm = 120, radius = 2"), "show.toml:7: `radius` is not a key here"),
        (cue("do = \"mosh\", area = \"attic\""), "show.toml:7: `area` must be a rectangle or one of"),
        (cue("do = \"walk\", to = [900, 1]"), "show.toml:7: `to` must be inside the venue"),
        (cue("do = \"abuse\", kind = \"rude\""), "show.toml:7: `kind` must be one of"),
        (fault(""), "show.toml:5: `target` is missing"),
        (fault("target = \"sim\"\nms = 4"), "show.toml:9: `ms` goes only with"),
        (fault("target = \"sim\"\none_way = true"), "show.toml:9: `one_way` goes only with"),
        (fault("target = \"sim\"\nshare = 0.4"), "show.toml:9: `share` goes only with"),
        (fault("target = \"sim\"").replace("kill", "stall"), "show.toml:5: `share` is missing"),
        (
            fault("share = 1").replace("kill", "stall"),
            "show.toml:8: `share` must be a number from 0.001 to 0.95",
        ),
        (fault("share = 0.4\nms = [0, 0]").replace("kill", "stall"), "show.toml:9: `ms` must be"),
        (
            fault("share = 0.4\nthread = \"x\"").replace("kill", "stall"),
            "show.toml:9: `thread` must be one of",
        ),
        (fault("target = \"sim\"\nweather = \"yes\""), "show.toml:9: `weather` must be"),
        (fault("target = \"sim\"\nevery_s = 0"), "show.toml:9: `every_s` must be a number"),
        ("[conditions]\nsync_ms = [30, 5]".to_owned(), "show.toml:6: `sync_ms` must be in rising order"),
        ("[conditions]\nbetween_machines_ms = -2".to_owned(), "show.toml:6: `between_machines_ms` must be"),
        ("[conditions]\nloss = 0.1".to_owned(), "show.toml:6: `loss` is not a key here"),
        ("[venue]\nsize = [200, 160]\nroof = true".to_owned(), "show.toml:7: `venue.roof`"),
    ];
    for (tail, complaint) in cases {
        let error = parse(&format!("{HEAD}{tail}")).unwrap_err().to_string();
        assert!(error.starts_with(complaint), "{error}");
    }
}

#[test]
fn a_fault_repeats_until_its_last_time_or_the_end() {
    let times = |keys: &str| {
        let fault = format!("[[fault]]\nat_s = 10\ndo = \"skew\"\nms = -0.5\ntarget = \"all\"\n{keys}");
        let scenario = parse(&format!("{HEAD}{fault}")).unwrap();
        assert_eq!(scenario.faults[0].harm, Harm::Skew { micros: -500 });
        scenario.faults[0].times(scenario.duration).map(|time| time.as_secs()).collect::<Vec<_>>()
    };
    assert_eq!(times(""), [10]);
    assert_eq!(times("every_s = 8\nuntil_s = 26"), [10, 18, 26]);
    assert_eq!(times("every_s = 25"), [10, 35]);
}

#[test]
fn every_variant_of_the_peak_has_the_whole_of_its_script() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let script = |name: &str| {
        let text = std::fs::read_to_string(folder.join(format!("{name}.toml"))).unwrap();
        text.split_once(&format!("name = \"{name}\"\n")).unwrap().1.to_owned()
    };
    for name in ["peak-losses", "peak-zone", "peak-poses", "peak-power-cut"] {
        assert!(script(name).starts_with(&script("peak")), "{name}");
    }
}
