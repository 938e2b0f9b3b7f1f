import { type Bytes, equal, Invalid, times, u64 } from "../protocol/bytes.ts";
import { type Delivery, readMasks, readOpened, UnwrapKey } from "../protocol/relay.ts";
import { FalseMasks, Session } from "../protocol/session.ts";
import { MaskTry } from "./mask-try.ts";
import type { Reply } from "./network.ts";
import { turnIn } from "./refusals.ts";
import { NoReply, SealerLine } from "./sealer-line.ts";
import * as Timing from "./session-timing.ts";
import { sleep } from "./timing.ts";
import type { Visit } from "./visit.ts";

/** The last reply that the sealer has given. */
export const Stage = { started: 0, connected: 1, opened: 2, committed: 3, sealed: 4 } as const;

/** Times that a member waits in one server's queue before trying another. */
const TURNS_IN_QUEUE = 4;

/** How long one sealer may queue a member who is waiting, or this near the close, before she hedges. */
const URGENT_QUEUE = 3_000;
const LAST_MINUTES = 120_000;

/** One server of a sealer, and how long her first exchange with it took. */
export interface Sealer {
  readonly authority: number;
  readonly address: string;
  readonly hello?: number;
  /** She has chosen among its new servers once in this round, and a liar could add them for ever. */
  readonly chosenAgain?: boolean;
}

/** Who is told how an attempt is going, and drops it through `signal`. */
export interface Progress {
  readonly signal: AbortSignal;
  overdue(): void;
  reached(stage: number): void;
}

/** "changed": her answers changed after the commit, which she therefore never responds to. */
export type AttemptEnd =
  | { readonly kind: "made"; readonly ballot: Bytes; readonly sealer: Sealer }
  | { readonly kind: "changed"; readonly sealer: Sealer }
  /** Her sealer has added servers, so she chooses among them afresh. */
  | { readonly kind: "more-servers" }
  | { readonly kind: "failed"; readonly refusal?: Reply };

/** Ends an attempt that has been dropped, or whose cause is among her suspicions already. */
class Ended extends Error {}

/**
 * One session at one sealer, from her first request to a signed ballot. It opens as she arrives,
 * commits when she reviews her answers, and responds only once she has pressed Cast. An attempt
 * that fails has added to her suspicions, so a round always ends.
 */
export class Attempt {
  private readonly line: SealerLine;
  private readonly session: Session;
  private hello: number | undefined;
  private turns = 0;
  private queuedAt = 0;
  private lastTry = 0;
  private standbyProofs: Bytes = new Uint8Array();

  constructor(
    private readonly visit: Visit,
    private readonly sealer: Sealer,
    private readonly progress: Progress,
  ) {
    this.line = new SealerLine(visit, sealer.address, progress.signal, () => progress.overdue());
    this.session = new Session(visit.manifest, visit.key, sealer.authority);
    this.hello = sealer.hello;
  }

  /** `hedged` if her first request to another sealer is overdue already. */
  async run(hedged: boolean): Promise<AttemptEnd> {
    const { suspicions, intent } = this.visit;
    try {
      if (!(await this.open(hedged))) return { kind: "more-servers" };
      const answers = await this.awaitMomentToCommit();
      const response = await this.commit(answers);
      const sealer = { ...this.sealer, hello: this.hello };
      if (!(await this.live(intent.casts(answers)))) return { kind: "changed", sealer };
      const sealed = await this.live(this.line.insist("/respond", response, this.ownWork()));
      const ballot = this.session.finish(sealed);
      this.progress.reached(Stage.sealed);
      return { kind: "made", ballot, sealer };
    } catch (error) {
      if (this.progress.signal.aborted || error instanceof Ended) return { kind: "failed" };
      if (error instanceof FalseMasks) {
        for (const j of error.authorities) suspicions.liedInMask.add(j);
      } else if (error instanceof Invalid) {
        suspicions.liedAsSealer.add(this.sealer.authority);
      } else if (error instanceof NoReply) {
        suspicions.failedAsSealer.add(this.sealer.authority);
        return { kind: "failed", refusal: error.reply };
      } else {
        throw error;
      }
      return { kind: "failed" };
    }
  }

  /** Opens the session, fills what slots she can, and does all that needs no answers. False for more-servers. */
  private async open(hedged: boolean): Promise<boolean> {
    const { visit, session, sealer } = this;
    const known = visit.servers(sealer.authority).length;
    const connected = this.hello === undefined && this.sayHello(hedged);
    const key = new UnwrapKey(visit.manifest); // While the connection is being made.
    await connected;
    if (!sealer.chosenAgain && visit.servers(sealer.authority).length > known) return false;
    const wanted = this.all().filter((j) => !visit.suspicions.liedInMask.has(j));
    const request = session.openRequest(visit.ticket(sealer.authority), key.order(wanted));
    const reply = await this.queue(visit.path("/open"), request, this.relayed());
    const { openReply, delivery } = readOpened(visit.manifest, reply);
    session.takeOpenReply(openReply);
    this.progress.reached(Stage.opened);
    const masks = await this.fill(key, delivery);
    if (masks.isReported(sealer.authority)) {
      // Her sealer is slow, and a new session costs less than three more of its replies.
      visit.suspicions.failedAsSealer.add(sealer.authority);
      throw new Ended();
    }
    visit.observer.delayed(undefined);
    session.prepare();
    return true;
  }

  private async sayHello(hedged: boolean): Promise<void> {
    const { manifest, roundTrip, observer } = this.visit;
    const reply = await this.queue("/ready", undefined, Timing.forHello(roundTrip, hedged));
    if (this.turns === 0) this.progress.reached(Stage.connected);
    if (movesDeadline(reply, manifest.closes)) observer.deadlineMoved();
  }

  /** Sends a request that a busy server may refuse. Waiting here spares it another handshake. */
  private async queue(path: string, body: Bytes | undefined, overdue: Timing.Overdue) {
    const { observer, refusals } = this.visit;
    for (;;) {
      try {
        const asked = this.line.ask(path, body, overdue);
        return await this.live(asked.finally(() => (this.hello ??= this.line.took)));
      } catch (error) {
        if (!(error instanceof NoReply && error.reply.queued)) throw error;
        refusals.queued = true;
        observer.delayed("busy");
        if (this.turns === TURNS_IN_QUEUE) throw error;
        await this.awaitTurn(turnIn(error.reply));
      }
    }
  }

  /** The queue may be a lie, so a member who cannot spare the time tries another sealer as well. */
  private async awaitTurn(wait: number): Promise<void> {
    const { intent, manifest } = this.visit;
    if (this.turns++ === 0) {
      this.queuedAt = Date.now();
      this.progress.reached(Stage.connected);
    }
    await this.live(sleep(wait));
    const urgent = intent.isCast || Date.now() + LAST_MINUTES > manifest.closes;
    if (urgent && Date.now() - this.queuedAt >= URGENT_QUEUE) this.progress.overdue();
  }

  private async fill(key: UnwrapKey, delivery: Delivery): Promise<MaskTry> {
    this.standbyProofs = delivery.standbyProofs;
    const masks = new MaskTry(this.visit, this.session, key);
    masks.take(delivery);
    const enough = await this.live(masks.askTheRest(this.hello ?? 0));
    this.lastTry = Date.now();
    const missing = this.session.missing();
    this.visit.suspicions.doubtful = this.visit.manifest.authorities
      .map((_, i) => i + 1)
      .filter((j) => missing.includes(j) || masks.isReported(j));
    if (enough) return masks;
    this.visit.suspicions.tooFewMasks = true;
    throw new Ended();
  }

  /**
   * Gives her answers, at their review if every slot is settled. A commit fixes the slots, so while
   * an authority is missing she holds it back until Cast, and tries that authority again.
   */
  private async awaitMomentToCommit(): Promise<boolean[]> {
    const { intent, manifest } = this.visit;
    await this.live(intent.latest());
    if (!intent.isCast && this.mayTryAgain()) {
      const key = new UnwrapKey(manifest);
      new MaskTry(this.visit, this.session, key).take(await this.askAgain(this.away(), key));
    }
    if (this.away().length > 0) await this.live(intent.pressed());
    if (this.mayTryAgain()) {
      const key = new UnwrapKey(manifest);
      await this.fill(key, await this.askAgain(this.all(), key));
    }
    return intent.latest();
  }

  private all(): number[] {
    return times(this.visit.manifest.authorities.length, (i) => i + 1);
  }

  /** The authorities that have no slot, and may yet give her one. */
  private away(): number[] {
    return this.session.missing().filter((j) => !this.visit.suspicions.liedInMask.has(j));
  }

  /** By the wall clock, since the other stands still while a laptop sleeps. */
  private mayTryAgain(): boolean {
    return Math.abs(Date.now() - this.lastTry) > Timing.SILENCE_STANDS && this.away().length > 0;
  }

  private async askAgain(wanted: number[], key: UnwrapKey): Promise<Delivery> {
    const request = this.session.maskRequest(this.sealer.authority, key.order(wanted));
    const reply = this.line.insist(this.visit.path("/mask"), request, this.relayed());
    const delivery = readMasks(this.visit.manifest, await this.live(reply));
    this.progress.reached(Stage.opened);
    return delivery;
  }

  /** Commits, and gives the response to send when she casts. */
  private async commit(answers: boolean[]): Promise<Bytes> {
    const { session, visit } = this;
    const standby = session.missing();
    if (standby.length > 0) await this.takeStandby(standby);
    const request = session.commit(answers);
    const reply = await this.live(this.line.insist(visit.path("/commit"), request, this.ownWork()));
    // Her first exchange may be minutes old, and the servers busier since.
    this.hello = Math.max(this.hello ?? 0, this.line.took);
    // Reading the reply now finds any lie while she has time. The response waits for Cast.
    const response = session.respond(reply);
    this.progress.reached(Stage.committed);
    return response;
  }

  /** From the sealer's delivery if those proofs are enough and right, and else from a replica. */
  private async takeStandby(standby: number[]): Promise<void> {
    const take = (proofs: Bytes) => this.session.takeStandby(standby, proofs);
    try {
      take(this.standbyProofs);
    } catch (error) {
      if (!(error instanceof Invalid)) throw error;
      await this.live(this.visit.board.standby(this.visit.key.member, standby, take));
    }
  }

  private relayed = () => Timing.forRelayed(this.hello ?? 0);
  private ownWork = () => Timing.forSealer(this.hello ?? 0);

  /** Waits for something, and goes on only if this attempt has not been dropped meanwhile. */
  private async live<T>(awaited: Promise<T>): Promise<T> {
    const value = await awaited;
    if (this.progress.signal.aborted) throw new Ended();
    return value;
  }
}

/** Whether a reply to /ready names another deadline. That is a hint to fetch the proof. */
export function movesDeadline(ready: Bytes, closes: number): boolean {
  return ready.length === 8 && !equal(ready, u64(closes));
}
