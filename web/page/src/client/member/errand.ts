import {
  BEAT_SLACK,
  FIRST_BEAT,
  GIVE_UP,
  LEAST_PATIENCE,
  LONGEST_ABSENCE,
  LONGEST_ROUND_TRIP,
  PATIENT_ROUND_TRIPS,
  PROBE_MOVING,
  PROBE_STALLED,
  PROOF_DUE,
  READERS_PATIENCE,
  SHORTEST_ABSENCE,
  TICK,
} from "../../protocol/casting-limits.ts";
import { type Beat, NOT_MOVING } from "../../protocol/line.ts";
import type { Verdict } from "../board.ts";
import { Ask, NEVER, type Peer, type Question } from "./ask.ts";
import { Reserves } from "./reserves.ts";
import { Siblings } from "./siblings.ts";
import type { Standing } from "./standing.ts";
import { type Answer, type Cause, FAILED, type Sizes, type World } from "./world.ts";

/** Where a member stands with one node. */
export class Place {
  /** What she is waiting for here, if anything. */
  ask: Ask | undefined;
  /** When the server began to hold that request in its line. */
  heldSince = NEVER;
  /** When she is to ask the same again, if the server sent her away. */
  returnAt = NEVER;
  /** Whether the node has said anything to her here. */
  hasSpoken = false;
  /** Whether the server must prove a line if it holds her request. */
  owesProof = false;
  /** Whether her next try waits for this place. If not, she keeps it only in case it answers. */
  isReliedOn = true;
  /** How long after a held request she expects its first beat. */
  beatsWithin = GIVE_UP;
  /** How long after that beat she expects the answer or the proof. */
  provesWithin = PROOF_DUE;

  constructor(readonly peer: Peer) {}
}

/**
 * The least silence after which she tries another node as well. A live node that holds her request
 * says nothing until its first beat.
 */
export const patienceOn = (roundTrip: number) =>
  Math.max(
    LEAST_PATIENCE,
    PATIENT_ROUND_TRIPS * Math.min(roundTrip, LONGEST_ROUND_TRIP) + FIRST_BEAT + TICK,
  );

/** How soon a beat that is sent at once should come, on an open connection. */
export const beatsWithin = (roundTrip: number) =>
  roundTrip + Math.max(BEAT_SLACK, Math.floor(roundTrip / 2));

/** How soon after that beat the answer or a proof should come. */
export const provesWithin = (beat: number) => Math.max(PROOF_DUE, 2 * beat);

const CAUSES: Record<Exclude<Beat["cause"], "WORK">, Cause> = {
  CROWD: "IN_LINE",
  AUTHORITIES: "TOO_FEW_AUTHORITIES",
  BOARD: "BOARD_IS_SLOW",
  EARLY: "AUTHORITIES_SAY_EARLY",
  LATE: "AUTHORITIES_SAY_CLOSED",
};

/**
 * Something that a member needs from any one of several nodes. She holds one place, and more
 * only while she doubts the first. Her new places keep to the pace in her Standing. She never
 * gives up.
 */
export abstract class Errand<P extends Place = Place> {
  protected readonly sizes: Sizes;
  /** The older first. */
  protected places: P[] = [];
  /** Places that she no longer counts on or hangs up on, since each may yet serve her. */
  protected parked: P[] = [];
  protected readonly reserves: Reserves<P>;
  protected readonly sayEarly = new Set<number>();
  private readonly siblings: Siblings;
  private readonly sayLate = new Set<number>();
  private leastPatience: number;
  private patience: number;
  private wakeAt = NEVER;
  private ended = false;

  constructor(
    protected readonly world: World,
    protected readonly standing: Standing,
    protected readonly member: number,
    mostCalls: number,
  ) {
    this.sizes = world.sizes;
    this.reserves = new Reserves(world);
    this.siblings = new Siblings(world, mostCalls);
    this.leastPatience = patienceOn(world.roundTrip);
    this.patience = this.leastPatience;
  }

  /** How many of the nodes that she tries are sure to include an honest one. */
  protected abstract enoughNodes(): number;

  /** Whether nothing that she needs soon depends on her requests. */
  protected hasTime(): boolean {
    return false;
  }

  /** Takes a new place, or has an old one ask a new node. It costs one connection. */
  protected abstract connect(): void;

  /** Whether a place can go no further without a new connection. */
  protected abstract needsConnection(): boolean;

  /** When she next turns to other servers without waiting out her patience. */
  protected abstract hedgeAt(): number;

  protected abstract hedge(): void;

  /** The server shows that it holds her at this place. */
  protected abstract held(place: P): void;

  protected abstract take(place: P, ask: Ask, answer: Answer): void;

  /** One of the Siblings of a process that said nothing has answered this call. */
  protected abstract found(call: Ask, answer: Answer): void;

  /** Call it to begin, and then as World.wakeAt asks. */
  wake(): void {
    const now = this.world.now();
    const overslept = now - this.wakeAt > this.leastPatience;
    this.wakeAt = NEVER;
    for (const place of this.allPlaces) {
      const { ask } = place;
      if (ask === undefined) continue;
      if (overslept) ask.excuse(now);
      if (now >= this.failsAt(place)) {
        this.world.cancel(ask);
        this.finish(place, ask, FAILED);
      }
    }
    this.proceed();
  }

  /**
   * Her next try waits for no gap. After a loss of her own connection her pace starts afresh, since
   * the tries that failed said nothing of the servers.
   */
  tryNow(isReconnected: boolean): void {
    if (isReconnected) {
      this.standing.renew(this.world.now(), 0);
      this.standing.forgetTries();
    } else this.standing.endGap(this.world.now());
    this.proceed();
  }

  /** Whether this request is to be sent again, if no reply has come. */
  repeats(_: Ask): boolean {
    return false;
  }

  /** The request is on the wire. */
  sent(ask: Ask): void {
    ask.sent(this.world.now());
    this.patience = this.standing.patience(this.leastPatience, this.world.now());
    this.proceed();
  }

  beat(ask: Ask, beat: Beat): void {
    const place = this.placeOf(ask);
    if (place === undefined) return;
    this.hold(place, ask, beat);
    this.proceed();
  }

  /** These authorities have lately signed that they hold requests like this one. */
  vouched(ask: Ask, authorities: number[]): void {
    const place = this.placeOf(ask);
    if (place === undefined) return;
    for (const authority of authorities) ask.vouching.add(authority);
    this.held(place);
    this.proceed();
  }

  /** The answer has come, and her device is checking it. */
  landed(ask: Ask): void {
    ask.landed(this.world.now());
  }

  answered(ask: Ask, answer: Answer): void {
    const isSibling = this.siblings.answered(ask);
    if (answer.kind !== "failed") {
      this.siblings.heardFrom(ask.to);
      if (isSibling) this.found(ask, answer);
    }
    const place = this.placeOf(ask);
    if (place === undefined) {
      if (isSibling || this.reserves.answered(ask, answer)) this.proceed();
      return;
    }
    if (answer.kind === "come-back" && ask.question.kind === "open") {
      this.hold(place, ask, answer.beat);
      ask.landed(this.world.now());
      const away = Math.min(Math.max(answer.beat.returnIn, SHORTEST_ABSENCE), LONGEST_ABSENCE);
      place.returnAt = this.world.now() + away;
    } else {
      this.finish(place, ask, answer);
    }
    this.proceed();
  }

  /** She walks away, or has what she came for. */
  end(): void {
    this.ended = true;
    for (const place of this.allPlaces) this.leave(place);
    this.reserves.hangUp();
    this.siblings.callOff();
  }

  protected ask(place: P, to: Peer, question: Question): void {
    this.stopAsking(place);
    place.ask = new Ask(to, question);
    this.world.send(place.ask);
    if (!place.hasSpoken) this.siblings.plan(to, this.allowedSilence());
  }

  /** Says hello there, in case she needs it. */
  protected reserve(place: P): void {
    this.reserves.sayHello(place);
    this.siblings.plan(place.peer, this.allowedSilence());
  }

  private allowedSilence(): number {
    return this.hasTime() ? Math.max(this.patience, READERS_PATIENCE) : this.patience;
  }

  protected enter(place: P, question: Question): void {
    this.add(place);
    this.ask(place, place.peer, question);
  }

  /** Adds a place. If she has several, it takes the place of the newest. */
  protected add(place: P): void {
    const newest = this.places.slice(1).pop();
    if (newest) this.leave(newest);
    this.places = [...this.places, place];
  }

  protected leave(place: P): void {
    this.stopAsking(place);
    this.places = this.places.filter((other) => other !== place);
    this.parked = this.parked.filter((other) => other !== place);
  }

  private get allPlaces(): P[] {
    return [...this.places, ...this.parked];
  }

  /** Until when she starts no request, because one needs her whole link. */
  protected linkTakenUntil(): number {
    return 0;
  }

  /** Whether a verdict in answer to this request ends the errand. */
  protected maySettle(_: Ask): boolean {
    return true;
  }

  protected failsAt(place: P): number {
    return place.ask?.failsAt() ?? NEVER;
  }

  protected otherThan(place: P): P | undefined {
    return this.places.find((other) => other !== place);
  }

  protected isAt(isAuthority: boolean, number: number): boolean {
    return this.places.some(
      ({ peer }) => peer.isAuthority === isAuthority && peer.number === number,
    );
  }

  /** When she stops believing a place, for its silence, its broken quote or its unproven line. */
  protected doubtAt(place: P): number {
    const { ask, returnAt } = place;
    if (ask === undefined) return NEVER;
    const allowed = this.allowedSilence();
    return Math.min(
      this.unprovenAt(place),
      returnAt === NEVER ? ask.doubtAt(allowed, this.standing.isWaiting) : ask.brokenAt,
    );
  }

  protected unprovenAt({ ask, owesProof, returnAt }: P): number {
    return ask && owesProof && (ask.isAwaited || returnAt !== NEVER)
      ? ask.unprovenAt(this.sizes.threshold)
      : NEVER;
  }

  /** When a place has let her down: she doubts it, or its first beat is late. */
  protected letDownAt(place: P): number {
    return Math.min(this.doubtAt(place), place.ask?.missedAt(place.beatsWithin) ?? NEVER);
  }

  /**
   * Fits her patience to a round trip that took this long, and gives what she now allows for one.
   * A liar cannot stretch that far.
   */
  protected allowFor(measured: number): number {
    const known = this.world.roundTrip;
    const allowed = Math.max(known, Math.floor(Math.min(measured, patienceOn(known) / 2)));
    this.leastPatience = patienceOn(allowed);
    return allowed;
  }

  /** When she wants to try another node as well, if only because the line is long. */
  protected probeAt(place: P): number {
    const gap = place.ask?.isMoving ? PROBE_MOVING : PROBE_STALLED;
    return Math.min(this.doubtAt(place), place.heldSince + gap);
  }

  /** A probe has shown her a second line, so her wait for the next probe begins. */
  protected probed(older: P): void {
    if (older.ask === undefined || older.heldSince === NEVER) return;
    older.heldSince = this.world.now();
  }

  /** Makes the connections that are due, and sets her alarm. */
  protected proceed(): void {
    const now = this.world.now();
    while (!this.ended && now >= this.hedgeAt()) this.hedge();
    if (!this.ended && now >= this.connectAt()) {
      this.spendTry();
      this.connect();
    }
    for (const place of this.places) {
      if (place.ask && now >= place.returnAt) {
        place.returnAt = NEVER;
        place.ask = place.ask.again();
        this.world.send(place.ask);
      }
    }
    if (this.places.some((at) => at.hasSpoken && at.isReliedOn && now < this.doubtAt(at))) {
      this.siblings.callOff();
    }
    const due = this.allPlaces.flatMap((place) => [place.returnAt, this.failsAt(place)]);
    if (!this.ended) due.push(this.hedgeAt(), this.connectAt());
    due.push(this.siblings.proceed(this.patience));
    const next = Math.max(now, Math.min(...due));
    if (next < this.wakeAt) {
      this.wakeAt = next;
      this.world.wakeAt(next);
    }
  }

  protected settle(verdict: Verdict): void {
    this.end();
    this.world.settled(verdict);
  }

  protected spendTry(): void {
    this.standing.spend(this.world, this.enoughNodes(), this.patience);
  }

  private connectAt(): number {
    const reliedOn = this.needsConnection() ? [] : this.places.filter((place) => place.isReliedOn);
    const probes = reliedOn.map((place) => this.probeAt(place));
    return Math.max(this.standing.nextTryAt(this.world), this.linkTakenUntil(), ...probes);
  }

  private hold(place: P, ask: Ask, beat: Beat): void {
    ask.beat(beat, this.world.now(), place.beatsWithin, place.provesWithin);
    place.hasSpoken = true;
    this.siblings.heardFrom(ask.to);
    if (ask.isHeld) place.heldSince = Math.min(place.heldSince, this.world.now());
    this.held(place);
    const { cause, quote } = beat;
    if (!this.places.includes(place) || !ask.isHeld || cause === "WORK") return;
    if (cause === "EARLY") this.outOfHours(this.sayEarly, ask.to, CAUSES[cause]);
    else if (cause === "LATE") this.outOfHours(this.sayLate, ask.to, CAUSES[cause]);
    else this.world.delayed(CAUSES[cause], quote);
  }

  /** She is told only what t authorities have said, since one of them is honest. */
  protected outOfHours(saying: Set<number>, peer: Peer, cause: Cause): void {
    if (peer.isAuthority) saying.add(peer.number);
    if (saying.size >= this.sizes.threshold) this.world.delayed(cause, NOT_MOVING);
  }

  protected finish(place: P, ask: Ask, answer: Answer): void {
    place.hasSpoken ||= answer.kind !== "failed";
    place.ask = undefined;
    this.stopAsking(place);
    if (answer.kind === "settled" && this.maySettle(ask)) this.settle(answer.verdict);
    else this.take(place, ask, answer);
  }

  private stopAsking(place: P): void {
    if (place.ask) this.world.cancel(place.ask);
    place.ask = undefined;
    place.heldSince = NEVER;
    place.returnAt = NEVER;
  }

  private placeOf(ask: Ask): P | undefined {
    return this.allPlaces.find((place) => place.ask === ask);
  }
}
