import type { Answer } from "./answer.ts";
import { CHECKED_RESPOND, SEARCH_GAP } from "./member-times.ts";
import { SealSession, type Stage } from "./seal-session.ts";
import type { SealTask } from "./seal-task.ts";
import { SessionMasks } from "./session-masks.ts";
import { NEVER, type Peer, type Question, Try, type Way } from "./try.ts";

/** Adds them to the set, and says whether any was new. */
function grows(set: Set<number>, more: number[]): boolean {
  const { size } = set;
  for (const number of more) set.add(number);
  return set.size > size;
}

/**
 * Takes a member's sessions through their steps. It never chooses a node.
 *
 * - Every session that has had a commit holds her latest answers.
 * - The first seal ends all other sessions, and nothing but its own failure ends one before.
 * - In a device check one session at a time shows its mark, and only that one is sealed, once she
 *   has pressed Cast since.
 */
export class Sessions {
  isCast = false;
  /** All that she has tried. Any but the one that seals her ballot has failed her. */
  readonly sealers: number[] = [];
  private all: SealSession[] = [];
  private readonly maskLiars = new Set<number>();
  private readonly lyingSealers = new Set<number>();
  private answers: boolean[] | undefined;
  private isChecking = false;
  private opened = 0;

  constructor(private readonly task: SealTask) {}

  isLiar(authority: number): boolean {
    return this.maskLiars.has(authority) || this.lyingSealers.has(authority);
  }

  /** She is shown these answers. A check begins or ends only with a new commit. */
  review(shown: boolean[], checks: boolean): void {
    if (this.isCast) return;
    const mustRenew = checks || this.isChecking;
    this.isChecking = checks;
    this.choose(shown, mustRenew);
  }

  /** In a device check she presses Cast again if the session that she first cast was lost. */
  cast(chosen: boolean[]): void {
    if (!this.isCast) {
      this.isCast = true;
      this.choose(chosen, false);
    }
    for (const session of this.all) {
      session.isReleased = session.isShown;
      session.releasedAt = this.task.outside.now();
    }
    this.resendReleased();
  }

  private choose(chosen: boolean[], mustRenew: boolean): void {
    this.answers = chosen;
    const [first, ...others] = this.all.filter(
      ({ committed }) => committed && (mustRenew || String(committed) !== String(chosen)),
    );
    for (const session of others) this.leave(session);
    if (first) {
      first.masks.forgetWitnesses();
      this.open(first, "connected");
    }
    for (const session of this.all) if (session.stage === "all-masks") this.goOn(session);
  }

  /** Whether a session has come as far as it can until she does something. */
  get isOneReady(): boolean {
    return this.all.some(
      ({ stage, isReleased }) =>
        stage === "sealed" ||
        (stage === "all-masks" && !this.answers) ||
        (stage === "committed" && this.isChecking && !isReleased),
    );
  }

  get sealed(): SealSession | undefined {
    return this.all.find(({ stage }) => stage === "sealed");
  }

  /** The latest session that lacks a mask which she may not go without. */
  get lackingMasks(): SealSession | undefined {
    return this.all.filter(({ stage }) => stage === "some-masks").at(-1);
  }

  begin(sealer: Peer, way: Way): void {
    const masks = new SessionMasks(this.task.election, sealer.number, this.maskLiars);
    const session = new SealSession(sealer, masks);
    this.sealers.push(sealer.number);
    this.all.push(session);
    this.open(session, way);
  }

  private open(session: SealSession, way: Way): void {
    const { election, kept } = this.task;
    const without = session.masks.unwanted;
    if (without.length > election.maxAbsent || without.includes(session.sealer.number)) {
      this.leave(session);
      return;
    }
    this.forget(session);
    session.number = ++this.opened;
    session.stage = "nothing";
    session.committed = undefined;
    session.isShown = false;
    session.isReleased = false;
    const { ticket } = kept.state;
    const open = { session: session.number, without, ticket, ahead: !this.isCast };
    this.ask(session, session.sealer, { kind: "open", ...open }, way);
  }

  /** It takes the place of the last helper, since a session takes masks from one at a time. */
  fetch(session: SealSession, helper: Peer): void {
    session.masks.asks(helper.number);
    const wanted = session.masks.needed;
    this.ask(session, helper, { kind: "fetch", session: session.number, wanted }, "first");
  }

  private ask(session: SealSession, to: Peer, question: Question, way: Way): void {
    this.task.leave((one) => one === session.request);
    const looksUp = question.kind === "open" && !this.isCast && !this.task.isChecked;
    session.request = new Try(to, question, way, looksUp);
    session.request.isHeard = way === "connected";
    this.task.start(session.request);
  }

  /** Takes a session's answer, if any came. It says whether she has collected a word that she needs. */
  take(ended: Try, answer: Answer | undefined): boolean {
    const { question } = ended;
    const session = this.sessionOf(ended);
    if (question.kind === "fetch") {
      // A helper's failure costs her only that helper.
      if (answer?.kind !== "masks") return false;
      session.masks.take(ended.to.number, question.wanted, answer);
      this.haveMasks(session);
      return true;
    }
    const took = this.task.outside.now() - ended.sentAt - this.task.way(ended.way);
    session.slowest = Math.max(session.slowest, took);
    if (answer?.kind === "masks" && question.kind === "open") {
      const next = session.masks.opened(question.without, answer);
      if (next === "go-on") this.haveMasks(session);
      else if (next === "open-again") this.open(session, "connected");
      else this.leave(session);
    } else if (answer?.kind === "wrong-masks" && grows(this.maskLiars, answer.liars)) {
      this.open(session, "connected");
    } else if (answer?.kind === "committed") {
      this.reach(session, "committed");
    } else if (answer?.kind === "sealed") {
      session.ballot = answer.ballot;
      session.stage = "sealed";
      this.leaveAllBut(session);
    } else if (answer || !session.isReleased) {
      // A second mark would fail an honest device, so a cast session outlives a lost request.
      this.leave(session);
    }
    return answer?.kind === "sealer-lied" && grows(this.lyingSealers, [session.sealer.number]);
  }

  sessionOf(sent: Try): SealSession {
    const session = this.all.find(({ request }) => request === sent);
    if (session === undefined) throw new Error("a request has no session");
    return session;
  }

  private haveMasks(session: SealSession): void {
    this.reach(session, session.masks.needed.length === 0 ? "all-masks" : "some-masks");
  }

  private reach(session: SealSession, stage: Stage): void {
    session.stage = stage;
    this.goOn(session);
  }

  private goOn(session: SealSession): void {
    const { answers } = this;
    const step = { session: session.number, ahead: !this.isCast };
    if (session.stage === "all-masks" && answers && !session.committed) {
      session.committed = answers;
      this.ask(session, session.sealer, { kind: "commit", answers, ...step }, "connected");
    } else if (session.stage === "committed" && (!this.isChecking || session.isReleased)) {
      this.ask(session, session.sealer, { kind: "respond", ...step }, "connected");
    }
  }

  /** In a device check, sends the cast session's respond if none is under way. */
  resendReleased(): void {
    const session = this.all.find((one) => one.isReleased && this.isIdle(one));
    if (session) this.goOn(session);
  }

  /** In a device check, shows the next mark if that is due. It says when to ask again. */
  showMark(now: number): number {
    const next = this.all.find(({ stage, isReleased }) => stage === "committed" && !isReleased);
    if (!this.isChecking || next === undefined || next.isShown) return NEVER;
    const cast = this.all.find(({ isReleased }) => isReleased);
    const keptUntil = cast?.request ? this.keepCast(cast, cast.request, now) : now;
    if (keptUntil > now) return keptUntil;
    next.isShown = true;
    this.leaveAllBut(next);
    this.task.outside.marked(next.sealer, next.number);
    return NEVER;
  }

  /** Goes on with the session that she has cast, and says until when at least. */
  private keepCast(cast: SealSession, respond: Try, now: number): number {
    if (!this.isIdle(cast)) return respond.hasLanded ? NEVER : respond.sentAt + CHECKED_RESPOND;
    const givenUpAt = cast.releasedAt + CHECKED_RESPOND;
    const resendAt = respond.sentAt === NEVER ? now : respond.sentAt + SEARCH_GAP;
    if (now >= givenUpAt || now < resendAt) return Math.min(givenUpAt, resendAt);
    this.goOn(cast);
    return NEVER;
  }

  /** Ends the sessions whose open was given up, as when another node spoke first. */
  sweep(): void {
    for (const one of this.all) if (one.stage === "nothing" && this.isIdle(one)) this.leave(one);
  }

  leaveAllBut(kept: SealSession | undefined): void {
    for (const one of this.all) if (one !== kept) this.leave(one);
  }

  leave(session: SealSession): void {
    this.task.leave((one) => one === session.request);
    this.forget(session);
    this.all = this.all.filter((one) => one !== session);
  }

  private forget({ number }: SealSession): void {
    if (number !== 0) this.task.outside.forget(number);
  }

  private isIdle({ request }: SealSession): boolean {
    return !this.task.tries.some((one) => one === request);
  }
}
