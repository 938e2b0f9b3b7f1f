import type { Page } from "playwright-core";
import { press } from "./browser.ts";
import type { Cluster } from "./cluster.ts";
import { nodeNetwork } from "./member.ts";
import { eventually } from "./programs.ts";

/**
 * A sealer gives the board a moment to answer her look-up, and then greets her regardless, so that
 * she is told only when she casts. This page gets a real sealer's answer for which the board was in time.
 */
export async function lookUpInTime(page: Page, cluster: Cluster, member: number): Promise<void> {
  const [address, path] = [`${cluster.addresses.get("authority-1")}`, `/hello/${member}/look-up`];
  const { status, body } = await eventually("a look-up that brings a proof", async () => {
    const reply = await nodeNetwork(cluster)({ address, path, timeout: 60_000 });
    return [403, 409].includes(reply.status) && reply;
  });
  const headers = { "access-control-allow-origin": "*" };
  await page.route(`**${path}`, (route) =>
    route.fulfill({ status, headers, body: Buffer.from(body) }),
  );
}

/** Waits for these words after the close. If her sealer could prove only the close, she asks. */
export async function askIfNeedBe(page: Page, words: string): Promise<void> {
  const proven = page.getByText(words);
  const unproven = page.getByText("No ballot was cast from this device");
  await proven.or(unproven).waitFor();
  if (await unproven.isVisible()) await press(page, "Check whether I voted");
  await proven.waitFor();
}
