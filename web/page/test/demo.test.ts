import assert from "node:assert/strict";
import { test } from "node:test";
import { answer, cast, launch, newDevice } from "./support/browser.ts";
import { eventually, startQuorate, stop } from "./support/programs.ts";

test("the link that demo --serve prints casts a ballot, with no certificate to trust", async (t) => {
  const demo = startQuorate(["demo", "--serve"], "pipe");
  t.after(() => stop(demo, "SIGTERM"));
  let printed = "";
  demo.stdout?.on("data", (text) => (printed += text));
  demo.stderr?.resume();
  const link = await eventually("a link", async () => /Vote at: (\S+)\n/.exec(printed)?.[1]);
  const browser = await launch();
  t.after(() => browser.close());

  const page = await newDevice(browser);
  // She looks her code up on arrival only if the lights are quiet or missing, and cold nodes are busy.
  await page.route("**/lights", (route) => route.fulfill({ status: 404 }));
  await Promise.all([
    page.waitForResponse((hello) => hello.url().endsWith("/look-up") && hello.status() === 200),
    page.goto(link),
  ]);
  await answer(page, (q) => q % 2 === 0);
  t.diagnostic(`cast in ${await cast(page)} ms`);
  const position = await page.getByRole("definition").textContent();
  await page.getByRole("link", { name: "Status" }).click();
  assert.ok((await page.getByText(/ members$/).textContent())?.startsWith(`${position} of `));
});
