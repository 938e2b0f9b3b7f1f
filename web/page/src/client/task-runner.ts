import { at, type Bytes } from "../protocol/bytes.ts";
import type { Ticket } from "../protocol/line.ts";
import type { Board, Verdict } from "./board.ts";
import type { Entrances } from "./entrances.ts";
import type { MemberPage } from "./member-page.ts";
import { isWorking, type MemberRequests } from "./member-requests.ts";
import type { Call, Reply } from "./network.ts";
import { random } from "./random.ts";
import { now, onSilence } from "./timing.ts";
import type { Answer } from "./visit/answer.ts";
import { SealTask } from "./visit/seal-task.ts";
import type { Cause, Election, Surroundings } from "./visit/surroundings.ts";
import type { Task } from "./visit/task.ts";
import type { Peer, Try, Way } from "./visit/try.ts";

/** The task gives up first. This only frees a request whose task is asleep. */
const TIMEOUT = 3_600_000;

export type Made = { readonly kind: "made"; readonly ballot: Bytes; readonly sealer: Peer };

export type End = Made | Verdict | { readonly kind: "not-voted" };

/** What all of one client's tasks share. */
export interface ClientParts {
  readonly board: Board;
  readonly entrances: Entrances;
  readonly roundTrip: number;
  /** Every task that is under way, for any member. */
  readonly running: Set<TaskRunner<Task>>;
}

/** Who hears of a task. Each is told after the task itself. */
export interface Hooks
  extends Partial<Pick<Surroundings, "delayed" | "greeted" | "foundNoBallot" | "marked">> {
  sent?(request: Try): void;
  acked?(): void;
  /** There is no answer if the connection failed. */
  ended?(request: Try, answer: Answer | undefined): void;
  sawLights?(): void;
  /** After any event. */
  changed?(): void;
  /** Each post waits for this, and a verdict from it ends the task. */
  beforePost?(): Promise<Verdict | undefined>;
}

/** Runs one task in real time. MemberRequests has its cryptography. */
export class TaskRunner<T extends Task> implements Surroundings {
  readonly election: Election;
  readonly roundTrip: number;
  readonly draw = random;
  readonly now = now;
  readonly task: T;
  readonly result: Promise<End>;
  private readonly inFlight = new Map<Try, AbortController>();
  private give = (_: End) => {};
  private fail = (_: unknown) => {};
  private cancelAlarm = () => {};

  constructor(
    private readonly parts: ClientParts,
    private readonly page: MemberPage,
    readonly requests: MemberRequests,
    private readonly hooks: Hooks,
    newTask: (outside: Surroundings) => T,
  ) {
    this.election = page.election;
    this.roundTrip = parts.roundTrip;
    this.task = newTask(this);
    parts.running.add(this);
    this.result = new Promise<End>((give, fail) => {
      [this.give, this.fail] = [give, fail];
    }).finally(() => this.stop());
    this.tell((task) => task.wake());
  }

  /** Ends the task with no result. */
  stop(): void {
    this.parts.running.delete(this);
    this.task.end();
    this.cancelAlarm();
  }

  tell(news: (task: T) => void): void {
    if (!this.parts.running.has(this)) return;
    try {
      news(this.task);
      this.hooks.changed?.();
    } catch (error) {
      this.fail(error);
    }
  }

  /** A try that is under way may have a place in a line. She gives that up only if her link was lost. */
  tryNow(isReconnected: boolean): void {
    if (isReconnected || this.task.tries.length === 0) this.tell((task) => task.online());
  }

  send(request: Try): void {
    const own = new AbortController();
    this.inFlight.set(request, own);
    this.perform(request, own.signal).catch(this.fail);
  }

  private async perform(request: Try, signal: AbortSignal): Promise<void> {
    const { hooks } = this;
    // This also lets the task finish the step that asked.
    const verdict = await (request.question.kind === "post" && hooks.beforePost?.());
    if (signal.aborted) return;
    if (verdict) return this.give(verdict);
    const { path, body, check } = this.requests.make(request);
    const onBeat = (beat: Bytes) =>
      this.tell((task) => {
        task.acked(request, isWorking(request, beat));
        hooks.acked?.();
      });
    const coming = this.call(request.to, request.way, {
      path,
      body,
      timeout: TIMEOUT,
      signal,
      onBeat,
    });
    this.tell((task) => {
      task.sent(request);
      hooks.sent?.(request);
    });
    const reply = await coming;
    if (!this.inFlight.delete(request)) return;
    this.tell((task) => {
      if (reply.status === 0) {
        task.lost(request);
        return hooks.ended?.(request, undefined);
      }
      task.landed(request);
      const { answer, ticket, foundNoBallot } = check(reply);
      if (task instanceof SealTask && ticket) task.ticketed(ticket);
      if (task instanceof SealTask && foundNoBallot) task.foundNoBallot();
      task.answered(request, answer);
      hooks.ended?.(request, answer);
    });
  }

  call(to: Peer, way: Way, call: Omit<Call, "address">): Promise<Reply> {
    const { page } = this;
    const hasCastName = () => to.isAuthority && page.lights.hasCastName(to.number, now());
    return this.parts.entrances.send({ ...call, address: page.addressOf(to) }, way, hasCastName);
  }

  cancel(request: Try): void {
    this.inFlight.get(request)?.abort();
    this.inFlight.delete(request);
  }

  readLights(): void {
    const { board } = this.parts;
    this.page.readLights(board.network).then(
      ({ file, siteAnswered }) =>
        this.tell((task) => {
          task.lightsRead(file, siteAnswered);
          board.closes = this.page.lights.deadline(board.closes, now());
          this.hooks.sawLights?.();
        }),
      this.fail,
    );
  }

  forget(session: number): void {
    this.requests.sessions.delete(session);
  }

  marked(sealer: Peer, session: number): void {
    this.hooks.marked?.(sealer, session);
  }

  delayed(cause: Cause, quote: number): void {
    this.hooks.delayed?.(cause, quote);
  }

  greeted(ticket: Ticket): void {
    this.hooks.greeted?.(ticket);
  }

  foundNoBallot(): void {
    this.hooks.foundNoBallot?.();
  }

  made(ballot: Bytes, sealer: Peer): void {
    this.give({ kind: "made", ballot, sealer });
  }

  settled(verdict: Verdict): void {
    this.give(verdict);
  }

  notVoted(): void {
    this.give({ kind: "not-voted" });
  }

  wakeAt(time: number): void {
    this.cancelAlarm();
    this.cancelAlarm = onSilence(time - performance.timeOrigin, () => this.tell((it) => it.wake()));
  }

  deadline(): number {
    return this.parts.board.closes;
  }

  servers(authority: number): number[] {
    return this.page.servers(authority);
  }

  workers(replica: number): number {
    return at(this.parts.board.manifest.replicas, replica - 1).workers.length;
  }
}
