// Changing the replies that a page gets, and seeing what its charts make of them.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { openAs } from "./browser.js";

/** Has the page get each such reply as `change` leaves it. */
export const alter = (page, path, change) =>
  page.route(`**/v1/${path}`, async (route) => {
    try {
      const response = await route.fetch();
      const json = await response.json();
      if (response.ok()) change(json);
      await route.fulfill({ response, json });
    } catch {
      // The page has closed.
    }
  });

/** Keeps what each chart was last given: the times, and then each line's solid values and its dots. */
const SPY = `
  window.drawn = {};
  uPlot = new Proxy(uPlot, {
    construct(plot, [options, data, element]) {
      const made = new plot(options, data, element), { setData } = made;
      return Object.assign(made, { setData: (data) => setData((window.drawn[element.id] = data)) });
    },
  });`;

export async function openSpied() {
  const page = await openAs("operator");
  const library = readFileSync(new URL("../vendor/uPlot.iife.min.js", import.meta.url), "utf8");
  await page.route("**/uPlot.iife.min.js", (route) =>
    route.fulfill({ contentType: "text/javascript", body: library + SPY }),
  );
  await page.reload();
  await page.waitForFunction(() => window.drawn.response?.[5].some((it) => it !== null));
  return page;
}

/** How many values one line of a chart has, as solid ones and as dots. */
export const counts = (page, chart, line) =>
  page.evaluate(
    ([chart, line]) =>
      [1, 2].map((at) => window.drawn[chart][2 * line + at].filter((it) => it !== null).length),
    [chart, line],
  );

export async function lookBack(page, span, note) {
  await page.getByLabel("Span").selectOption(span);
  await page.getByText(note).waitFor();
  await sleep(500);
}
