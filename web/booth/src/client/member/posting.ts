import { type Ask, type Peer, worker } from "./ask.ts";
import { Errand, Place } from "./errand.ts";
import type { Standing } from "./standing.ts";
import { Turns } from "./turns.ts";
import type { Answer, World } from "./world.ts";

/**
 * A member's way to the board's verdict on her ballot, or on whether she has one. A certified entry
 * settles it, whoever brings it. A replica's own word counts once f + 1 have given it, and a
 * sealer's never does.
 */
export class Posting extends Errand {
  private readonly replicas: Turns;
  /** The kind of word that each replica has given. It is not asked again. */
  private readonly said = new Map<number, string>();
  private sealer: Peer | undefined;

  /** She begins with the sealer that she is still connected to, or with the replica of that number. */
  constructor(
    world: World,
    standing: Standing,
    member: number,
    private readonly kind: "post" | "look-up",
    first: Peer | number,
  ) {
    super(world, standing, member);
    this.replicas = new Turns(this.sizes.replicas, world);
    for (const replica of standing.sayClosed) this.said.set(replica, "closed");
    this.replicas.putLast(standing.askedReplicas);
    if (typeof first !== "number") this.sealer = first;
    else if (!standing.askedReplicas.includes(first)) this.replicas.putFirst(first);
  }

  protected enoughNodes(): number {
    return this.sizes.faults + 1;
  }

  protected needsConnection(): boolean {
    return false;
  }

  protected connect(): void {
    const { kind, sealer, replicas, world } = this;
    if (sealer) {
      this.standing.waiveGap(world.now());
      this.enter(new Place(sealer), { kind });
      this.sealer = undefined;
      return;
    }
    const [older] = this.places;
    if (older) this.probed(older);
    const replica = replicas.next((r) => !this.said.has(r) && !this.isAt(false, r));
    this.standing.asks(replica);
    const index = replicas.index(this.member, world.workers(replica));
    this.enter(new Place(worker(replica, index)), { kind });
  }

  /** Either of two places may bring her receipt, so she keeps both. */
  protected held(): void {}

  protected take(place: Place, _: Ask, answer: Answer): void {
    this.leave(place);
    const { isAuthority, number } = place.peer;
    if (isAuthority) return;
    if (answer.kind === "refused") {
      if (answer.verdict.kind === "closed") this.standing.saysClosed(number);
      if (this.isAgreed(number, answer.verdict.kind)) this.settle(answer.verdict);
    } else if (answer.kind === "no-ballot" && this.isAgreed(number, answer.kind)) {
      this.end();
      this.world.notVoted();
    }
  }

  private isAgreed(replica: number, word: string): boolean {
    if (!this.said.has(replica)) this.standing.waiveGap(this.world.now());
    this.said.set(replica, word);
    return [...this.said.values()].filter((said) => said === word).length > this.sizes.faults;
  }
}
