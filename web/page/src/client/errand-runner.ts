import { at, type Bytes } from "../protocol/bytes.ts";
import { GIVE_UP } from "../protocol/casting-limits.ts";
import { authorityOf, type Manifest } from "../protocol/manifest.ts";
import { beatReader } from "./beat-reader.ts";
import type { Verdict } from "./board.ts";
import type { Ask, Peer } from "./member/ask.ts";
import type { Errand } from "./member/errand.ts";
import { random } from "./member/turns.ts";
import type { Answer, Carriers, Cause, Sizes, World } from "./member/world.ts";
import type { Reply } from "./network.ts";
import type { ReplyJudge } from "./reply-judge.ts";
import type { Exchange, SessionSteps } from "./session-steps.ts";
import { onSilence, Pause } from "./timing.ts";

/** The errand gives up first. This only frees a request whose errand is asleep. */
const TIMEOUT = 2 * GIVE_UP;

/** Milliseconds before a request that got no reply is sent again, if its errand wants that. */
const RESEND_GAP = 500;

export const helloPath = (member: number, lookUp: boolean) =>
  `/hello/${member}${lookUp ? "/look-up" : ""}`;

export type Made = { readonly kind: "made"; readonly ballot: Bytes; readonly carriers: Carriers };

export type End = Made | Verdict | { readonly kind: "not-voted" };

/** What differs from one kind of errand to another. */
export interface Hooks {
  delayed?(cause: Cause, quote: number): void;
  /** Hears each answer after the errand has, with the reply that it was read from. */
  answered?(ask: Ask, answer: Answer, reply: Reply): void;
  newSession?(): SessionSteps;
  /** Each post waits for this, and a verdict from it ends the errand. */
  beforePost?(): Promise<Verdict | undefined>;
}

/** A notice may have removed a server since she chose it. */
export function addressOf(manifest: Manifest, { isAuthority, number, index }: Peer): string {
  const all = isAuthority
    ? authorityOf(manifest, number).servers
    : at(manifest.replicas, number - 1).workers;
  return at(all, index % all.length);
}

/** The real world for one errand: a clock, requests and cryptography. */
export class ErrandRunner<E extends Errand> implements World {
  readonly sizes: Sizes;
  readonly errand: E;
  readonly result: Promise<End>;
  readonly random = random;
  private readonly manifest: Manifest;
  private readonly inFlight = new Map<Ask, AbortController>();
  readonly sessions = new Map<number, SessionSteps>();
  private readonly pause = new Pause();
  private give = (_: End) => {};
  private fail = (_: unknown) => {};
  private cancelAlarm = () => {};

  /** It is among the `running` until it stops. */
  constructor(
    private readonly judge: ReplyJudge,
    readonly roundTrip: number,
    private readonly hooks: Hooks,
    private readonly running: Set<ErrandRunner<Errand>>,
    errand: (world: World) => E,
  ) {
    this.manifest = judge.board.manifest;
    const { authorities, replicas } = this.manifest;
    this.sizes = { ...this.manifest, authorities: authorities.length, replicas: replicas.length };
    this.errand = errand(this);
    running.add(this);
    this.result = new Promise<End>((give, fail) => {
      [this.give, this.fail] = [give, fail];
      this.errand.wake();
    }).finally(() => this.stop());
  }

  /** Ends the errand with no result. */
  stop(): void {
    this.errand.end();
    this.cancelAlarm();
    this.running.delete(this);
  }

  tryNow(isReconnected: boolean): void {
    this.errand.tryNow(isReconnected);
    this.pause.end();
  }

  send(ask: Ask): void {
    const own = new AbortController();
    this.inFlight.set(ask, own);
    this.perform(ask, own.signal).catch(this.fail);
  }

  private async perform(ask: Ask, signal: AbortSignal): Promise<void> {
    // This also lets the errand finish the step that asked.
    const verdict = await (ask.question.kind === "post" && this.hooks.beforePost?.());
    if (signal.aborted) return;
    if (verdict) return this.give(verdict);
    const { path, body, read } = this.exchange(ask);
    const onBeat = beatReader(this.manifest, ask, this.errand);
    const address = addressOf(this.manifest, ask.to);
    const call = { address, path, body, timeout: TIMEOUT, signal, onBeat };
    const coming = this.judge.board.network(call);
    this.errand.sent(ask);
    let reply = await coming;
    while (reply.status === 0 && this.errand.repeats(ask)) {
      await this.pause.wait(RESEND_GAP);
      reply = await this.judge.board.network(call);
    }
    if (!this.inFlight.delete(ask)) return;
    this.errand.landed(ask);
    const answer =
      read && reply.status === 200 ? read(reply.body) : this.judge.judge(ask.question.kind, reply);
    this.errand.answered(ask, answer);
    this.hooks.answered?.(ask, answer, reply);
  }

  get ballotBytes(): number {
    return this.judge.ballot?.length ?? 0;
  }

  private exchange({ to, question }: Ask): Exchange {
    const { member, ballot } = this.judge;
    switch (question.kind) {
      case "hello":
        return { path: helloPath(member, question.lookUp) };
      case "post":
        return { path: "/ballots", body: ballot };
      case "look-up":
        return { path: `/members/${member}` };
      default: {
        const steps = this.sessions.get(question.session) ?? this.hooks.newSession?.();
        if (steps === undefined) throw new Error("this errand has no sessions");
        this.sessions.set(question.session, steps);
        return steps.exchange(to.number, question);
      }
    }
  }

  cancel(ask: Ask): void {
    this.inFlight.get(ask)?.abort();
    this.inFlight.delete(ask);
  }

  forget(session: number): void {
    this.sessions.delete(session);
  }

  delayed(cause: Cause, quote: number): void {
    this.hooks.delayed?.(cause, quote);
  }

  made(ballot: Bytes, carriers: Carriers): void {
    this.give({ kind: "made", ballot, carriers });
  }

  settled(verdict: Verdict): void {
    this.give(verdict);
  }

  notVoted(): void {
    this.give({ kind: "not-voted" });
  }

  /** Unlike the wall clock, this never goes back. */
  now(): number {
    return Math.floor(performance.timeOrigin + performance.now());
  }

  wakeAt(time: number): void {
    this.cancelAlarm();
    this.cancelAlarm = onSilence(time - performance.timeOrigin, () => this.errand.wake());
  }

  opens(): number {
    return this.manifest.opens;
  }

  deadline(): number {
    return this.judge.board.closes;
  }

  votingEnds(): number {
    return this.now() + this.judge.board.closes + this.manifest.grace - Date.now();
  }

  servers(authority: number): number {
    return authorityOf(this.manifest, authority).servers.length;
  }

  workers(replica: number): number {
    return at(this.manifest.replicas, replica - 1).workers.length;
  }
}
