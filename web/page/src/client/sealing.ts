import type { Bytes } from "../protocol/bytes.ts";
import type { Verdict } from "./board.ts";
import { type Delay, Delays, type Line } from "./delays.ts";
import { MarkedSessions } from "./device-check.ts";
import type { MemberPage } from "./member-page.ts";
import type { MemberRequests } from "./member-requests.ts";
import { type ClientParts, type Hooks, type Made, TaskRunner } from "./task-runner.ts";
import { now } from "./timing.ts";
import type { Answer } from "./visit/answer.ts";
import type { KeptState } from "./visit/kept.ts";
import { SealTask } from "./visit/seal-task.ts";
import type { Surroundings } from "./visit/surroundings.ts";
import type { Task } from "./visit/task.ts";
import type { Peer, Try } from "./visit/try.ts";

/**
 * Whether her code is known not to have voted: "yes", or a look-up has "missed" and more follow, or
 * one is "awaited", or the servers are busy and she is to learn "later".
 */
export type Checked = "yes" | "missed" | "awaited" | "later";

/** What the page hears while her ballot is being made and posted. */
export interface Observer {
  /** Undefined when she can cast. */
  delayed(delay: Delay | undefined, line?: Line): void;
  checked?(checked: Checked): void;
  /** Whether some node says that it has her post, and awaits the board. */
  held?(isHeld: boolean): void;
  /** This later deadline is proven. */
  deadlineMoved(deadline: number): void;
  /** What the tab is to give back after a reload. */
  keep(kept: KeptState): void;
}

/** The member at the screen. */
export interface Visit {
  readonly member: number;
  readonly page: MemberPage;
  readonly observer: Observer;
  /** Tells the observer what has changed of the deadline, and of what she keeps. */
  report(): void;
}

const ENDED: Verdict = { kind: "ended" };

/** Her way from her code to a ballot, and what the page hears of it. */
export class Sealing {
  /** Her ballot once she has cast, or at any time the board's proof that none is needed. */
  readonly result: Promise<Made | Verdict>;
  readonly marks: MarkedSessions;
  /** The server that last gave her a greeting or masks. */
  server: Peer | undefined;
  private readonly runner: TaskRunner<SealTask>;
  private readonly delays: Delays;
  /** The authorities that have greeted her without a word from the board. */
  private readonly missed = new Set<number>();
  private replicas: TaskRunner<Task> | undefined;
  private checked: Checked | undefined;
  private isCast = false;

  /** `askReplicas` begins a look-up of her code at the board itself. */
  constructor(
    parts: ClientParts,
    private readonly visit: Visit,
    requests: MemberRequests,
    private readonly askReplicas: () => TaskRunner<Task>,
  ) {
    const { page, observer } = visit;
    const delays = new Delays(parts.board, page, (delay, line) => observer.delayed(delay, line));
    this.delays = delays;
    const hooks: Hooks = {
      sent: ({ isSibling }) => isSibling || delays.sent(),
      acked: () => delays.acked(),
      ended: (request, answer) => this.ended(request, answer),
      delayed: (cause, quote) => delays.delayed(cause, quote),
      greeted: (ticket) => delays.ticketed(ticket),
      sawLights: () => this.sawLights(),
      foundNoBallot: () => this.tellChecked("yes"),
      marked: (sealer, session) => this.marks.marked(sealer, session),
      changed: visit.report,
    };
    const newTask = (outside: Surroundings) => new SealTask(outside, page.kept, page.lights);
    this.runner = new TaskRunner(parts, page, requests, hooks, newTask);
    this.marks = new MarkedSessions(this.runner);
    // The page shows no ballot before the opening by her clock, unless the authorities say otherwise.
    if (Date.now() < page.election.opens) this.runner.tell((task) => task.lookUp());
    this.result = this.runner.result
      // One node can prove the close, but not that she has no ballot.
      .then((end) => (end.kind === "closed" || end.kind === "not-voted" ? ENDED : end))
      .finally(() => this.stop());
  }

  stop(): void {
    this.runner.stop();
    this.replicas?.stop();
    this.delays.stop();
  }

  nearEnd(): void {
    this.runner.tell((task) => task.nearEnd());
  }

  review(answers: boolean[]): void {
    this.runner.tell((task) => task.review(answers));
  }

  check(answers: boolean[], show: (mark: Bytes) => void): void {
    this.marks.begin(show);
    this.runner.tell((task) => task.check(answers));
  }

  cast(answers: boolean[]): void {
    // Her post finds an earlier ballot too.
    this.isCast = true;
    this.replicas?.stop();
    this.runner.tell((task) => task.cast(answers));
  }

  /** She wants to know now whether she has voted, whatever the crowd. */
  lookUp(): void {
    if (this.checked === "missed") this.turnToReplicas();
    this.runner.tell((task) => task.lookUp());
  }

  /** Her page may now sleep through the last minute, so she fetches her ticket. */
  beforeSleep(): void {
    if (!this.visit.page.kept.state.ticket) this.runner.tell((task) => task.lookUp());
  }

  private ended(request: Try, answer: Answer | undefined): void {
    const { task } = this.runner;
    this.delays.ended(request, answer);
    const isGreeting = answer?.kind === "greeted";
    if (isGreeting || (answer?.kind === "masks" && request.question.kind === "open")) {
      this.server = request.to;
      if (request.looksUp) this.tellChecked("missed");
    }
    if (!isGreeting || task.isChecked) return;
    // One of t is honest, so the board may be there for her alone. A crowd must not all go to it.
    const haveFailed = this.missed.add(request.to.number).size >= task.election.threshold;
    if (haveFailed && !task.isLoadProven(now())) this.turnToReplicas();
  }

  /** After an open whose look-up missed she says hello, as soon as that adds to no crowd. */
  private sawLights(): void {
    const { task } = this.runner;
    if (task.wantsCheck) return;
    if (this.checked !== "missed") this.tellChecked(task.isNearEnd ? "awaited" : "later");
    else if (!task.isLoadProven(now())) task.lookUp();
  }

  private turnToReplicas(): void {
    if (this.replicas || this.isCast) return;
    const { runner } = this;
    this.replicas = this.askReplicas();
    this.replicas.result.then((end) => {
      if (end.kind === "not-voted") runner.tell((task) => task.foundNoBallot());
      else if (end.kind !== "made") runner.settled(end);
    }, console.error);
  }

  private tellChecked(checked: Checked): void {
    if (this.checked === "yes" || this.checked === checked) return;
    this.checked = checked;
    if (checked === "yes") this.replicas?.stop();
    this.visit.observer.checked?.(checked);
  }
}
