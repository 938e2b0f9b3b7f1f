import { at } from "../../protocol/bytes.ts";
import type { LightFile } from "../../protocol/lights/light.ts";
import type { LightView } from "../../protocol/lights/light-view.ts";
import type { Verdict } from "../board.ts";
import type { Answer } from "./answer.ts";
import type { Kept } from "./kept.ts";
import {
  CROWD,
  FIRST_GAP,
  LEAST_ROUND_TRIP,
  LIGHTS_LAG,
  LIGHTS_WAIT,
  LONGEST_ROUND_TRIP,
  READING_GAP,
  UNHEARD_LIFE,
  WATCH_GAP,
} from "./member-times.ts";
import type { Rotation } from "./rotation.ts";
import type { Cause, Election, Surroundings } from "./surroundings.ts";
import { NEVER, type Peer, server, type Try, type Way, worker } from "./try.ts";

/** A new connection's first answer takes so many round trips: TCP, TLS and the request. */
const TRIPS_TO_CONNECT = 3;

/** Where no lights show which of an organisation's processes run, she asks up to so many at once. */
export const PROCESSES_AT_ONCE = 16;

const LONG_AGO = Number.NEGATIVE_INFINITY;

const PROGRESS: Answer["kind"][] = ["greeted", "masks", "no-ballot", "settled"];

/**
 * Something that a member needs from any one of several nodes. It has one rule for trying another:
 * when all her tries are overdue, she starts one more. She never gives up.
 *
 * - An overdue try runs on, since its node may be only slow.
 * - A node's first word ends her tries that have had none. Later words end nothing.
 * - Load lengthens what she allows only as far as t authorities' lights prove it.
 */
export abstract class Task {
  readonly election: Election;
  /** Those that have no answer yet, the oldest first. */
  tries: Try[] = [];
  private lightsAskedAt = LONG_AGO;
  private lightsReadAt = LONG_AGO;
  private lightsAwaitedUntil = 0;
  private isReadingLights = false;
  private isSiteLost = false;
  private neededAt = LONG_AGO;
  private heardAt = LONG_AGO;
  private wakeAt = NEVER;
  private ended = false;

  constructor(
    readonly outside: Surroundings,
    readonly kept: Kept,
    protected readonly lights: LightView,
  ) {
    this.election = outside.election;
  }

  /** Does what needs no new node, and gives the next time at which there is more of that. */
  protected abstract update(now: number): number;

  /** Whether she awaits anything from the nodes. */
  protected abstract get hasNeed(): boolean;

  /** Whether she may soon need the lights, though she awaits nothing just now. */
  protected abstract get keepsWatch(): boolean;

  /** When a try that has left is overdue, not counting load. */
  protected abstract dueAt(sent: Try, now: number): number;

  /** When it is overdue whatever the load. */
  protected latestDueAt(_sent: Try, _now: number): number {
    return NEVER;
  }

  /** Starts one more try if she may, and gives the earliest time at which to ask again. */
  protected abstract tryAnother(now: number): number;

  /** Takes a try's answer, if it ended with one. */
  protected abstract take(ended: Try, answer: Answer | undefined): void;

  /** She has read the lights, or failed to. */
  protected abstract sawLights(now: number): void;

  protected abstract rotationOf(node: Peer): Rotation;

  /** Call it to begin, and then as `Surroundings.wakeAt` asks. */
  wake(): void {
    this.wakeAt = NEVER;
    this.proceed();
  }

  /** A site that answers at all, if only that it has no such file, shows that she is online. */
  lightsRead(file: LightFile | undefined, siteAnswered: boolean): void {
    const now = this.outside.now();
    this.isReadingLights = false;
    this.lightsReadAt = now;
    this.lightsAwaitedUntil = 0;
    if (file) this.lights.take(file, now);
    if (this.isSiteLost && siteAnswered) this.startGapsAfresh();
    this.isSiteLost = !siteAnswered;
    if (this.ended) return;
    this.sawLights(now);
    this.proceed();
  }

  /** Her device says that it is back online. Nothing that she sent before can be counted on. */
  online(): void {
    this.leave((one) => !one.isHeard);
    for (const one of this.tries) one.isWrittenOff = true;
    this.startGapsAfresh();
    this.proceed();
  }

  /** The request has left her device. */
  sent(request: Try): void {
    request.sentAt = this.outside.now();
    this.proceed();
  }

  /** The node holds the request, or still does. One that is not `working` lacks the masks or the board. */
  acked(request: Try, working: boolean): void {
    request.acks++;
    request.lastAckAt = this.outside.now();
    if (!this.tries.includes(request) || request.ackedAt !== NEVER) return;
    request.ackedAt = this.outside.now();
    request.isWrittenOff = !working;
    this.hear(request, working);
    this.proceed();
  }

  /** The answer has come, and her device is checking it. */
  landed(request: Try): void {
    request.hasLanded = true;
  }

  /** The answer, once her device has checked it. */
  answered(request: Try, answer: Answer): void {
    if (!this.remove(request)) return;
    this.hear(request, PROGRESS.includes(answer.kind));
    this.take(request, answer);
    this.proceed();
  }

  /** The connection failed, and no answer will come. */
  lost(request: Try): void {
    if (!this.remove(request)) return;
    this.take(request, undefined);
    this.proceed();
  }

  /** She walks away, or has what she came for. */
  end(): void {
    this.ended = true;
    this.leave(() => true);
  }

  start(request: Try): Try {
    this.tries.push(request);
    this.outside.send(request);
    return request;
  }

  /** Ends those tries, and says whether there were any. */
  leave(which: (one: Try) => boolean): boolean {
    const left = this.tries.filter(which);
    for (const one of left) {
      this.remove(one);
      this.outside.cancel(one);
    }
    return left.length > 0;
  }

  /** Starts what is due, and sets her alarm. */
  protected proceed(): void {
    const now = this.outside.now();
    for (const one of [...this.tries]) {
      if (now >= one.endsAt && this.leave((other) => other === one)) this.take(one, undefined);
    }
    if (this.ended) return;
    let next = Math.min(this.update(now), this.watchLights(now));
    while (!this.ended && this.hasNeed) {
      const overdue = this.tries.map((one) => this.overdueAt(one, now));
      const allOverdueAt = Math.max(this.lightsAwaitedUntil, ...overdue);
      const nextTryAt = allOverdueAt > now ? allOverdueAt : this.tryAnother(now);
      if (nextTryAt > now) {
        next = Math.min(next, nextTryAt);
        break;
      }
    }
    next = Math.min(next, ...this.tries.map((one) => one.endsAt));
    if (this.ended || next >= this.wakeAt) return;
    this.wakeAt = next;
    this.outside.wakeAt(next);
  }

  private remove(request: Try): boolean {
    const had = this.tries.includes(request);
    this.tries = this.tries.filter((one) => one !== request);
    return had;
  }

  private overdueAt(one: Try, now: number): number {
    const { isAuthority, number } = one.to;
    if (one.sentAt === NEVER || one.hasLanded) return NEVER;
    if (one.isWrittenOff || (isAuthority && this.lights.isOut(number, now))) return 0;
    if (isAuthority && this.lights.isFresh(now)) {
      const servers = this.outside.servers(number);
      const server = at(servers, one.to.index % servers.length);
      const load = this.load(one, server, now);
      // She is ahead of a newcomer. So if a line has gone and she is not served, she is not in it.
      const asNewcomer = now - one.sentAt + load + LIGHTS_LAG;
      const allowed = Math.max(load, Math.min(one.forLoad, asNewcomer));
      // A server that has stopped loses its light long before busy peers name it.
      one.forLoad = this.lights.isLit(number, server, now) ? allowed : 0;
    }
    return Math.min(this.dueAt(one, now) + one.forLoad, this.latestDueAt(one, now));
  }

  private load({ to, isHeard }: Try, server: number, now: number): number {
    const proven = this.lights.provenWait(now);
    if (proven === 0) return 0;
    const own = this.lights.line(to.number, server, now);
    // Once it has let her in, its own line is no reason to be slower than the others.
    const line = isHeard ? Math.min(own, this.lights.provenLine(now)) : own;
    return Math.min(2 * line + LIGHTS_LAG, 2 * proven);
  }

  /** Reads the lights if that is due, and says when it next is. */
  private watchLights(now: number): number {
    if (this.hasNeed) this.neededAt = now;
    if (this.isReadingLights) return NEVER;
    const isClose = this.hasNeed || (this.keepsWatch && now - this.neededAt < READING_GAP);
    const dueAt = this.lightsAskedAt + (isClose ? WATCH_GAP : READING_GAP);
    if (now < dueAt) return dueAt;
    if (now - this.lightsReadAt > LIGHTS_LAG && this.tries.length === 0) {
      this.lightsAwaitedUntil = now + this.way("in-line") + LIGHTS_WAIT;
    }
    this.lightsAskedAt = now;
    this.isReadingLights = true;
    this.outside.readLights();
    return NEVER;
  }

  private hear(request: Try, isProgress: boolean): void {
    this.heardAt = this.outside.now();
    this.rotationOf(request.to).answeredBy(request.to.number);
    if (request.isHeard) return;
    request.isHeard = true;
    request.forLoad = 0;
    if (isProgress) this.leave((one) => !one.isHeard && !one.hasLanded);
  }

  private startGapsAfresh(): void {
    const { sealers, carriers, replicas } = this.kept;
    for (const rotation of [sealers, carriers, replicas]) rotation.startAfresh();
  }

  protected settle(verdict: Verdict): void {
    this.end();
    this.outside.settled(verdict);
  }

  /** She never has two tries at one organisation that both await its first word. */
  protected awaitsWordOf(isAuthority: boolean, number: number): boolean {
    return this.tries.some(
      ({ isHeard, to }) => !isHeard && to.isAuthority === isAuthority && to.number === number,
    );
  }

  /** She turns to that authority. This gives the server. */
  protected turnToServer(authority: number, rotation: Rotation, now: number): Peer {
    const servers = this.outside.servers(authority);
    const usual = servers.indexOf(this.lights.server(authority, now));
    const isLit = this.lights.isFresh(now);
    return server(authority, rotation.turnTo(authority, usual, isLit, servers.length));
  }

  protected turnToWorker(replica: number): Peer {
    const workers = this.outside.workers(replica);
    const usual = Math.floor(this.kept.state.place * workers);
    return worker(replica, this.kept.replicas.turnTo(replica, usual, false, workers));
  }

  /** The milliseconds that such a request and its answer spend on the way. */
  way(way: Way): number {
    const trip = Math.min(Math.max(this.outside.roundTrip, LEAST_ROUND_TRIP), LONGEST_ROUND_TRIP);
    return way === "connected" ? trip : TRIPS_TO_CONNECT * trip;
  }

  protected isCrowded(now: number): boolean {
    return this.lights.provenWait(now) >= CROWD;
  }

  protected isBoardSlow(now: number): boolean {
    return this.lights.provenBoard(FIRST_GAP, now) > FIRST_GAP;
  }

  isLoadProven(now: number): boolean {
    return this.isCrowded(now) || this.isBoardSlow(now);
  }

  /** Tells her of this, unless nothing answers her at all. Her own link is then the likely cause. */
  protected blame(cause: Cause, now: number): void {
    const isCutOff = this.isSiteLost && now - this.heardAt > UNHEARD_LIFE;
    this.outside.delayed(isCutOff ? "NO_CONNECTION" : cause, -1);
  }
}
