import { at, type Bytes, concat, u64 } from "../protocol/bytes.ts";
import type { MemberKey } from "../protocol/credential.ts";
import { authorityOf, type Manifest } from "../protocol/manifest.ts";
import { PASS_BYTES } from "../protocol/relay.ts";
import type { Board } from "./board.ts";
import { Intent } from "./intent.ts";
import { type Call, isBusy, NO_REPLY, type Reply } from "./network.ts";
import { Pacing } from "./pacing.ts";
import { Refusals } from "./refusals.ts";
import { Suspicions } from "./suspicions.ts";
import { afterFailure, sleep } from "./timing.ts";

/**
 * Why she cannot cast just now. "few" authorities answered, or no server at all did: "unreachable".
 * "busy" is a queue. The others were said by t authorities, so by an honest one.
 */
export type Delay = "few" | "unreachable" | "busy" | "early" | "closed" | "unknown-code";

/** What the page hears while her ballot is being made. */
export interface Observer {
  /** Undefined when she can cast. With "busy", `seconds` is the wait that she was quoted, if any. */
  delayed(delay: Delay | undefined, seconds?: number): void;
  /** A sealer says that the deadline is not the manifest's. */
  deadlineMoved(): void;
}

/** What all of one member's attempts have in common. */
export class Visit {
  readonly manifest: Manifest;
  readonly intent = new Intent();
  readonly suspicions: Suspicions;
  readonly refusals: Refusals;
  readonly pacing: Pacing;
  /** Whether any authority has answered her, or a look-up has shown how things stand. */
  knowsServers = false;
  private readonly passes = new Map<number, Bytes>();
  private stamp = 0;

  /** `roundTrip` is what she knows of her link beforehand, in milliseconds. */
  constructor(
    readonly board: Board,
    readonly key: MemberKey,
    readonly roundTrip: number,
    readonly observer: Observer,
    firstSealer: number | undefined,
  ) {
    this.manifest = board.manifest;
    this.pacing = new Pacing(board.manifest.threshold - 1);
    this.refusals = new Refusals(board.manifest.threshold);
    this.suspicions = new Suspicions(board.manifest, firstSealer);
  }

  /** An authority's servers, from the one that is hers in this round. */
  servers(authority: number): string[] {
    const { servers } = authorityOf(this.manifest, authority);
    const first = this.key.member + this.suspicions.round;
    return servers.map((_, i) => at(servers, (first + i) % servers.length));
  }

  /** A step's path, marked if she is not waiting for it yet. */
  path(step: "/open" | "/mask" | "/commit"): string {
    return this.intent.isCast ? step : `/ahead${step}`;
  }

  /** The stamp and the pass for a new open at this sealer. */
  ticket(sealer: number): Bytes {
    this.stamp = Math.max(this.stamp + 1, Date.now());
    return concat(u64(this.stamp), this.passes.get(sealer) ?? new Uint8Array(PASS_BYTES));
  }

  keepPass(authority: number, pass: Bytes): void {
    if (pass.some((byte) => byte !== 0)) this.passes.set(authority, pass);
  }

  /** Sends again while the server says that it is busy, and so has changed nothing. */
  async sendUntilServed(call: Call): Promise<Reply> {
    const deadline = performance.now() + call.timeout;
    for (let tries = 0; performance.now() < deadline; tries++) {
      const reply = await this.board.network({ ...call, timeout: deadline - performance.now() });
      if (!isBusy(reply)) return reply;
      await sleep(afterFailure(tries, reply.hint));
    }
    return NO_REPLY;
  }
}
