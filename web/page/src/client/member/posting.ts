import {
  BEAT_SLACK,
  FIRST_CONNECTION_GAP,
  GIVE_UP,
  SEARCH_GAP,
} from "../../protocol/casting-limits.ts";
import { type Ask, NEVER, type Peer, server, worker } from "./ask.ts";
import { Errand, Place, provesWithin } from "./errand.ts";
import { leastQuestion } from "./siblings.ts";
import type { Standing } from "./standing.ts";
import { Turns } from "./turns.ts";
import { Uplink } from "./uplink.ts";
import type { Answer, Carriers, World } from "./world.ts";

/** Her open calls to siblings. The crowd waits for sessions, so these are few members' calls. */
const MOST_CALLS = 32;

/**
 * A member's way to the board's verdict on her ballot, or on whether she has one. A certified entry
 * settles it, whoever brings it. A replica's own word counts once f + 1 have given it, and a
 * sealer's never does.
 *
 * She sleeps through a long gap only if a node holds her request, or has said that it is busy.
 * Otherwise she searches: she tries another replica and another carrier each second.
 */
export class Posting extends Errand {
  private readonly replicas: Turns;
  private readonly uplink: Uplink;
  /** The kind of word that each replica has given. It is not asked again. */
  private readonly said = new Map<number, string>();
  /** Siblings of silent processes that have answered. Her next tries go to them. */
  private alive: Peer[] = [];
  /** The carriers besides her sealer. */
  private readonly others: Peer[] = [];
  private hedgedAt = NEVER;
  private hasCalledOff = false;
  /** When the search may next try each kind of node. A refusal stops it until her next paced try. */
  private carrierSearchAt = NEVER;
  private replicaSearchAt = NEVER;
  private authorities: Turns | undefined;
  private hasSpentATry = false;
  private hasSearched = false;
  private sealer: Peer | undefined;
  private readonly roundTrip: number = 0;
  private readonly beatsWithin: number = 0;

  /** She begins with the carriers of a new ballot, or with the replica of that number. */
  constructor(
    world: World,
    standing: Standing,
    member: number,
    private readonly kind: "post" | "look-up",
    first: Carriers | number,
  ) {
    super(world, standing, member, MOST_CALLS);
    this.uplink = new Uplink(kind === "post" ? (world.ballotBytes ?? 0) : 0);
    this.replicas = new Turns(this.sizes.replicas, world);
    for (const replica of standing.sayClosed) this.said.set(replica, "closed");
    this.replicas.putLast(standing.askedReplicas);
    if (kind === "post") this.replicaSearchAt = world.now() + FIRST_CONNECTION_GAP;
    if (typeof first !== "number") {
      this.sealer = first.sealer;
      this.beatsWithin = first.beatsWithin;
      this.others = first.others;
      this.roundTrip = this.allowFor(first.roundTrip);
    } else if (!standing.askedReplicas.includes(first)) this.replicas.putFirst(first);
  }

  protected enoughNodes(): number {
    return this.sizes.faults + 1;
  }

  protected needsConnection(): boolean {
    return false;
  }

  protected connect(): void {
    const { sealer, world } = this;
    this.restartSearch();
    if (sealer) {
      this.standing.waiveGap(world.now());
      this.postThrough(new Place(sealer), this.beatsWithin);
      this.sealer = undefined;
      return;
    }
    const [older] = this.places;
    if (older) this.probed(older);
    // A search that has found a node to hold her request has done this try's work.
    const isDone = this.hasSearched && this.places.some((place) => this.holdsHer(place));
    this.hasSearched = false;
    if (!isDone) this.askNextReplica(true);
  }

  private holdsHer(place: Place): boolean {
    return place.heldSince !== NEVER && this.world.now() < this.doubtAt(place);
  }

  /**
   * It replaces her newest replica, and never a carrier, which keeps trying for her. The search
   * leaves the older replica alone, or a slow one would never answer.
   */
  private askNextReplica(isReliedOn: boolean): void {
    const place = new Place(this.takeAlive(false) ?? this.nextWorker());
    this.standing.asks(place.peer.number);
    place.isReliedOn = isReliedOn;
    const kept = isReliedOn && this.placesAt(true).length > 0 ? 0 : 1;
    const newest = this.placesAt(false).slice(kept).pop();
    if (newest) this.leave(newest);
    this.places = [...this.places, place];
    this.approach(place);
  }

  /** On a slow uplink she first makes the least request that the node answers. */
  private approach(place: Place): void {
    this.ask(
      place,
      place.peer,
      this.uplink.isSlow ? leastQuestion(place.peer) : { kind: this.kind },
    );
    this.uplink.posted(this.world.now());
  }

  private upload(place: Place): void {
    for (const other of this.unheld()) if (other !== place) this.leave(other);
    this.reserves.hangUp();
    this.ask(place, place.peer, { kind: this.kind });
    this.uplink.giveTo(place, this.world.now());
  }

  private unheld(): Place[] {
    return this.places.filter((place) => place.heldSince === NEVER);
  }

  protected override linkTakenUntil(): number {
    return this.uplink.takenUntil;
  }

  protected override failsAt(place: Place): number {
    return Math.max(super.failsAt(place), this.linkTakenUntil());
  }

  protected override maySettle(ask: Ask): boolean {
    return ask.question.kind === this.kind;
  }

  private placesAt(isAuthority: boolean): Place[] {
    return this.places.filter(({ peer }) => peer.isAuthority === isAuthority);
  }

  private nextWorker(): Peer {
    const replica = this.replicas.next((r) => !this.said.has(r) && !this.isAt(false, r));
    return worker(replica, this.replicas.index(this.member, this.world.workers(replica)));
  }

  /** A post waits for her next try, since what seems silence may be her ballot's slow upload. */
  protected found(call: Ask, answer: Answer): void {
    const { to } = call;
    const isKnown = this.alive.some(
      ({ isAuthority, number, index }) =>
        isAuthority === to.isAuthority && number === to.number && index === to.index,
    );
    if (this.kind === "look-up") this.finish(new Place(to), call, answer);
    else if (!isKnown) this.alive.push(to);
  }

  private takeAlive(isAuthority: boolean): Peer | undefined {
    const useful = this.alive.filter((peer) => peer.isAuthority || !this.said.has(peer.number));
    const first = useful.find((peer) => peer.isAuthority === isAuthority);
    this.alive = useful.filter((peer) => peer !== first);
    return first;
  }

  private nextServer(): Peer {
    this.authorities ??= new Turns(this.sizes.authorities, this.world);
    const j = this.authorities.next((j) => !this.isAt(true, j));
    return server(j, this.authorities.index(this.member, this.world.servers(j)));
  }

  protected hedgeAt(): number {
    const at = Math.min(this.uplink.slowAt, this.otherCarriersAt(), this.searchAt());
    return Math.max(at, this.linkTakenUntil());
  }

  protected hedge(): void {
    if (this.world.now() >= this.uplink.slowAt) {
      this.uplink.isSlow = true;
      for (const place of this.unheld()) this.approach(place);
    } else if (this.world.now() >= this.otherCarriersAt()) this.turnToOtherCarriers();
    else this.search();
  }

  private searchAt(): number {
    if (this.sealer || this.standing.recentTries(this.world.now()) <= this.enoughNodes())
      return NEVER;
    const held = this.places.filter((place) => place.heldSince !== NEVER);
    const at = Math.min(this.nextCarrierAt(), this.replicaSearchAt);
    return Math.max(at, ...held.map((place) => this.doubtAt(place)));
  }

  /** The search hangs up on no carrier, since one that has just started is slow to shake hands. */
  private nextCarrierAt(): number {
    const hasRoom = this.placesAt(true).length < this.sizes.threshold;
    return hasRoom && this.kind === "post" ? this.carrierSearchAt : NEVER;
  }

  private search(): void {
    const now = this.world.now();
    if (!this.hasSpentATry) {
      // A reload has ended her requests. The first new one comes out of her pace.
      const early = this.standing.nextTryAt(this.world) - this.world.now();
      this.spendTry();
      this.standing.wasEarly(early);
      this.connect();
      return;
    }
    this.hasSearched = true;
    if (now >= this.replicaSearchAt) {
      this.replicaSearchAt = now + SEARCH_GAP;
      this.askNextReplica(false);
      return;
    }
    this.carrierSearchAt = now + SEARCH_GAP;
    const place = new Place(this.takeAlive(true) ?? this.nextServer());
    place.isReliedOn = false;
    this.postThrough(place, GIVE_UP);
  }

  private restartSearch(): void {
    this.hasSpentATry = true;
    this.carrierSearchAt = this.world.now() + SEARCH_GAP;
    this.replicaSearchAt = this.carrierSearchAt;
  }

  private otherCarriersAt(): number {
    if (this.sealer || this.others.length === 0) return NEVER;
    if (this.hedgedAt !== NEVER && !this.reserves.isOneReady) return NEVER;
    // A carrier that she dialled together with the reserves should answer when they do.
    const within = this.reserves.firstTook + BEAT_SLACK;
    const letDownAt = (place: Place) =>
      Math.min(place.ask?.missedAt(within) ?? NEVER, this.letDownAt(place));
    const allLetHerDownAt = Math.max(0, ...this.places.map(letDownAt));
    return Math.min(allLetHerDownAt, this.oneIsUnprovenAt());
  }

  /**
   * A greeting shows which carriers are alive, so after silence she sends the board one copy at a
   * time. Nothing shows which would hold her post, so once one has done that she posts to all.
   */
  private turnToOtherCarriers(): void {
    const ready = this.reserves.take();
    if (ready) {
      this.postThrough(ready.place, this.beatsWithin);
      return;
    }
    const toAll = this.world.now() >= this.oneIsUnprovenAt();
    for (const [i, other] of this.others.entries()) {
      // The board may be stalled, so these come out of her quick tries of replicas.
      if (toAll) this.spendTry();
      if (toAll || i === 0) this.postThrough(new Place(other), GIVE_UP);
      else this.reserve(new Place(other));
    }
    this.hedgedAt = this.world.now();
  }

  private postThrough(place: Place, within: number): void {
    place.owesProof = true;
    place.beatsWithin = within;
    place.provesWithin = provesWithin(this.beatsWithin);
    this.places = [...this.places, place];
    this.approach(place);
  }

  private oneIsUnprovenAt(): number {
    return Math.min(...this.places.map((place) => this.unprovenAt(place)));
  }

  /**
   * A sealer that was only a little late is busy, and copies would add to the load. So she calls
   * the hedge off, once, if they have not left yet. Otherwise she keeps every place.
   */
  protected held(place: Place): void {
    if (place.ask?.lacksBoard) place.isReliedOn = false;
    const now = this.world.now();
    this.uplink.heard(place.heldSince);
    const isDialling = this.hedgedAt <= now && now - this.hedgedAt < 2 * this.roundTrip;
    const isSealer = place.peer.isAuthority && !this.others.includes(place.peer);
    if (
      isDialling &&
      isSealer &&
      place.isReliedOn &&
      !this.hasCalledOff &&
      now < this.letDownAt(place)
    ) {
      for (const other of this.places.slice(1)) this.leave(other);
      this.reserves.hangUp();
      this.hedgedAt = NEVER;
      this.hasCalledOff = true;
    }
  }

  protected take(place: Place, ask: Ask, answer: Answer): void {
    if (answer.kind !== "failed" && !this.maySettle(ask)) {
      this.upload(place);
      return;
    }
    if (answer.kind !== "failed") this.uplink.heard(this.world.now());
    this.leave(place);
    const { isAuthority, number } = place.peer;
    if (answer.kind !== "failed") this[isAuthority ? "carrierSearchAt" : "replicaSearchAt"] = NEVER;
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
