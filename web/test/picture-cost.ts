import type { Page } from "playwright-core";

export const MEASURED_MS = 5_000;

declare const rig: { pictures: number; rasterises: boolean };

/** Runs in the page. With no graphics card a picture takes a second, so all is done but the rasterising. */
export function skipRasterising(): void {
  Object.assign(window, { rig: { pictures: 0, rasterises: false } });
  const context = WebGL2RenderingContext.prototype as unknown as Record<string, (...all: unknown[]) => void>;
  for (const name of ["drawArrays", "drawElements", "drawElementsInstanced", "clear", "blitFramebuffer"]) {
    const real = context[name]!;
    context[name] = function (...all) {
      if (rig.rasterises) real.apply(this, all);
    };
  }
  const count = () => (rig.pictures++, requestAnimationFrame(count));
  count();
}

/** Milliseconds of the thread's own processor time for each picture: all its work, and what of that is scripts. */
export async function costOfAPicture(
  page: Page,
): Promise<{ all: number; scripts: number; pictures: number }> {
  const tools = await page.context().newCDPSession(page);
  await tools.send("Performance.enable", { timeDomain: "threadTicks" });
  const read = async () => {
    const { metrics } = await tools.send("Performance.getMetrics");
    const ms = (name: string) => 1000 * metrics.find((it) => it.name === name)!.value;
    return [ms("TaskDuration"), ms("ScriptDuration"), await page.evaluate(() => rig.pictures)];
  };
  const before = await read();
  await page.waitForTimeout(MEASURED_MS);
  const [all, scripts, pictures] = (await read()).map((it, nth) => it - before[nth]!) as [
    number,
    number,
    number,
  ];
  return { all: +(all / pictures).toFixed(2), scripts: +(scripts / pictures).toFixed(2), pictures };
}
