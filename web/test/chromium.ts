import { type Browser, chromium } from "playwright-core";

/** Chromium has been seen to crash as it starts. No page of ours is loaded by then, so it gets one more try. */
export async function launchChromium(...args: string[]): Promise<Browser> {
  const executablePath = process.env.CHROMIUM ?? "/usr/bin/chromium";
  const launch = () => chromium.launch({ executablePath, args: ["--enable-unsafe-swiftshader", ...args] });
  return launch().catch((error) => {
    console.warn(`Chromium did not start, and is tried once more: ${error}`);
    return launch();
  });
}
