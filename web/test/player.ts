import type { Browser, Page } from "playwright-core";
import type { Admission, Answer, Intent, Section, Transport, UpdateOf } from "quayside-client";
import type { Quayside } from "../venue/src/main.js";
import { launchChromium } from "./chromium.js";
import { type Demo, PATIENCE_MS } from "./demo.js";
import { noticesOf } from "./firefox.js";

type Final = Extract<Section, { section: "Final" }>;

/** All that a page has been told. */
interface Heard {
  connections: UpdateOf<"connected">[];
  finals: Final[];
  inputs: { number: number; intent: Intent }[];
  answers: Answer[];
}

declare const quayside: Quayside;
declare const heard: Heard;

/**
 * Nothing tells the page which transport to use. Each of these only breaks the other one: a wrong hash
 * fails WebTransport's handshake, and no browser opens `wss://` to a self-signed certificate.
 */
export const LEAVING_ONLY: Record<Transport, Partial<Admission>> = {
  WebTransport: { plainWebSocket: false },
  WebSocket: { certificates: ["00".repeat(32)] },
};

/** The venue's page, in a browser of its own. */
export class Player {
  /** Errors on the page, and requests to any host but its own and the gates. */
  readonly complaints: string[] = [];

  private constructor(
    readonly browser: Browser,
    readonly page: Page,
  ) {}

  static async launch(hasTouch: boolean, launchBrowser = launchChromium): Promise<Player> {
    const browser = await launchBrowser();
    const page = await browser.newPage({ viewport: { width: 480, height: 320 }, hasTouch });
    page.setDefaultTimeout(PATIENCE_MS / 2);
    return new Player(browser, page);
  }

  async join(demo: Demo, transport: Transport, [x, y]: [number, number]): Promise<void> {
    const { page, complaints } = this;
    page.on("console", (it) => it.text().includes("THREE.") && complaints.push(it.text()));
    const { gates } = await demo.admit(0);
    const notices = gates.flatMap((gate) => [`ws://${gate}/play`, `wss://${gate}/play`]).flatMap(noticesOf);
    const isNotice = (error: Error) => error.name === "" && notices.includes(error.message);
    page.on("pageerror", (error) => isNotice(error) || complaints.push(String(error)));
    // Firefox counts the opening of a WebSocket as a request.
    const knocks = gates.flatMap((gate) => [`://${gate}/certificate`, `://${gate}/play`]);
    const isOurs = (url: string) => url.startsWith(demo.url) || knocks.some((it) => url.endsWith(it));
    page.on("request", (it) => isOurs(it.url()) || complaints.push(`fetched ${it.url()}`));
    await page.route("**/api/admission", async (route) => {
      await page.waitForFunction(() => "quayside" in window, undefined, { polling: 50 });
      await page.evaluate(listen);
      await route.continue();
    });
    await page.addInitScript(changeAdmissions, LEAVING_ONLY[transport]);
    await page.goto(`${demo.url}/venue/?quality=0&area=${[x - 0.01, y - 0.01, x + 0.01, y + 0.01]}`);
    await page.waitForFunction(() => quayside.world.me, undefined, { polling: 100 });
  }

  heard(): Promise<Heard> {
    return this.page.evaluate(() => heard);
  }

  /** Repeats a deed until the venue accepts an input that shows it. Gives that input's tick. */
  async perform(deed: () => Promise<void>, shows: (intent: Intent) => boolean): Promise<number> {
    for (;;) {
      const before = (await this.heard()).inputs.length;
      await deed();
      const { number } = await this.until((heard) =>
        heard.inputs.slice(before).find((it) => shows(it.intent)),
      );
      const answer = await this.until((heard) => heard.answers.find((it) => it.number === number));
      if (answer.answer === "Accepted") return answer.tick;
    }
  }

  async until<Found>(find: (heard: Heard) => Found | undefined | false): Promise<Found> {
    for (;;) {
      const found = find(await this.heard());
      if (found) return found;
      await this.page.waitForTimeout(100);
    }
  }
}

/** Runs in the page. A route could not do it, as Firefox does not show it the request's body. */
function changeAdmissions(change: Partial<Admission>): void {
  const { fetch } = window;
  window.fetch = async (...request) => {
    const response = await fetch(...request);
    if (!response.ok || !response.url.endsWith("/api/admission")) return response;
    return Response.json({ ...(await response.json()), ...change });
  };
}

/** Runs in the page. */
function listen(): void {
  // It may ask for admission again.
  if ("heard" in window) return;
  const heard: Heard = { connections: [], finals: [], inputs: [], answers: [] };
  Object.assign(window, { heard });
  quayside.link.subscribe((news) => {
    if (news.kind === "connected") heard.connections.push(news);
    if (news.kind === "acted") heard.inputs.push(news.input);
    if (news.kind === "answer") heard.answers.push(news);
    if (news.kind === "frame") heard.finals.push(...news.sections.filter((it) => it.section === "Final"));
  });
}
