import { at } from "../../protocol/bytes.ts";
import type { LightView } from "../../protocol/lights/light-view.ts";
import type { Answer } from "./answer.ts";
import type { Kept } from "./kept.ts";
import { ACK, LOOK_UP, RECEIPT, SEARCH_GAP, STEP } from "./member-times.ts";
import type { Rotation } from "./rotation.ts";
import { enough, type Surroundings } from "./surroundings.ts";
import { PROCESSES_AT_ONCE, Task } from "./task.ts";
import { NEVER, type Peer, type Question, Try, worker } from "./try.ts";

/** An authority that holds her post acks it again within so many ms, up to so many times in all. */
const [ACK_GAP, ACKS] = [250, 5];

/** The slowest uplink that she allows for, in bytes a millisecond: 40 kbit/s. */
const SLOWEST_UPLINK = 5;

/**
 * With `replica` she asks replicas, beginning with that one. Otherwise she posts through
 * authorities: first her `sealer`, if she has just made the ballot there. With no `ballotBytes` she
 * only asks whether she has voted.
 */
export interface Posting {
  readonly ballotBytes?: number;
  readonly sealer?: Peer;
  readonly replica?: number;
}

/**
 * A member's way to the board's verdict on her ballot, or on whether she has one. A certified entry
 * settles it, whoever brings it. A replica's own word counts once f + 1 have given it, and an
 * authority's never does.
 *
 * She asks one kind of node, and the other kind only once more of the first have failed her than
 * may fail. A node that holds her post has not failed her, so a slow board draws nobody to the
 * replicas.
 */
export class PostTask extends Task {
  protected readonly hasNeed = true;
  protected readonly keepsWatch = true;
  private readonly question: Question;
  private readonly ballotBytes: number;
  private readonly prefersAuthorities: boolean;
  /** The kind of word that each replica has given. It is not asked again. */
  private readonly said = new Map<number, string>();
  /** The organisations of the preferred kind whose try has ended with no verdict. */
  private readonly failed = new Set<number>();
  /** Those that answered her search, and so got her post. The next one's answer ends that try. */
  private readonly found = new Set<number>();
  private readonly sealer: Peer | undefined;
  private hasBegun = false;
  private unansweredTries = 0;
  private turns = 0;
  private wasLastPreferred = false;

  constructor(outside: Surroundings, kept: Kept, lights: LightView, posting: Posting) {
    super(outside, kept, lights);
    const { ballotBytes, sealer, replica } = posting;
    this.question = { kind: ballotBytes === undefined ? "look-up" : "post" };
    this.ballotBytes = ballotBytes ?? 0;
    this.prefersAuthorities = replica === undefined;
    this.sealer = sealer;
    if (replica !== undefined) kept.replicas.offerFirst(replica);
    for (const closed of kept.state.sayClosed) this.said.set(closed, "closed");
  }

  protected update(now: number): number {
    const { sealer } = this;
    if (sealer && !this.hasBegun) {
      this.kept.carriers.turnToChosen(sealer, this.lights.isFresh(now));
      this.kept.carriers.spend(now, this.outside.draw);
      this.start(new Try(sealer, this.question, "connected"));
      this.hasBegun = true;
      this.unansweredTries = 1;
      this.wasLastPreferred = true;
    }
    return NEVER;
  }

  protected rotationOf({ isAuthority }: Pick<Peer, "isAuthority">): Rotation {
    return isAuthority ? this.kept.carriers : this.kept.replicas;
  }

  /** Each further node that holds her post makes it likelier that the board is the cause. */
  protected dueAt(sent: Try, now: number): number {
    if (sent.ackedAt === NEVER) {
      const answersWithin = sent.to.isAuthority ? ACK : LOOK_UP;
      return sent.sentAt + this.way(sent.way) + sent.forUpload + answersWithin;
    }
    const usual = this.lights.isFresh(now)
      ? Math.floor((this.lights.provenBoard((4 * RECEIPT) / 5, now) * 5) / 4)
      : STEP;
    const lateAt = sent.ackedAt + Math.floor((usual * (this.holders + 1)) / 2);
    return Math.min(lateAt, this.silentAt(sent));
  }

  /** When an authority that holds her post has missed its next ack. */
  private silentAt(sent: Try): number {
    return sent.to.isAuthority && sent.isHeld && sent.acks < ACKS
      ? sent.lastAckAt + ACK_GAP + this.way("connected") + ACK
      : NEVER;
  }

  protected sawLights(now: number): void {
    if (this.isBoardSlow(now)) this.outside.delayed("BOARD_IS_SLOW", -1);
  }

  protected tryAnother(now: number): number {
    const { prefersAuthorities } = this;
    const preferredAt = this.nextTryAt(prefersAuthorities, now);
    const otherAt = this.mayTurnToOthers(now) ? this.nextTryAt(!prefersAuthorities, now) : NEVER;
    if (now < Math.min(preferredAt, otherAt)) return Math.min(preferredAt, otherAt);
    // Once a replica has given its word, the others' words are the quickest way to a verdict.
    const other = prefersAuthorities && this.said.size > 0;
    this.wasLastPreferred =
      now >= preferredAt && !(now >= otherAt && (this.wasLastPreferred || other));
    if (this.wasLastPreferred === prefersAuthorities) this.tryAuthorities(now);
    else this.tryReplica(now);
    if (this.rotationOf({ isAuthority: prefersAuthorities }).isPastQuick) {
      this.blame("BOARD_IS_SLOW", now);
    }
    return now;
  }

  private nextTryAt(isAuthority: boolean, now: number): number {
    if (this.candidates(isAuthority, now).length === 0) return NEVER;
    const waits = this.holders > 0 || this.isCrowded(now);
    return this.rotationOf({ isAuthority }).nextTryAt(waits ? NEVER : SEARCH_GAP);
  }

  private candidates(authorities: boolean, now: number): number[] {
    const { carriers, replicas } = this.kept;
    if (!authorities)
      return replicas.among((r) => !this.said.has(r) && !this.awaitsWordOf(false, r));
    if (this.question.kind !== "post") return [];
    const order = carriers.among((j) => !this.awaitsWordOf(true, j));
    return this.lights.usable(order, now);
  }

  /** Silence counts as failure only while nobody holds her post, and no load explains it. */
  private mayTurnToOthers(now: number): boolean {
    const failing = new Set(this.failed);
    const silenceCounts = this.holders === 0 && !this.isLoadProven(now);
    if (silenceCounts) for (const number of this.found) failing.add(number);
    const preferred = this.tries.filter(({ to }) => to.isAuthority === this.prefersAuthorities);
    for (const { to, ackedAt, isWrittenOff } of preferred) {
      const lacksBoard = ackedAt !== NEVER && isWrittenOff;
      if (lacksBoard || silenceCounts) failing.add(to.number);
    }
    for (const { to, isHeld } of preferred) if (isHeld) failing.delete(to.number);
    const { election } = this;
    return failing.size >= (this.prefersAuthorities ? enough(election) : election.faults + 1);
  }

  /**
   * Sites fail together. So when her sealer is silent, and the lights show neither that nor a
   * crowd, she greets enough others to reach one that runs. Only the first to answer gets a copy.
   */
  private tryAuthorities(now: number): void {
    const { sealer } = this;
    const { carriers } = this.kept;
    const isBlind =
      sealer &&
      this.turns === 0 &&
      (carriers.isUnanswered(sealer.number) ||
        this.tries.some((one) => now >= this.silentAt(one))) &&
      !this.lights.isOut(sealer.number, now) &&
      !this.isCrowded(now);
    const count = isBlind ? Math.max(1, enough(this.election) - 1) : 1;
    for (const authority of this.candidates(true, now).slice(0, count)) {
      const server = this.turnToServer(authority, carriers, now);
      this.leaveEarlierAt(server);
      const greets = isBlind || this.isSearching;
      this.start(new Try(server, greets ? { kind: "hello" } : this.question, "first"));
      this.unansweredTries++;
    }
    carriers.spend(now, this.outside.draw);
    this.turns++;
  }

  private tryReplica(now: number): void {
    const first = this.turnToWorker(at(this.candidates(false, now), 0));
    this.leaveEarlierAt(first);
    this.leaveOlderCopiesAtReplicas();
    const workers = this.outside.workers(first.number);
    const { isSearching } = this;
    for (let i = 0; i < (isSearching ? Math.min(workers, PROCESSES_AT_ONCE) : 1); i++) {
      const to = worker(first.number, (first.index + i) % workers);
      this.start(new Try(to, isSearching ? { kind: "look-up" } : this.question, "first"));
    }
    this.kept.replicas.spend(now, this.outside.draw);
    this.turns++;
    this.unansweredTries++;
  }

  /** Replicas have two copies of her ballot at most: the latest, and the one that she now sends. */
  private leaveOlderCopiesAtReplicas(): void {
    const copies = this.tries.filter(
      ({ to, question, hasLanded }) => !to.isAuthority && question.kind === "post" && !hasLanded,
    );
    for (const older of copies.slice(0, -1)) {
      this.leave((one) => one === older);
      this.take(older, undefined);
    }
  }

  /** A post that an organisation holds runs on until her next try there. */
  private leaveEarlierAt(node: Peer): void {
    this.leave(({ to }) => to.isAuthority === node.isAuthority && to.number === node.number);
  }

  /**
   * Whether so many tries in a row have had no answer that more copies would only fill her uplink.
   * She then makes the least request that a node answers, and posts to the first that does.
   */
  private get isSearching(): boolean {
    return this.unansweredTries >= enough(this.election) && this.holders === 0;
  }

  protected take({ to, question }: Try, answer: Answer | undefined): void {
    if (answer && question.kind !== this.question.kind) {
      this.leave((one) => !one.isHeard);
      if (to.isAuthority === this.prefersAuthorities) this.found.add(to.number);
      const post = this.start(new Try(to, this.question, "connected"));
      post.forUpload = Math.floor(this.ballotBytes / SLOWEST_UPLINK);
      return;
    }
    const isExcused = !answer && this.isLoadProven(this.outside.now());
    if (to.isAuthority === this.prefersAuthorities && !isExcused) this.failed.add(to.number);
    if (answer?.kind === "busy") this.unansweredTries = 0;
    else if (answer?.kind === "settled") this.settle(answer.verdict);
    else if (answer?.kind === "refused" && !to.isAuthority) {
      const { sayClosed } = this.kept.state;
      if (answer.verdict.kind === "closed" && !sayClosed.includes(to.number))
        sayClosed.push(to.number);
      if (this.isAgreed(to.number, answer.verdict.kind)) this.settle(answer.verdict);
    } else if (answer?.kind === "no-ballot" && this.isAgreed(to.number, answer.kind)) {
      this.end();
      this.outside.notVoted();
    }
  }

  private isAgreed(replica: number, word: string): boolean {
    if (!this.said.has(replica)) this.kept.replicas.refund();
    this.said.set(replica, word);
    return [...this.said.values()].filter((one) => one === word).length > this.election.faults;
  }

  /** How many nodes have said that they are at work on her post. */
  get holders(): number {
    return this.tries.filter((one) => one.isHeld).length;
  }
}
