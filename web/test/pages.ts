import type { Browser, BrowserContext, Page } from "playwright-core";
import { expect, onTestFinished } from "vitest";
import { PATIENCE_MS } from "./demo.js";

/** Small, as the venue is drawn without a graphics card. */
export const PHONE = { width: 320, height: 568 };

export const eventually = <T>(look: () => T | Promise<T>) =>
  expect.poll(look, { timeout: PATIENCE_MS / 2, interval: 200 });

export const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();

/** The test fails if the page has an error, or if the console fetches anything from elsewhere. */
export async function openPage(
  browser: Browser | BrowserContext,
  url: string,
  viewport = { width: 1000, height: 600 },
): Promise<Page> {
  const [page, complaints] = [await browser.newPage(), [] as string[]];
  const { origin, pathname } = new URL(url);
  await page.setViewportSize(viewport);
  page.setDefaultTimeout(PATIENCE_MS / 2);
  page.on("pageerror", (error) => complaints.push(String(error)));
  if (pathname !== "/venue/")
    page.on("request", (it) => it.url().startsWith(origin) || complaints.push(it.url()));
  onTestFinished(async ({ task }) => {
    if (task.result?.state === "fail")
      console.error(`${page.url()} showed:`, await page.innerText("body", { timeout: 5000 }).catch(String));
    await page.close();
    expect(complaints).toEqual([]);
  });
  await page.goto(url);
  return page;
}
