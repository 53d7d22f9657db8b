import { spawn } from "node:child_process";
import { once } from "node:events";
import { type Browser, firefox } from "playwright-core";

/**
 * The system's own Firefox, driven over WebDriver BiDi. It has no WebGL when headless, so it gets a screen of its own.
 * Playwright is held at 1.64, because later ones begin with a command that Firefox 153 ESR does not know.
 */
export async function launchFirefox(): Promise<Browser> {
  const options = ["-displayfd", "1", "-screen", "0", "1280x900x24", "-nolisten", "tcp", "-terminate", "10"];
  const screen = spawn("Xvfb", options, { stdio: ["ignore", "pipe", "ignore"] });
  try {
    await once(screen, "spawn");
    const browser = await firefox.launch({
      channel: "moz-firefox",
      executablePath: process.env.FIREFOX ?? "/usr/bin/firefox-esr",
      headless: false,
      env: { ...process.env, DISPLAY: `:${parseInt(await once(screen.stdout, "data").then(String))}` },
      firefoxUserPrefs: { "webgl.force-enabled": true },
    });
    return browser.on("disconnected", () => screen.kill());
  } catch (error) {
    screen.kill();
    throw error;
  }
}

/**
 * What Firefox itself writes to the console when a WebSocket is refused, or given up before it opens. No page can
 * prevent it, and BiDi reports it as if the page had thrown it, but with no name.
 */
export function noticesOf(url: string): string[] {
  return [
    `Firefox can’t establish a connection to the server at ${url}.`,
    `The connection to ${url} was interrupted while the page was loading.`,
  ];
}
