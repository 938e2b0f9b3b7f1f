import { at } from "../../protocol/bytes.ts";
import { MOST_PATIENCE, SEARCH_GAP } from "../../protocol/casting-limits.ts";
import { waveOf } from "../waves.ts";
import { Ask, NEVER, type Peer, type Question } from "./ask.ts";
import type { World } from "./world.ts";

/** `at` is when it is due, and once it is open, when she hangs up. */
interface Call {
  readonly ask: Ask;
  readonly at: number;
}

export const leastQuestion = ({ isAuthority }: Peer): Question =>
  isAuthority ? { kind: "hello", lookUp: false } : { kind: "look-up" };

const to = (peer: Peer) => (call: Call) =>
  call.ask.to.isAuthority === peer.isAuthority && call.ask.to.number === peer.number;

/**
 * Makes a member's try of a process a try of its whole organisation. While none of that one's
 * processes has said a word, she calls the others in waves, with the least request that they answer.
 */
export class Siblings {
  private planned: Call[] = [];
  private open: Call[] = [];

  constructor(
    private readonly world: World,
    private readonly mostOpen: number,
  ) {}

  /** She tries this process now. */
  plan(first: Peer, patience: number): void {
    if ([...this.planned, ...this.open].some(to(first))) return;
    const { world } = this;
    const count = first.isAuthority ? world.servers(first.number) : world.workers(first.number);
    const step = Math.max(SEARCH_GAP, patience);
    for (let rank = 1; rank < count; rank++) {
      const ask = new Ask({ ...first, index: (first.index + rank) % count }, leastQuestion(first));
      this.planned.push({ ask, at: world.now() + step * waveOf(rank) });
    }
    this.planned.sort((a, b) => a.at - b.at);
  }

  /** Makes the calls that are due, and says when to call it again. */
  proceed(patience: number): number {
    const now = this.world.now();
    this.hangUp((call) => now >= call.at);
    while (now >= this.nextCallAt()) {
      const { ask } = at(this.planned.splice(0, 1), 0);
      this.open.push({ ask, at: now + Math.max(MOST_PATIENCE, patience) });
      this.world.send(ask);
    }
    return Math.min(this.nextCallAt(), ...this.open.map((call) => call.at));
  }

  /** Ends the call, if the request is one of these. Says whether it is. */
  answered(ask: Ask): boolean {
    const { length } = this.open;
    this.open = this.open.filter((call) => call.ask !== ask);
    return this.open.length < length;
  }

  /** This process has said something, so she needs no other of its organisation. */
  heardFrom(peer: Peer): void {
    this.planned = this.planned.filter((call) => !to(peer)(call));
    this.hangUp(to(peer));
  }

  callOff(): void {
    this.planned = [];
    this.hangUp(() => true);
  }

  private nextCallAt(): number {
    return this.open.length >= this.mostOpen ? NEVER : (this.planned[0]?.at ?? NEVER);
  }

  private hangUp(which: (call: Call) => boolean): void {
    for (const { ask } of this.open.filter(which)) this.world.cancel(ask);
    this.open = this.open.filter((call) => !which(call));
  }
}
