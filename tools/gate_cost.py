#!/usr/bin/env python3
"""What gates cost with real state at the peak: a short rehearsal of peak.toml's crowd, scaled down.

  tools/gate_cost.py target/release/quayside --players 8000 --gates 8
  tools/gate_cost.py target/release/quayside --players 20000 --gates 6 --players-per-connection 200

A figure from a run that was overloaded is too good, as such a gate sends half of its frames.
"""

import argparse
import math

from rehearsal import Rehearsal

LINK = "{ delay_ms = [15, 300], median_ms = 60, jitter_ms = 15, loss = 0.005, duplicate = 0.001 }"


def scenario(players, seconds, rate):
    side = 60 * math.sqrt(players / 40_000)
    crowd = f"count = {players // 2}\njoin_s = [0, 7]\ninputs_per_s = 10\ninput_skew = 0.3\nlink = {LINK}"
    return f"""
name = "gate-cost"
seed = 16
duration_s = {11 + seconds}
warmup_s = 11

[[crowd]]
name = "pit"
spawn = [{100 - side / 2:.0f}, 10, {100 + side / 2:.0f}, {10 + side:.0f}]
{crowd}
cues = [
  {{ at_s = 8, do = "press", to = [100, 10] }},
  {{ at_s = 9, do = "jump", bpm = 128, share = 0.7 }},
  {{ at_s = 9, do = "shove", per_s = 0.5, share = 0.1 }},
  {{ at_s = 9, do = "rate", inputs_per_s = {rate} }},
]

[[crowd]]
name = "plaza"
spawn = "plaza"
{crowd}
cues = [
  {{ at_s = 7, do = "wander", area = "plaza" }},
  {{ at_s = 8, do = "huddle", size = 6, period_s = 12, share = 0.4 }},
  {{ at_s = 9, do = "jump", bpm = 128, share = 0.5 }},
  {{ at_s = 9, do = "rate", inputs_per_s = {rate} }},
]
"""


def describe(report, manifest):
    gates = [part for name, part in manifest["parts"].items() if name.startswith("gate")]
    cores, players = sum(gate["cores"] for gate in gates), report["players"]["joined"]
    kilobytes = sum(gate["peak_resident_bytes"] for gate in gates) / players / 1000
    overloaded = sum(end - start for start, end in report["overloaded_s"])
    p99 = " / ".join(f"{report[key]['p99']:.0f}" for key in ["ack_extra_ms", "provisional_age_ms", "final_age_ms"])
    stages = report["stages_ms"]
    return (
        f"{'; '.join([report['verdict'], *report['reasons'][:3]])}\noverloaded for {overloaded:.1f} s; "
        f"answer / provisional / final at p99 {p99} ms; "
        f"worst tick announced at {stages['announced']['max']:.0f} and heard at {stages['heard']['max']:.0f} ms; "
        f"bots {manifest['bot_cores']:.2f} cores\n"
        f"{players} players, gates {cores:.2f} cores, {kilobytes:.0f} KB a player, "
        f"{cores / players / 30 * 1e6:.2f} us a player-tick, {players / cores:.0f} players a gate core"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", help="a release build of quayside")
    parser.add_argument("--players", type=int, default=8000)
    parser.add_argument("--gates", default="8")
    parser.add_argument("--nodes", default="16")
    parser.add_argument("--players-per-connection", default="1")
    parser.add_argument("--seconds", type=int, default=10, help="that are measured")
    parser.add_argument("--inputs-per-s", type=int, default=30)
    options = parser.parse_args()
    script = scenario(options.players, options.seconds, options.inputs_per_s)
    words = ["--nodes", options.nodes, "--gates", options.gates]
    words += ["--players-per-connection", options.players_per_connection]
    with Rehearsal(options.program, script, words) as rehearsal:
        print(describe(*rehearsal.results()))


if __name__ == "__main__":
    main()
