import type { Ticket } from "../../protocol/line.ts";
import type { Answer } from "./answer.ts";
import { KnownHours } from "./known-hours.ts";
import {
  ACK,
  FIRST_GAP,
  LIGHTS_LAG,
  LONGEST_GAP,
  LOOK_UP,
  QUICK_STEP,
  STEP,
} from "./member-times.ts";
import type { Rotation } from "./rotation.ts";
import { Sessions } from "./sessions.ts";
import { enough } from "./surroundings.ts";
import { PROCESSES_AT_ONCE, Task } from "./task.ts";
import { NEVER, type Peer, server, Try } from "./try.ts";

/**
 * A member's way to a ballot. She connects near the end of the paper, once a server calls her, and
 * has a ballot sealed while she reviews. The task gives up only one ballot, and only once she has
 * pressed Cast.
 *
 * Her sealer is the first of her own random order that works. Nothing that an authority says of
 * itself moves it forward, since receipt-freeness rests on that.
 */
export class SealTask extends Task {
  isNearEnd = false;
  isChecked = false;
  /** Whether she says hello until she is checked. Otherwise her open is to check it. */
  wantsCheck = false;
  private readonly hours = new KnownHours(this.outside, this.kept, this.lights);
  private readonly sessions = new Sessions(this);
  private readonly sayUnrecognised = new Set<number>();
  private need: "nothing" | "hello" | "session" = "nothing";
  private needSince = 0;
  private checkAgainAt = 0;
  private hasSeenLights = false;
  /** The authority that first greeted her. */
  private greeter: number | undefined;
  private unansweredTries = 0;

  /** Two questions are left. */
  nearEnd(): void {
    this.wantSession();
    this.proceed();
  }

  /** She is shown these answers. She may still change them. */
  review(shown: boolean[]): void {
    this.wantSession();
    this.sessions.review(shown, false);
    this.proceed();
  }

  /** The same in a device check. Each call brings a new marked session. */
  check(shown: boolean[]): void {
    this.wantSession();
    this.sessions.review(shown, true);
    this.proceed();
  }

  /** She presses Cast. Nothing changes her answers afterwards. */
  cast(chosen: boolean[]): void {
    this.wantSession();
    this.sessions.cast(chosen);
    this.proceed();
  }

  /** She wants to know now whether her code has voted, however busy the servers are. */
  lookUp(): void {
    this.wantsCheck = true;
    this.proceed();
  }

  /** An answer has brought this ticket, which is hers. Call it before `answered`. */
  ticketed(ticket: Ticket): void {
    if (this.hours.ticketed(ticket, this.outside.now())) this.kept.sealers.refund();
    this.outside.greeted(ticket);
  }

  /** An answer says that the board was asked, and has no ballot of hers. Call it likewise. */
  foundNoBallot(): void {
    if (this.isChecked) return;
    this.isChecked = true;
    this.outside.foundNoBallot();
  }

  override end(): void {
    super.end();
    this.sessions.leaveAllBut(undefined);
  }

  /** She opens where she was greeted, or where her latest hello has its place in the line. */
  private wantSession(): void {
    const { sealers, state } = this.kept;
    if (this.isNearEnd) return;
    this.isNearEnd = true;
    for (const { to } of this.tries) if (to.isAuthority) sealers.putFirst(to.number);
    const saidHello = this.leave(() => true);
    if (this.greeter) sealers.putFirst(this.greeter);
    if (state.since !== undefined) return;
    state.since = this.outside.now();
    if (saidHello || this.greeter) sealers.startAfresh();
  }

  private get since(): number {
    return this.kept.state.since ?? NEVER;
  }

  protected update(now: number): number {
    const { sessions, hours, kept } = this;
    sessions.sweep();
    const { sealed } = sessions;
    if (sealed && sessions.isCast) {
      kept.carriers.putLast(sealed.masks.lacking);
      kept.carriers.putLast(sessions.sealers);
      this.end();
      this.outside.made(sealed.ballot, sealed.sealer);
      return NEVER;
    }
    const markAt = sessions.showMark(now);
    const checkAt = this.wantsCheck && !this.isChecked ? this.checkAgainAt : NEVER;
    const before = this.need;
    if (this.isNearEnd && !sessions.isOneReady) this.need = "session";
    else {
      const wantsHello = now >= checkAt || hours.wantsHello(now);
      this.need = wantsHello && !sessions.isCast ? "hello" : "nothing";
    }
    if (this.need !== before) {
      this.needSince = now;
      this.leave((one) => !one.isHeard && !one.hasLanded);
    }
    return Math.min(markAt, now < checkAt ? checkAt : NEVER, hours.ticketAt(now));
  }

  protected get hasNeed(): boolean {
    return this.need !== "nothing";
  }

  protected get keepsWatch(): boolean {
    return this.isNearEnd;
  }

  protected rotationOf(node: Peer): Rotation {
    return node.isAuthority ? this.kept.sealers : this.kept.replicas;
  }

  /** Only the lights that she finds on arrival decide her hello, or all readers would come at once. */
  protected sawLights(now: number): void {
    const { lights } = this;
    this.hours.sawLights(now);
    this.wantsCheck ||= !this.hasSeenLights && (lights.isQuiet(now) || !lights.isFresh(now));
    this.hasSeenLights = true;
    if (this.need === "session" && this.isCrowded(now)) {
      this.outside.delayed("IN_LINE", Math.max(0, lights.provenWait(now) - (now - this.since)));
    }
  }

  protected dueAt(sent: Try, now: number): number {
    if (sent.ackedAt !== NEVER) return sent.ackedAt + STEP;
    const isLit = this.lights.isFresh(now);
    const usual = this.way(sent.way) + this.answersWithin(sent, isLit);
    if (sent.isHeard) return sent.sentAt + usual;
    if (isLit) {
      const awaitsLights = !this.sessions.isCast || this.isSecondSilence(sent, now);
      return sent.sentAt + Math.max(usual, awaitsLights ? LIGHTS_LAG : 0);
    }
    // With no lights her own wait is her only measure of the line. She allows 3/5 of it on top.
    const waited = Math.max(0, sent.sentAt - this.needSince);
    const withLoad = Math.min(Math.floor((5 * usual + 3 * waited) / 2), LONGEST_GAP);
    return sent.sentAt + Math.max(usual, withLoad);
  }

  private answersWithin(sent: Try, isLit: boolean): number {
    const { question, isHeard } = sent;
    if ((question.kind === "commit" || question.kind === "respond") && this.sessions.isCast) {
      return Math.min(Math.max(2 * this.sessions.sessionOf(sent).slowest, QUICK_STEP), STEP);
    }
    if (question.kind === "open" && !question.ahead) return ACK;
    if (question.kind === "hello" || question.kind === "look-up") return LOOK_UP;
    return question.kind === "open" && !isHeard && isLit ? LOOK_UP : STEP;
  }

  /** Two servers that are silent since Cast may be a crowd that the lights do not show yet. */
  private isSecondSilence(sent: Try, now: number): boolean {
    const earlier = this.tries.slice(0, this.tries.indexOf(sent));
    return earlier
      .filter(({ question }) => question.kind === "open" && !question.ahead)
      .some(({ isHeard, to }) => !isHeard && !this.lights.isOut(to.number, now));
  }

  /** While she needs a ticket, she leaves herself the time to reach an honest server. */
  protected override latestDueAt(sent: Try, now: number): number {
    const left = this.hours.msLeft(now) + now - sent.sentAt;
    if (left <= 0 || !this.mustHurry(now)) return NEVER;
    const share = Math.floor(left / enough(this.election));
    return sent.sentAt + Math.max(this.way(sent.way) + ACK, share);
  }

  protected tryAnother(now: number): number {
    const { sealers } = this.kept;
    if (now < sealers.nextTryAt()) return sealers.nextTryAt();
    const hasStarted =
      (this.need === "session" && this.askHelper(now)) || this.askReplica(now) || this.ask(now);
    if (hasStarted && sealers.isPastQuick && !this.isCrowded(now) && !this.hours.isRefused) {
      this.blame("TOO_FEW_AUTHORITIES", now);
    }
    return hasStarted ? now : NEVER;
  }

  /** Each honest helper brings the mask or is one more witness, so liars cannot stop her. */
  private askHelper(now: number): boolean {
    const session = this.sessions.lackingMasks;
    if (session === undefined) return false;
    const { masks } = session;
    const [helper] = this.kept.sealers
      .among((j) => masks.couldHelp(j) && !this.lights.isOut(j, now))
      .sort((a, b) => masks.rankAsHelper(a) - masks.rankAsHelper(b));
    if (helper === undefined) {
      this.kept.sealers.putLast(masks.lacking);
      this.sessions.leave(session);
      return this.askHelper(now);
    }
    this.sessions.fetch(session, this.spendOn(helper, now));
    return true;
  }

  /** The authorities may have been switched off. Any one replica can prove the close. */
  private askReplica(now: number): boolean {
    const [replica] = this.kept.replicas.among((r) => !this.awaitsWordOf(false, r));
    const isDue = this.hours.seemsClosed
      ? this.unansweredTries >= enough(this.election)
      : this.unansweredTries >= this.election.authorities && !this.lights.isFresh(now);
    if (!isDue || replica === undefined) return false;
    this.unansweredTries = 0;
    const worker = this.turnToWorker(replica);
    this.kept.sealers.spend(now, this.outside.draw);
    this.start(new Try(worker, { kind: "look-up" }, "in-line"));
    return true;
  }

  private ask(now: number): boolean {
    const { sessions } = this;
    const { sealers, state } = this.kept;
    this.leave((one) => one.isSibling && !one.hasLanded);
    const opens = this.need === "session";
    const order = sealers.among((j) => !this.awaitsWordOf(true, j) && !sessions.isLiar(j));
    const called =
      this.lights.called(order, opens ? this.since : this.needSince, now) ??
      (this.mustHurry(now) ? order[0] : undefined);
    if (called === undefined) {
      state.hasWaited ||= opens && this.isCrowded(now);
      return false;
    }
    const searches = !this.lights.isFresh(now) && sealers.isUnanswered(called);
    const to = this.spendOn(called, now);
    if (opens) {
      state.hasWaited ||= sealers.isPastQuick;
      sessions.resendReleased();
      sessions.begin(to, sessions.isCast && !state.hasWaited ? "first" : "in-line");
    } else this.start(new Try(to, { kind: "hello" }, "in-line", !this.isChecked));
    if (searches) this.greetSiblings(to);
    return true;
  }

  /** With no lights, only their answers can show which of a silent authority's servers run. */
  private greetSiblings(first: Peer): void {
    const { length } = this.outside.servers(first.number);
    for (let i = 1; i < Math.min(length, PROCESSES_AT_ONCE); i++) {
      const sibling = server(first.number, (first.index + i) % length);
      this.kept.sealers.turnToChosen(sibling, false);
      this.start(new Try(sibling, { kind: "hello" }, "in-line")).isSibling = true;
    }
  }

  /** An honest server that has had a line in the last minute will want no ticket. */
  private mustHurry(now: number): boolean {
    return (
      this.hours.needsTicket(now) &&
      !(this.lights.agreedWait(now) >= LIGHTS_LAG && this.hours.areLightsOfLastMinute(now))
    );
  }

  private spendOn(authority: number, now: number): Peer {
    const to = this.turnToServer(authority, this.kept.sealers, now);
    this.kept.sealers.spend(now, this.outside.draw);
    this.unansweredTries++;
    return to;
  }

  protected take(ended: Try, answer: Answer | undefined): void {
    const { to, question } = ended;
    if (
      answer?.kind === "settled" ||
      (answer?.kind === "refused" && answer.verdict.kind === "closed")
    ) {
      this.settle(answer.verdict);
      return;
    }
    let isNewWord = answer !== undefined && this.note(to, answer);
    if (ended.isSibling && answer?.kind === "greeted" && this.need === "session") {
      this.sessions.begin(to, "connected");
    }
    if ("session" in question && this.sessions.take(ended, answer)) isNewWord = true;
    if (isNewWord) this.kept.sealers.refund();
  }

  /** Notes what an answer says beside any session, and whether that is a word that she must collect. */
  private note({ isAuthority, number }: Peer, answer: Answer): boolean {
    const { kind } = answer;
    if (kind === "greeted" || kind === "masks") this.unansweredTries = 0;
    if (kind === "greeted") {
      this.greeter ??= number;
      // The board is slow, and another server would find it so too.
      this.checkAgainAt = this.outside.now() + FIRST_GAP;
    } else if (kind === "no-ballot") {
      this.foundNoBallot();
      return true;
    } else if (kind === "out-of-hours" && isAuthority) {
      return this.hours.refusedBy(number, answer.early);
    } else if (kind === "unrecognised" && isAuthority && !this.sayUnrecognised.has(number)) {
      const isAgreed = this.sayUnrecognised.add(number).size >= this.election.threshold;
      if (isAgreed) this.outside.delayed("CODE_NOT_RECOGNISED", -1);
    }
    return false;
  }
}
