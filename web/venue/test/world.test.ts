import { expect, test } from "vitest";
import type { News } from "../src/net/link.js";
import { Directory } from "../src/play/directory.js";
import { Sighting } from "../src/play/people.js";
import { World } from "../src/play/world.js";

test.each<News>([{ kind: "left" }, { kind: "ended", reason: "Replaced", why: "" }])(
  "a fan who is out ($kind) is shown no song, notice, crowd or figure of their own",
  (news) => {
    const world = new World(new Directory({ who() {}, follow() {} }));
    ["song", "operator.notice"].forEach((topic, number) => {
      const cue = {
        number,
        by: 0,
        tick: 0,
        lasts: 900,
        elapsed: 0,
        topic,
        data: '{"title":"Old","text":"Go"}',
      };
      world.hear({ kind: "cue", cue }, 0);
    });
    world.me = new Sighting();
    const { farCrowd } = world;
    const shown = () => [
      world.show.song(9)?.title,
      world.show.notice(9),
      !!world.me,
      world.farCrowd === farCrowd,
    ];
    world.hear({ kind: "reconnecting" }, 1);
    expect(shown()).toEqual(["Old", "Go", true, true]);
    world.hear(news, 2);
    expect(shown()).toEqual([undefined, "", false, false]);
  },
);
