// One member's way through the booth: attempts within rounds, for as long as it takes.
import { at, type Bytes, Invalid } from "../protocol/bytes.ts";
import type { MemberKey } from "../protocol/credential.ts";
import { FalseMasks, Session } from "../protocol/session.ts";
import type { Board, Verdict } from "./board.ts";
import { Booth } from "./booth.ts";
import { Mailbox } from "./mailbox.ts";
import { isBusy, NO_REPLY, type Reply } from "./network.ts";
import { Suspicions } from "./suspicions.ts";
import * as Timing from "./timing.ts";

/**
 * Why a round failed. "few" authorities answered, or no server at all did: "unreachable". The others
 * were said by t authorities, so by an honest one.
 */
export type Delay = "few" | "unreachable" | "busy" | "early" | "closed" | "unknown-code";

const SAID: Record<number, Delay> = {
  0: "unreachable",
  403: "unknown-code",
  410: "closed",
  425: "early",
  429: "busy",
  503: "busy",
};

const NONCE_BYTES = 32;

export class BallotMaker {
  private readonly booth: Booth;
  private readonly suspicions: Suspicions;
  private heard: Delay[] = [];
  private busyReplies = 0;
  /** How long enough masks took to arrive: her measure of how slow everything is just now. */
  private pace = 0;
  private readonly stop = new AbortController();
  /** Gives her answers. */
  cast: (answers: boolean[]) => void = () => {};
  private readonly answers = new Promise<boolean[]>((give) => {
    this.cast = give;
  });

  constructor(
    private readonly board: Board,
    private readonly key: MemberKey,
    private readonly delayed: (delay: Delay | undefined) => void,
  ) {
    this.booth = new Booth(board.manifest, board.network, key.member);
    this.suspicions = new Suspicions(board.manifest);
  }

  /**
   * The first ballot that she finishes, or the board's proof that none is needed. All that needs no
   * answers is done before they come. `delayed` hears undefined when a session is ready.
   */
  make(): Promise<Bytes | Verdict> {
    return new Promise<Bytes | Verdict>((give, fail) => {
      const lookedUp = this.board.lookUp(this.key.member);
      lookedUp.then((found) => typeof found === "object" && give(found), fail);
      this.rounds().then(give, fail);
    }).finally(() => this.stop.abort());
  }

  private async rounds(): Promise<Bytes | Verdict> {
    let failingSince: number | undefined;
    for (let round = 1; ; round++) {
      for (let opened = await this.open(); opened; opened = await this.open()) {
        if (this.stop.signal.aborted) throw new Error("stopped");
        const ballot = await this.attempt(...opened);
        if (ballot) return ballot;
      }
      if (this.stop.signal.aborted) throw new Error("stopped");
      const { threshold } = this.board.manifest;
      const said = (delay: Delay) => this.heard.filter((d) => d === delay).length >= threshold;
      const delay = this.heard.find(said) ?? "few";
      const silent = this.heard.every((heard) => heard === "unreachable");
      if (!silent) this.delayed(delay === "unreachable" ? "few" : delay);
      const early = said("early");
      this.heard = [];
      // Authorities refuse or vanish after the close, and only the board can prove that.
      const found = await this.board.lookUp(this.key.member);
      if (typeof found === "object") return found;
      if (silent) this.delayed(found === "none" ? "few" : "unreachable");
      this.suspicions.newRound();
      failingSince ??= performance.now();
      const waited = performance.now() - failingSince;
      await Timing.sleep(
        early
          ? Timing.untilOpening(this.board.manifest.opens)
          : Timing.afterFailure(round, 0, waited),
      );
    }
  }

  /**
   * Step 1. A silent sealer is not dropped: she asks the next too, and takes the first reply. At
   * most t opens are in flight, since one of those is with an honest sealer.
   */
  private async open(): Promise<[Session, Bytes] | undefined> {
    const sealers = this.suspicions.sealers();
    const mail = new Mailbox<[Session, Reply]>();
    const done = new AbortController();
    const mayAsk = () => sealers.length > 0 && mail.expected < this.board.manifest.threshold;
    let nextStart = 0;
    while (sealers.length > 0 || mail.expected > 0) {
      if (mayAsk() && performance.now() >= nextStart) {
        const sealer = at(sealers.splice(0, 1), 0);
        mail.expect(sealer, this.requestOpen(sealer, done.signal));
        nextStart = performance.now() + Timing.NEXT_SEALER * this.suspicions.patience;
      }
      const letter = await mail.next(mayAsk() ? nextStart : performance.now() + Timing.REQUEST);
      if (letter === undefined) continue;
      const [session, reply] = letter.value;
      if (reply.status === 200) {
        done.abort();
        this.heard.push("few");
        return [session, reply.body];
      }
      this.suspicions.failedAsSealer.add(letter.from);
      this.heard.push(SAID[reply.status] ?? "few");
      const pause = isBusy(reply) ? Timing.afterBusy(++this.busyReplies, reply.hint) : 0;
      nextStart = performance.now() + pause;
    }
    done.abort();
    return undefined;
  }

  private async requestOpen(sealer: number, signal: AbortSignal): Promise<[Session, Reply]> {
    const session = new Session(this.board.manifest, this.key, sealer);
    const timeout = Timing.REQUEST * this.suspicions.patience;
    const nonce = await this.booth.send(sealer, "/nonce", timeout, undefined, signal);
    if (nonce.status !== 200) return [session, nonce];
    if (nonce.body.length !== NONCE_BYTES) return [session, NO_REPLY];
    const request = session.openRequest(nonce.body);
    return [session, await this.booth.send(sealer, "/open", timeout, request, signal)];
  }

  /** Steps 2 to 5. An attempt that fails has added to her suspicions, so a round always ends. */
  private async attempt(session: Session, openReply: Bytes): Promise<Bytes | undefined> {
    try {
      session.takeOpenReply(openReply);
      await this.collectMasks(session);
      if (this.suspicions.usable().length === 0) return undefined;
      const standby = this.suspicions.standby();
      if (standby.length > 0) {
        await this.board.standby(this.key.member, standby, (proofs) =>
          session.takeStandby(standby, proofs),
        );
      }
      this.delayed(undefined);
      session.prepare();
      const answers = await this.answers;
      await this.askMissingAgain(session);
      const committed = await this.askSealer(session, "/commit", session.commit(answers));
      if (!committed) return undefined;
      const sealed = await this.askSealer(session, "/respond", session.respond(committed));
      return sealed && session.finish(sealed);
    } catch (error) {
      if (error instanceof FalseMasks) {
        for (const j of error.authorities) this.suspicions.liedInMask.add(j);
      } else if (error instanceof Invalid) {
        this.suspicions.liedAsSealer.add(session.sealer);
      } else {
        throw error;
      }
      return undefined;
    }
  }

  /** The clock on the last masks starts only when enough others have come. */
  private async collectMasks(session: Session): Promise<void> {
    const { authorities, threshold } = this.board.manifest;
    const { patience, failedMask, liedInMask } = this.suspicions;
    const timeout = Timing.REQUEST * patience;
    const requests = this.suspicions.usable().map((j) => [j, session.maskRequest(j)] as const);
    const start = performance.now();
    const mail = new Mailbox<Reply>();
    const done = new AbortController();
    for (const [j, request] of requests) {
      mail.expect(j, this.booth.mask(j, 2 * timeout, request, done.signal));
    }
    const masks = new Map<number, Bytes>();
    let deadline = start + timeout;
    while (mail.expected > 0) {
      const letter = await mail.next(deadline);
      if (letter === undefined) break;
      if (letter.value.status !== 200) continue;
      masks.set(letter.from, letter.value.body);
      if (masks.size === authorities.length - threshold + 1) {
        this.pace = performance.now() - start;
        const more = Math.max(Timing.LAST_MASKS * patience, Timing.SLOWNESS_FACTOR * this.pace);
        deadline = performance.now() + Timing.bounded(more, this.pace);
      }
    }
    done.abort();
    for (const [j] of requests) {
      const mask = masks.get(j);
      if (mask === undefined) failedMask.add(j);
      else if (!session.takeMask(j, mask)) liedInMask.add(j);
    }
  }

  /** An authority that was missing when she began may be back by the time she casts. */
  private async askMissingAgain(session: Session): Promise<void> {
    const { failedMask } = this.suspicions;
    const ask = async (j: number) => {
      const reply = await this.booth.mask(j, Timing.LAST_MASKS, session.maskRequest(j));
      if (reply.status === 200 && session.takeMask(j, reply.body)) failedMask.delete(j);
    };
    await Promise.all([...failedMask].map(ask));
  }

  private async askSealer(session: Session, path: string, request: Bytes) {
    const least = Timing.SEALER_REPLY + 2 * Timing.SLOWNESS_FACTOR * this.pace;
    const timeout = Timing.bounded(least * this.suspicions.patience, this.pace);
    const reply = await this.booth.sendUntilServed(session.sealer, path, timeout, request);
    if (reply.status === 200) return reply.body;
    this.suspicions.failedAsSealer.add(session.sealer);
    return undefined;
  }
}
