// The frozen elections of versions 1 and 2, in which the page begins no ballot. The test plays the replicas.
import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import type { Page } from "playwright-core";
import { bundleInto } from "../bundle.ts";
import { concat, u8, u16 } from "../src/protocol/bytes.ts";
import { heading, launch, newDevice, PHONE, scan } from "./support/browser.ts";
import { quorate, ROOT } from "./support/programs.ts";
import { serve } from "./support/static-site.ts";

const home = mkdtempSync(join(tmpdir(), "quorate-old-"));
const [host, browser] = [await serve(home), await launch()];

after(async () => {
  host.close();
  await browser.close();
  rmSync(home, { recursive: true });
});

type Replies = Record<string, [status: number, body?: Uint8Array]>;

/** Nodes answer only these first steps of a path. Gives the steps that are asked. */
async function playNodes(page: Page, replies: Replies): Promise<string[]> {
  const asked: string[] = [];
  await page.route(/^https:/, (route) => {
    const step = new URL(route.request().url()).pathname.split("/")[1] ?? "";
    asked.push(step);
    const [status, body = new Uint8Array()] = replies[step] ?? [];
    const headers = { "access-control-allow-origin": "*" };
    return status ? route.fulfill({ status, headers, body: Buffer.from(body) }) : route.abort();
  });
  return asked;
}

for (const version of [1, 2]) {
  const folder = `${ROOT}testdata/vectors/version-${version}`;
  const { id, code, formats } = JSON.parse(readFileSync(`${folder}/vectors.json`, "utf8"));
  const [ballot, receipt] = [
    Buffer.from(formats.ballot, "hex"),
    Buffer.from(formats.receipt, "hex"),
  ];
  const logged = concat(u8(1), u16(ballot.length), ballot, receipt);
  const [out, site] = [join(home, `${version}`), `${host.address}${version}/`];
  await quorate("site", "--election", `${folder}/record`, "--out", out);
  await bundleInto(out);

  /** The ballot has standby slots, and has had no receipt. */
  async function withSavedBallot(replies: Replies): Promise<[Page, string[]]> {
    const page = await newDevice(browser);
    const asked = await playNodes(page, replies);
    await page.goto(site);
    await heading(page, "Enter your voting code");
    await page.evaluate(`new Promise((done) => {
      indexedDB.open("quorate", 1).onsuccess = ({ target }) => {
        const all = target.result.transaction("ballots", "readwrite");
        all.objectStore("ballots").put(Uint8Array.of(${[...ballot]}), "quorate/1/${id}/ballot/2");
        all.oncomplete = done;
      };
    })`);
    await page.goto(`${site}#${code}`);
    return [page, asked];
  }

  test(`version ${version}: she is told that no ballot can be begun, and no session is opened`, async () => {
    const page = await newDevice(browser, PHONE);
    const asked = await playNodes(page, { members: [404] });
    await page.goto(site);
    await page.getByText("an old kind of ballot").waitFor();
    await Promise.all([page.waitForRequest("**/members/2"), page.goto(`${site}#${code}`)]);
    await heading(page, "No ballot can be begun here");
    await page.getByText("Not yet checked").waitFor({ state: "detached" });
    await scan(page, `version-${version}`);
    assert.equal(await page.getByRole("radio").count(), 0);
    assert.ok(!asked.includes("open") && !asked.includes("ahead"), String(asked));
  });

  test(`version ${version}: her code gives her receipt`, async () => {
    const page = await newDevice(browser);
    await playNodes(page, { members: [200, logged] });
    await page.goto(`${site}#${code}`);
    await heading(page, "You have already voted");
  });

  test(`version ${version}: a saved ballot is posted, after a look-up`, async () => {
    const [page, asked] = await withSavedBallot({ members: [404], ballots: [200, receipt] });
    await heading(page, "Your ballot is cast");
    assert.ok(asked.slice(0, asked.indexOf("ballots")).includes("members"), String(asked));
  });

  test(`version ${version}: it is not posted while the board is silent, or once it has her ballot`, async () => {
    const replies: Replies = { ballots: [200, receipt] };
    const [page, asked] = await withSavedBallot(replies);
    await page.getByText("Your ballot is saved on this device").waitFor();
    replies.members = [200, logged];
    await page.getByRole("link", { name: "Save my receipt" }).waitFor();
    assert.ok(!asked.includes("ballots"), String(asked));
  });

  test(`version ${version}: with the nodes off, the site's copy gives her receipt and the result`, async () => {
    await quorate("mirror", `${folder}/record`, "--out", join(out, "record"));
    const page = await newDevice(browser);
    await playNodes(page, {});
    await page.goto(`${site}#${code}`);
    await heading(page, "You have already voted");
    await page.getByRole("link", { name: "See the result" }).click();
    await page.getByText("the result is out").waitFor();
  });
}
