// The desk's forms in a real browser. Whatever comes between, her typing is kept and applies once.
import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { describe, type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import { launch, newDevice } from "./support/browser.ts";
import {
  eventually,
  freeAddresses,
  java,
  quorate,
  ROOT,
  startQuorate,
  stop,
} from "./support/programs.ts";

interface Form {
  path: string;
  field: string;
  typed: string;
  /** What else the form needs, by field. */
  also?: Record<string, string>;
  button: string;
  /** How often it has been applied. */
  applied(): Promise<number>;
}

const times = (part: string, text: string) => text.split(part).length - 1;
const passwordIn = (text: string) => text.match(/^Password +(\S+)/m)?.[1] ?? "";

/** A desk in a folder of its own, and a browser. Its `unused` addresses are free for nodes. */
async function newDesk(t: TestContext) {
  const dir = mkdtempSync(join(tmpdir(), "quorate-desk-"));
  const [listen, smtp, ...unused] = await freeAddresses(6);
  const browser = await launch();
  const context = (await newDevice(browser, { baseURL: `http://${listen}` })).context();
  let running: ReturnType<typeof startQuorate> | undefined;
  const nodes: ReturnType<typeof startQuorate>[] = [];
  t.after(async () => {
    await browser.close();
    await Promise.all(nodes.map((node) => stop(node)));
    if (running) await stop(running);
    rmSync(dir, { recursive: true });
  });

  /** Kills the one that runs. Returns what the new one has printed. */
  async function start(command: string[]): Promise<string> {
    if (running) await stop(running);
    const mail = [`--smtp=smtp://${smtp}`, "--from=vote@example.org"];
    const site = "--site=https://vote.example.org/";
    running = startQuorate(["desk", ...command, `--listen=${listen}`, site, ...mail], "pipe");
    let said = "";
    for (const stream of [running.stdout, running.stderr]) {
      stream?.on("data", (more) => {
        said += more;
      });
    }
    return eventually("the desk", async () => {
      assert.match(said, /The help desk is at/);
      return said;
    });
  }

  async function open(path: string): Promise<Page> {
    const tab = await context.newPage();
    await tab.goto(path);
    return tab;
  }

  const read = async (path: string) => (await context.request.get(path)).text();
  return { dir, unused, nodes, start, open, read };
}

async function submit(tab: Page, button: string): Promise<void> {
  const loaded = tab.waitForEvent("load");
  await tab.getByRole("button", { name: button, exact: true }).first().click();
  await loaded;
}

async function signIn(tab: Page, name: string, password: string): Promise<void> {
  await tab.fill("form[action='/sign-in'] [name=name]", name);
  await tab.fill("[name=password]", password);
  await submit(tab, "Sign in");
}

/** Sends the form after a restart, an ended sign-in, a reload and Back, and from a second tab. */
async function disturb(
  desk: Awaited<ReturnType<typeof newDesk>>,
  command: string[],
  [name, password]: [string, string],
  forms: Form[],
): Promise<void> {
  const fill = async (tab: Page, form: Form) => {
    for (const [field, typed] of Object.entries({ ...form.also, [form.field]: form.typed })) {
      await tab.locator(field).first().fill(typed);
    }
    return { form, tab };
  };
  const first = await Promise.all(
    forms.map(async (form) => fill(await desk.open(form.path), form)),
  );
  await desk.start(command);
  for (const { form, tab } of first) {
    const { path, field, typed, button, applied } = form;
    const sendSignedOut = async () => {
      await submit(tab, button);
      await tab.getByText("Nothing was done. Sign in again.").waitFor();
      await signIn(tab, name, password);
      if ((await tab.locator(field).first().inputValue()) !== typed) {
        // The page shows it above the form, for her to copy.
        assert.equal(times(typed, await tab.locator("div.problem").innerText()), 1, path);
        await fill(tab, form);
      }
      assert.equal(await applied(), 0, path);
    };
    await sendSignedOut();
    await submit(await desk.open("/staff"), "Sign out");
    await sendSignedOut();
    const second = await fill(await desk.open(path), form);

    await submit(tab, button);
    assert.equal(await applied(), 1, path);
    await tab.reload();
    assert.equal(await applied(), 1, `${path}, reloaded`);
    await tab.goBack();
    // Back may bring the form back empty, and the browser would then send nothing.
    await tab.evaluate("for (const form of document.forms) form.noValidate = true");
    await submit(tab, button);
    assert.equal(await applied(), 1, `${path}, after Back`);
    await submit(second.tab, button);
    assert.equal(await applied(), 1, `${path}, from a second tab`);
  }
}

async function preparingPages(t: TestContext) {
  const desk = await newDesk(t);
  const questions = "question = [{ text = 'Chair', options = ['Ann', 'Bo'] }]";
  const file = join(desk.dir, "election.toml");
  writeFileSync(file, questions);
  const command = ["prepare", desk.dir, `--address=${desk.unused[0]}`];
  const organiser: [string, string] = ["organiser", passwordIn(await desk.start(command))];
  await signIn(await desk.open("/"), ...organiser);
  const saved = (part: string) => async () => times(part, readFileSync(file, "utf8"));

  await disturb(desk, command, organiser, [
    {
      path: "/prepare/text",
      field: "textarea",
      typed: `title = "Osprey"\n${questions}`,
      button: "Save",
      applied: saved("Osprey"),
    },
    {
      path: "/prepare/election",
      field: "[name*=new_options]",
      typed: "Cyrus",
      button: "Save",
      applied: saved("Cyrus"),
    },
    {
      path: "/staff",
      field: "input[name=name]",
      typed: "carl",
      button: "Give a sign-in",
      applied: async () => times('scope="row">carl', await desk.read("/staff")),
    },
  ]);
}

async function clerksPages(t: TestContext) {
  const desk = await newDesk(t);
  writeFileSync(join(desk.dir, "members.csv"), "member_id,name\nM1,Al\nM2,Bo\n");
  const keys = await java(
    `${ROOT}web/page/test/support/MakeRegister.java`,
    desk.dir,
    ...desk.unused,
  );
  const election = `--election=${join(desk.dir, "election")}`;
  // The authorities store the clerks' requests. No board runs.
  for (const [j, file] of keys.trim().split("\n").entries()) {
    const data = `--data=${join(desk.dir, `data-${j}`)}`;
    desk.nodes.push(startQuorate(["authority", "run", election, `--keys=${file}`, data], 2));
  }
  const secret = `--secret=${join(desk.dir, "roll.secret")}`;
  await eventually("the authorities", () =>
    quorate("roll", "correct", "M2", "--name=Bob", election, secret),
  );
  const olga = passwordIn(await quorate("desk", "add", "olga", "--organiser", secret));
  const command = ["serve", election, secret];
  await desk.start(command);
  await signIn(await desk.open("/"), "olga", olga);

  await disturb(
    desk,
    command,
    ["olga", olga],
    [
      {
        path: "/member?id=M1",
        field: "input[name=name]",
        typed: "Alma",
        button: "Ask for approval",
        applied: async () => times("<mark>Alma", await desk.read("/approvals")),
      },
      {
        path: "/add",
        field: "input[name=email]",
        typed: "cy@example.org",
        also: { "input[name=id]": "M3", "input[name=name]": "Cy" },
        button: "Ask for approval",
        applied: async () => times("<mark>cy@", await desk.read("/approvals")),
      },
    ],
  );
}

describe("her typing is kept, and applies once", { concurrency: true }, () => {
  test("on the preparing pages", preparingPages);
  test("on the clerks' pages", clerksPages);
});
