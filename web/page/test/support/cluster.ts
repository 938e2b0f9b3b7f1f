// A real election as it is deployed: a process per node with a certificate for browsers, and the
// pages from `quorate site` on a plain static server of another origin.
import type { ChildProcess } from "node:child_process";
import { closeSync, mkdtempSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import { get } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { bundleInto } from "../../bundle.ts";
import { at, times } from "../../src/protocol/bytes.ts";
import { type Light, readLightFile } from "../../src/protocol/lights/light.ts";
import { readManifest } from "../../src/protocol/manifest.ts";
import { makeCertificate } from "./certificate.ts";
import { Doorman } from "./doorman.ts";
import { eventually, freeAddresses, java, quorate, ROOT, startQuorate, stop } from "./programs.ts";
import { serve } from "./static-site.ts";

export interface Plan {
  readonly title: string;
  readonly questions: string[];
  readonly members: number;
  readonly authorities: number;
  /** 4 by default. */
  readonly replicas?: number;
  readonly opensInHours?: number;
  /** Gives four questions and eight members the sections that MakeElection.java lists. */
  readonly sections?: boolean;
  /** Gives four questions the rankings and scores that MakeElection.java lists. */
  readonly graded?: boolean;
  /** The device checker's address. It needs `graded`. */
  readonly checker?: string;
  /** Gives three questions the kinds and the French that MakeElection.java lists. */
  readonly mixed?: boolean;
  /** Its deadline has just passed, and its grace period has not. It has spare codes. */
  readonly overdue?: boolean;
  /** Each of `codes` is then her two, with a space between. */
  readonly twoRegistrars?: boolean;
  /** Puts the authorities behind the `doorman`, with both names for browsers. */
  readonly hasDoorman?: boolean;
}

/** As in "authority-3" or "replica-1". */
export type NodeName = `${"authority" | "replica"}-${number}`;

interface Line {
  readonly silent: number[];
}

const portOf = (address: string) => Number(address.split(":")[1]);

export class Cluster {
  id = "";
  codes: string[] = [];
  /** The voting page. */
  site = "";
  /** Names the nodes' certificate to Chromium, which then trusts that one alone. */
  certificateHash = "";
  readonly addresses = new Map<NodeName, string>();
  /** For a process that a notice adds: its options in place of --keys. */
  readonly added = new Map<NodeName, string[]>();
  readonly siteHeaders = new Map<string, Record<string, string>>();
  readonly doorman = new Doorman();
  /** Where an authority behind the doorman really listens. */
  private readonly behind = new Map<NodeName, string>();
  private lights: ChildProcess | undefined;
  private readonly folder = mkdtempSync(join(tmpdir(), "quorate-page-"));
  private readonly running = new Map<NodeName, ChildProcess>();
  private server: Awaited<ReturnType<typeof serve>> | undefined;

  path(...names: string[]): string {
    return join(this.folder, ...names);
  }

  async setUp(plan: Plan): Promise<void> {
    const free = await freeAddresses(plan.authorities + 2 * (plan.replicas ?? 4));
    const host = plan.hasDoorman ? "localhost" : "127.0.0.1";
    const authorities = free.slice(0, plan.authorities).map((it) => `${host}:${portOf(it)}`);
    const replicas = free.slice(plan.authorities);
    for (const [i, address] of authorities.entries()) {
      this.addresses.set(`authority-${i + 1}`, address);
      if (!plan.hasDoorman) continue;
      const real = at(await freeAddresses(1), 0);
      this.behind.set(`authority-${i + 1}`, real);
      await this.doorman.standBefore(portOf(address), portOf(real));
    }
    times(replicas.length / 2, (i) => this.addresses.set(`replica-${i + 1}`, at(replicas, 2 * i)));
    writeFileSync(this.path("texts"), [plan.title, ...plan.questions].join("\f"));
    let printed = await java(
      `${ROOT}web/page/test/support/MakeElection.java`,
      ...[this.path("made"), plan.members, plan.opensInHours ?? 0, this.path("texts")].map(String),
      ...[
        authorities,
        replicas,
        plan.mixed ?? false,
        plan.overdue ?? false,
        plan.sections ?? false,
        plan.graded ?? false,
        plan.checker ?? "",
      ].map(String),
    );
    if (plan.twoRegistrars) {
      printed = await java(`${ROOT}web/page/test/support/TwoRegistrars.java`, this.path("made"));
    }
    [this.id = "", ...this.codes] = printed.trim().split("\n");

    const names = plan.hasDoorman ? ",DNS:localhost,DNS:cast.localhost" : "";
    this.certificateHash = await makeCertificate(this.folder, `IP:127.0.0.1${names}`);

    await quorate("site", "--election", this.election, "--out", this.path("site"));
    await bundleInto(this.path("site"));
    this.server = await serve(this.path("site"), this.siteHeaders);
    this.site = this.server.address;
  }

  get election(): string {
    return this.path("made", "election");
  }

  keys(name: NodeName): string {
    return this.path("made", "keys", `${name}.key`);
  }

  async start(...names: NodeName[]): Promise<void> {
    for (const name of names) {
      const log = openSync(this.path(`${name}.log`), "a");
      const args = [
        ...[at(name.split("-"), 0), "run", "--election", this.election, "--threads", "1"],
        ...(this.added.get(name) ?? ["--keys", this.keys(name)]),
        ...["--data", this.path(name)],
        ...(this.behind.has(name) ? ["--listen", String(this.behind.get(name))] : []),
        ...["--certificate", this.path("cert.pem"), "--certificate-key", this.path("key.pem")],
      ];
      this.running.set(name, startQuorate(args, log));
      closeSync(log);
    }
    const boardIsUp = this.hasQuorum();
    for (const name of names) {
      const path = name.startsWith("replica") ? "/checkpoint" : "/health";
      await eventually(`${name} (see ${this.folder})`, async () => {
        const reply = await this.get(name, path);
        const cutOff = (await text(reply)).startsWith("cut_off");
        return reply.statusCode === 200 || (cutOff && !boardIsUp);
      });
    }
  }

  /** Has the site serve lights from now on. */
  async startLights(): Promise<void> {
    const site = this.path("site");
    this.lights = startQuorate(["site", "--election", site, "--out", site, "--lights"], "ignore");
    await this.untilLights("are there", () => true);
  }

  async untilLights(what: string, holds: (light: Light) => boolean): Promise<void> {
    const read = (name: string) => Uint8Array.from(readFileSync(this.path("site", name)));
    const manifest = readManifest(read("manifest"), this.id);
    await eventually(`lights that ${what}`, async () => {
      const { lights } = readLightFile(manifest, read("lights"));
      if (lights.filter(holds).length === manifest.authorities.length) return true;
      throw new Error(JSON.stringify(lights));
    });
  }

  private hasQuorum(): boolean {
    const replicas = [...this.addresses.keys()].filter(
      (name) => name.startsWith("replica") && !this.added.has(name),
    );
    const alive = replicas.filter((name) => {
      const child = this.running.get(name);
      return child?.exitCode === null && child.signalCode === null;
    });
    return 3 * alive.length > 2 * replicas.length;
  }

  /** The options by which a command acts for a node or for the officer. */
  asOperator(name: NodeName | "officer"): string[] {
    return ["--election", this.election, "--keys", this.path("made", "keys", `${name}.key`)];
  }

  async kill(...names: NodeName[]): Promise<void> {
    for (const name of names) {
      const child = this.running.get(name);
      if (child) await stop(child);
    }
  }

  /** Every machine is put back as it was after the set-up, and the board begins a new log. */
  async startAfresh(): Promise<void> {
    const names = [...this.running.keys()];
    await this.kill(...names);
    this.running.clear();
    for (const name of names) rmSync(this.path(name), { recursive: true });
    await java(`${ROOT}web/page/test/support/SignAgain.java`, this.path("made"));
    await this.start(...names);
  }

  signal(signal: "SIGSTOP" | "SIGCONT", ...names: NodeName[]): void {
    for (const name of names) this.running.get(name)?.kill(signal);
  }

  async close(): Promise<void> {
    await this.kill(...this.running.keys());
    if (this.lights) await stop(this.lights);
    this.server?.close();
    this.doorman.close();
    rmSync(this.folder, { recursive: true });
  }

  /** An authority's line, as its operator sees it. */
  async line(name: NodeName): Promise<Line> {
    return JSON.parse(await text(await this.get(name, "/line")));
  }

  private get(name: NodeName, path: string): Promise<IncomingMessage> {
    const options = { ca: readFileSync(this.path("cert.pem")), signal: AbortSignal.timeout(5000) };
    return new Promise((resolve, reject) => {
      get(`https://${this.addresses.get(name)}${path}`, options, resolve).on("error", reject);
    });
  }
}
