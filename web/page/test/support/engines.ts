// One tab in each of the three browser engines, with the little that all their drivers can do.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { findBrowser, launch, PATIENCE } from "./browser.ts";
import { eventually, freeAddresses } from "./programs.ts";
import { launchFirefox } from "./puppet.ts";

interface Driver {
  goto(address: string): Promise<unknown>;
  evaluate(expression: string): Promise<unknown>;
  close(): Promise<unknown>;
}

export class Tab {
  constructor(
    readonly engine: string,
    readonly driver: Driver,
  ) {}

  async see(text: string | RegExp): Promise<void> {
    let last = "";
    for (const deadline = Date.now() + PATIENCE; Date.now() < deadline; await sleep(100)) {
      last = String(await this.driver.evaluate(`document.querySelector("main")?.innerText`));
      if (typeof text === "string" ? last.includes(text) : text.test(last)) return;
    }
    assert.fail(`${this.engine} never showed ${text}. Last seen: ${last}`);
  }

  /** The button or answer whose words begin so. */
  async press(words: string): Promise<void> {
    await this.see(words);
    await this.driver.evaluate(`[...document.querySelectorAll("main :is(button, label)")]
      .find((one) => one.textContent.startsWith(${JSON.stringify(words)})).click()`);
  }
}

async function chromium(trusted: string): Promise<Driver> {
  const browser = await launch(trusted);
  const page = await browser.newPage();
  return {
    goto: (to) => page.goto(to),
    evaluate: (it) => page.evaluate(it),
    close: () => browser.close(),
  };
}

async function firefox(): Promise<Driver> {
  const browser = await launchFirefox({}, { acceptInsecureCerts: true });
  const page = await browser.newPage();
  return {
    goto: (to) => page.goto(to),
    evaluate: (it) => page.evaluate(it),
    close: () => browser.close(),
  };
}

/** WebKitGTK has no headless mode, and speaks only the classic WebDriver protocol. */
async function webKit(): Promise<Driver> {
  const [address = ""] = await freeAddresses(1);
  const args = [
    "--auto-servernum",
    findBrowser("WEBKIT_DRIVER"),
    `--port=${address.split(":")[1]}`,
  ];
  const child = spawn("xvfb-run", args, { detached: true, stdio: "ignore" });
  await once(child, "spawn");
  const kill = () => void (child.exitCode ?? child.signalCode ?? process.kill(-Number(child.pid)));
  process.once("exit", kill);
  const command = async (method: string, path: string, body?: object) => {
    const options = {
      method,
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(2 * PATIENCE),
    };
    const response = await fetch(`http://${address}${path}`, options);
    const { value } = await response.json();
    assert.ok(response.ok, JSON.stringify(value));
    return value;
  };
  await eventually("WebKit's driver", () => command("GET", "/status"));
  const capabilities = { alwaysMatch: { acceptInsecureCerts: true } };
  const session = `/session/${(await command("POST", "/session", { capabilities })).sessionId}`;
  return {
    goto: (url) => command("POST", `${session}/url`, { url }),
    evaluate: (it) =>
      command("POST", `${session}/execute/sync`, { script: `return ${it}`, args: [] }),
    close: () => command("DELETE", session).finally(kill),
  };
}

/** `trusted` is as for `launch`. */
export const openTabs = (trusted: string) =>
  Promise.all(
    Object.entries({ Chromium: chromium, Firefox: firefox, WebKit: webKit }).map(
      async ([engine, start]) => new Tab(engine, await start(trusted)),
    ),
  );
