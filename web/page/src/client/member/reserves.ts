import { GIVE_UP } from "../../protocol/casting-limits.ts";
import { Ask } from "./ask.ts";
import type { Place } from "./errand.ts";
import type { Answer, World } from "./world.ts";

/**
 * Servers that a member has said hello to in case she needs them. One that has answered is alive
 * and connected, so her next request there costs one round trip and no handshake.
 */
export class Reserves<P extends Place> {
  private asked: P[] = [];
  private readonly ready: { place: P; hello: Ask; answer: Answer }[] = [];

  constructor(private readonly world: World) {}

  sayHello(place: P): void {
    place.ask = new Ask(place.peer, { kind: "hello", lookUp: false });
    this.add(place);
    this.world.send(place.ask);
  }

  /** Takes over a place whose hello is on its way. */
  add(place: P): void {
    this.asked.push(place);
  }

  /** Keeps the answer, if it is to one of these hellos. Says whether it is. */
  answered(hello: Ask, answer: Answer): boolean {
    const place = this.asked.find(({ ask }) => ask === hello);
    if (place === undefined) return false;
    this.asked = this.asked.filter((other) => other !== place);
    place.ask = undefined;
    if (answer.kind !== "failed") this.ready.push({ place, hello, answer });
    return true;
  }

  get isOneReady(): boolean {
    return this.ready.length > 0;
  }

  /** How long the one that answered first took to connect and answer. */
  get firstTook(): number {
    return this.ready[0]?.hello.firstWordTook ?? GIVE_UP;
  }

  /** Gives up the one that answered first. */
  take() {
    return this.ready.shift();
  }

  has(authority: number): boolean {
    return this.asked.some(({ peer }) => peer.number === authority);
  }

  /** She no longer waits for those that have not answered. */
  hangUp(): void {
    for (const { ask } of this.asked) if (ask) this.world.cancel(ask);
    this.asked = [];
  }
}
