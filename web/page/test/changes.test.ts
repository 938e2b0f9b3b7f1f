// An election that changes while members look: its deadline passes and is moved, and codes are revoked.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { answer, cast, heading, launch, newDevice, PHONE, press, scan } from "./support/browser.ts";
import { Cluster } from "./support/cluster.ts";
import { lookUpInTime } from "./support/look-up.ts";
import { amend } from "./support/member.ts";
import { quorate } from "./support/programs.ts";

const MEMBERS = 6;

const cluster = new Cluster();
let browser: Browser;

async function visit(address: string): Promise<Page> {
  const page = await newDevice(browser, PHONE);
  await page.goto(cluster.site + address);
  return page;
}

const follow = (member: number) => visit(`#${cluster.codes[member]}`);

before(async () => {
  const plan = { title: "Changes", questions: ["Agreed?"], members: MEMBERS, authorities: 3 };
  await cluster.setUp({ ...plan, opensInHours: -2, overdue: true });
  await cluster.start(...cluster.addresses.keys());
  browser = await launch(cluster.certificateHash);
});

after(async () => {
  await browser?.close();
  await cluster.close();
});

test("in the grace period voting is not called open, until the deadline is moved", async () => {
  const status = await visit("status.html");
  await status.getByText("The deadline has passed. No new ballot").waitFor();
  await scan(status, "grace-phone");
  const late = await follow(0);
  // The servers were down at the deadline, so she may have come in time.
  const warning = late.getByText("the deadline has passed. A ballot that was begun in time");
  await warning.waitFor();
  assert.equal(await late.getByText(/Voting has closed/).count(), 0);

  const day = new Date(Date.now() + 3 * 86_400_000).toISOString().slice(0, 10);
  for (const name of ["authority-1", "authority-2"] as const) {
    const closes = ["--closes", `${day} 22:00`, "--yes"];
    await quorate("election", "extend", ...cluster.asOperator(name), ...closes);
  }
  const extended = /^Deadline, extended: .* 10:00\sPM UTC$/;
  await answer(late, () => true);
  await late.getByText(extended).waitFor();
  await warning.waitFor({ state: "detached" });
  await cast(late);
  await status.reload();
  await status.getByText("Voting is open.").waitFor();
  await status.getByText(extended).waitFor();
  await (await visit("")).getByText(extended).waitFor();
  // Her own clock is past the first deadline, and she gets her ballot all the same.
  await heading(await follow(1), "Your ballot");
  const inTime = await newDevice(browser, PHONE);
  await inTime.clock.setFixedTime(Date.now() + 5 * 86_400_000);
  await inTime.goto(`${cluster.site}#${cluster.codes[1]}`);
  await inTime.getByText("A ballot that was begun in time may still be accepted").waitFor();
});

test("a code that was replaced or withdrawn is told so, at its link or when it casts", async () => {
  const reading = await follow(2);
  await answer(reading, () => true);
  await amend(cluster, 2, MEMBERS, 3, -1);
  await press(reading, "Cast my ballot");
  await reading.getByText("It was replaced by a newer code").waitFor();
  await scan(reading, "replaced-phone");
  const withdrawn = await newDevice(browser, PHONE);
  await lookUpInTime(withdrawn, cluster, 3);
  await withdrawn.goto(`${cluster.site}#${cluster.codes[3]}`);
  await withdrawn.getByText("The organiser has withdrawn it").waitFor();
  await (await visit("status.html")).getByText(`1 of ${MEMBERS - 1} members`).waitFor();
});
