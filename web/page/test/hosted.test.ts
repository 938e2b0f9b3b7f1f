// A vote on standing services, whose nodes a browser tells apart by their paths.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { bundleInto } from "../bundle.ts";
import { readAnnouncement } from "../src/protocol/announcement.ts";
import { at, Invalid } from "../src/protocol/bytes.ts";
import { readManifest } from "../src/protocol/manifest.ts";
import { answer, cast, launch, newDevice, press } from "./support/browser.ts";
import { makeCertificate } from "./support/certificate.ts";
import { eventually, freeAddresses, quorate, startQuorate, stop } from "./support/programs.ts";
import { serve } from "./support/static-site.ts";

const inMinutes = (minutes: number) =>
  new Date(Date.now() + minutes * 60_000).toISOString().slice(0, 16).replace("T", " ");

test("her link wakes a sleeping vote, and she gets her receipt", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "quorate-hosted-"));
  const path = (name: string) => join(folder, name);
  const addresses = (await freeAddresses(4)).map((it) => it.replace("127.0.0.1", "localhost"));
  const deskAt = await freeAddresses(2);
  const trusted = await makeCertificate(folder, "DNS:localhost,DNS:cast.localhost");
  const organiser = await quorate("election", "organiser", path("key"), "--name", "Kestrel");
  const lines = await Promise.all(
    addresses.map(async (address, i) => {
      const said = await quorate(
        ...["host", "init", "--data", path(`h${i}`), "--name", `Host ${i}`, "--address", address],
      );
      return said.trim();
    }),
  );
  writeFileSync(path("partners"), lines.join("\n"));
  await Promise.all(
    lines.map((_, i) =>
      quorate(
        ...["host", "allow", organiser, "--data", path(`h${i}`)],
        ...["--partners", path("partners"), "--least-threshold", "2"],
      ),
    ),
  );
  const startHosts = () =>
    lines.map((_, i) =>
      startQuorate(
        [
          ...["host", "run", "--data", path(`h${i}`), "--threads", "1"],
          ...["--certificate", path("cert.pem"), "--certificate-key", path("key.pem")],
        ],
        "ignore",
      ),
    );
  let hosts = startHosts();
  t.after(async () => {
    await Promise.all(hosts.map((host) => stop(host)));
    rmSync(folder, { recursive: true });
  });

  const tables = (role: string, some: string[]) =>
    some.map((line) => `[[${role}]]\nhost = "${line}"\n`).join("");
  writeFileSync(path("members.csv"), "id,name\n1,Al\n2,Bo\n");
  writeFileSync(
    path("election.toml"),
    `version = 1\ntitle = "Hosted"\nquestions = ["Agreed?"]\nmembers = 2\ntime_zone = "UTC"
opens = "${inMinutes(-1)}"\ncloses = "${inMinutes(60)}"
${tables("authority", lines.slice(0, 3))}${tables("replica", lines)}`,
  );
  const election = ["--election", path("election")];
  const registrar = [...election, "--secret", path("secret")];
  await quorate(
    ...["election", "ask", path("election.toml"), "--key", path("key"), ...registrar],
    ...["--members", path("members.csv")],
  );
  await quorate("site", ...election, "--out", path("site"));
  await bundleInto(path("site"));
  assert.ok(
    readFileSync(path("site/index.html"), "utf8").includes(` https://cast.${at(addresses, 0)} `),
    "the page may not use the name for Cast",
  );
  const site = await serve(path("site"), new Map());
  t.after(() => site.close());
  await quorate(
    ...["roll", "issue", path("members.csv"), ...registrar],
    ...["--site", site.address, "--out", path("codes.csv")],
  );

  // After a restart every vote is asleep.
  await Promise.all(hosts.map((host) => stop(host)));
  hosts = startHosts();
  for (const i of lines.keys()) {
    await eventually(`host ${i}`, () => quorate("host", "status", "--data", path(`h${i}`)));
  }
  const browser = await launch(trusted);
  t.after(() => browser.close());
  const page = await newDevice(browser);
  await page.goto(at(/http:[^"\s]+/.exec(readFileSync(path("codes.csv"), "utf8")) ?? [], 0));
  await answer(page, () => true);
  t.diagnostic(`cast in ${await cast(page)} ms`);
  assert.equal(await page.getByRole("definition").first().textContent(), "1");

  await t.test("the officer extends it from her live page, and the member is told", async (t) => {
    const added = await quorate("desk", "add", "olive", "--officer", ...registrar);
    const desk = startQuorate(
      [
        ...["desk", "serve", ...registrar, "--listen", at(deskAt, 0), "--site", site.address],
        ...["--site-folder", path("site"), "--smtp", `smtp://${at(deskAt, 1)}`],
        ...["--from", "vote@example.org"],
      ],
      "ignore",
    );
    t.after(() => stop(desk));
    const room = await newDevice(browser);
    // A desk that is still starting lets nobody in.
    await eventually("her sign-in", async () => {
      await room.goto(`http://${at(deskAt, 0)}/`);
      await room.getByLabel("Name").fill("olive");
      await room.getByLabel("Password").fill(at(/Password +(\S+)/.exec(added) ?? [], 1));
      const [answer] = await Promise.all([
        room.waitForResponse(/sign-in/),
        room.waitForEvent("load"),
        press(room, "Sign in"),
      ]);
      assert.equal(answer.status(), 303, await room.locator("main").innerText());
      return true;
    });
    await eventually("the control room", async () => {
      const answer = await room.goto(`http://${at(deskAt, 0)}/control`);
      assert.ok(answer?.ok(), await room.locator("main").innerText());
      return true;
    });
    // The desk's Java does not trust this test's certificate.
    await room.getByText("Browsers refuse every authority").waitFor();
    await press(room, "Ask for a later deadline");
    const request = (await room.locator("#request pre").innerText()).split(" ").slice(-2);
    const notice = "<b>One hour more</b>";
    await room.getByLabel("Plain text").fill(notice);
    for (const host of ["h0", "h1"]) {
      const vote = path(`${host}/votes/${at(readdirSync(path(`${host}/votes`)), 0)}`);
      const own = ["--election", `${vote}/election`, "--keys", `${vote}/authority.key`];
      await quorate("election", "extend", ...own, ...request, "--yes");
    }
    await room.locator("#hours").getByText("(extended)").waitFor();
    await press(room, "Publish a notice");
    await room.getByRole("button", { name: "Take the notice down" }).waitFor();
    const other = await newDevice(browser);
    await other.goto(site.address);
    await other.getByText(notice).waitFor();

    const manifest = readManifest(
      readFileSync(path("site/manifest")),
      createHash("sha256")
        .update(readFileSync(path("site/manifest")))
        .digest("hex"),
    );
    const signed = readFileSync(path("site/announcement"));
    for (const i of signed.keys()) {
      const changed = Uint8Array.from(signed, (byte, j) => (j === i ? byte ^ 1 : byte));
      assert.throws(() => readAnnouncement(manifest, changed), Invalid, `byte ${i}`);
    }
  });
});
