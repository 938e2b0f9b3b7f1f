import { times } from "../../protocol/bytes.ts";
import {
  BEAT_SLACK,
  FIRST_BEAT,
  HURRY_FOR,
  LEAST_PATIENCE,
  LONGEST_ROUND_TRIP,
  PROBE_STALLED,
  STEP_SLACK,
  TICK,
  TICKET_URGENT,
} from "../../protocol/casting-limits.ts";
import { NOT_MOVING, type Ticket } from "../../protocol/line.ts";
import type { Absences } from "./absences.ts";
import { type Ask, NEVER, type Peer, server, worker } from "./ask.ts";
import { beatsWithin, Errand, provesWithin } from "./errand.ts";
import type { MaskRule } from "./mask-rule.ts";
import { Sitting, Stage } from "./sitting.ts";
import type { Standing } from "./standing.ts";
import { Turns } from "./turns.ts";
import type { Answer, Carriers, Masks, World } from "./world.ts";

/** A first request also pays for TCP and TLS. */
const HELLO_ROUND_TRIPS = 3;

/** A crowded server is silent too, so she has no more calls to siblings open than this. */
const MOST_CALLS = 8;

const isUngreeted = ({ peer, stage }: Sitting) => peer.isAuthority && stage === Stage.nothing;

/**
 * A member's way to a ballot. She says hello as she arrives, and has a ballot sealed while she
 * reviews her answers. The errand gives up only one ballot, and only once she has pressed Cast.
 */
export class BallotMaker extends Errand<Sitting> {
  private readonly sealers: Turns;
  private readonly replicas: Turns;
  private readonly maskLiars = new Set<number>();
  private readonly lyingSealers = new Set<number>();
  private readonly sayUnrecognised = new Set<number>();
  private readonly movedWithin = new Set<number>();
  private readonly lateTickets = new Set<number>();
  private readonly passedOver = new Set<number>();
  private answers: boolean[] | undefined;
  private isCast = false;
  private sessions = 0;
  /** Those that she has said hello to, less any that she left only for another ticket or server. */
  private sealersTried = 0;
  private sealersOpened = 0;
  /**
   * Whether her latest greeting or a proof told of a crowd, in which she does not hedge. Until her
   * first greeting she cannot tell silence from a crowd.
   */
  private crowded = true;

  /** She begins with the authority `connected`, if the page has asked one for the hours. */
  constructor(
    world: World,
    standing: Standing,
    member: number,
    private readonly rule: MaskRule,
    connected?: number,
  ) {
    super(world, standing, member, MOST_CALLS);
    this.sealers = new Turns(this.sizes.authorities, world);
    this.replicas = new Turns(this.sizes.replicas, world);
    this.sealers.putLast(standing.unanswered);
    this.replicas.putLast(standing.askedReplicas);
    if (connected !== undefined) this.sealers.putFirst(connected);
  }

  /** The server that has greeted her, at which the page asks for the hours. */
  get sealer(): Peer | undefined {
    return this.places.find(({ stage }) => stage > Stage.nothing)?.peer;
  }

  /** She is shown these answers. She may still change them. */
  review(shown: boolean[]): void {
    this.choose(shown, false);
  }

  /** She presses Cast. Nothing changes her answers afterwards. */
  cast(chosen: boolean[]): void {
    this.choose(chosen, true);
  }

  private choose(chosen: boolean[], pressed: boolean): void {
    if (this.isCast) return;
    if (!this.answers && !this.standing.isWaiting && !this.crowded && this.sealer) {
      // The tries that found her sealer must not slow the search for another.
      this.standing.renew(this.world.now(), 1);
    }
    this.answers = chosen;
    this.isCast = pressed;
    this.standing.waits(this.world.now());
    const differs = ({ committed }: Sitting) => committed?.some((bit, i) => bit !== chosen[i]);
    if (this.parked.some(differs)) this.leaveParked();
    for (const place of this.places) {
      if (differs(place)) {
        // A session holds the answers that she committed to, so new answers need a new one.
        place.masks.startAfresh();
        this.open(place);
      } else if (place.ask === undefined) {
        this.goOn(place);
      } else {
        this.hurry(place);
      }
    }
    this.proceed();
  }

  /**
   * A line lets those who have pressed Cast pass those who review, and a server learns which she is
   * from her open. So she opens again, unless her turn is near and her masks may be on their way.
   * The server gains no time by that: its line must be proven first, and her next probe stays due.
   */
  private hurry(place: Sitting): void {
    const { ask, heldSince } = place;
    const isAhead = ask?.question.kind === "open" && ask.question.ahead && ask.isAwaited;
    if (!this.isCast || !isAhead || this.unprovenAt(place) !== NEVER) return;
    if (!ask.isInLineAt(this.world.now() + HURRY_FOR)) return;
    this.open(place);
    place.heldSince = heldSince;
  }

  protected enoughNodes(): number {
    return Math.max(this.sizes.threshold, this.sizes.maxAbsent + 1);
  }

  protected override hasTime(): boolean {
    const { answers, standing, world } = this;
    return !answers && !standing.isWaiting && world.now() < world.deadline() - TICKET_URGENT;
  }

  protected needsConnection(): boolean {
    const place = this.fetching();
    return place !== undefined && (!place.ask || this.doubtAt(place) <= this.world.now());
  }

  protected connect(): void {
    const { world, member, replicas } = this;
    this.parkSlowSessions();
    const [, newer] = this.places;
    if (this.standing.recentTries(world.now()) > this.enoughNodes()) this.reserves.hangUp();
    else if (newer && !this.needsConnection()) this.setAside(newer);
    const place = this.fetching();
    const enough = world.now() < world.votingEnds() ? this.sizes.authorities : this.enoughNodes();
    if (place?.absences && this.needsConnection()) {
      this.fetch(place, place.absences);
    } else if (this.standing.unanswered.length >= enough) {
      // The authorities may have been switched off. Any one replica can prove the close.
      this.standing.forgetTries();
      world.delayed("TOO_FEW_AUTHORITIES", NOT_MOVING);
      const replica = replicas.next(() => true);
      this.standing.asks(replica);
      const peer = worker(replica, replicas.index(member, world.workers(replica)));
      this.enter(this.sitting(peer, 0), { kind: "look-up" });
    } else {
      const lookUp = !this.isCast && this.sessions === 0;
      this.enter(this.nextSealer(), { kind: "hello", lookUp });
    }
  }

  /** Once she has pressed Cast, a sealer that lets her down is the last that she waits out. */
  protected hedgeAt(): number {
    const { sealersTried, standing, world } = this;
    const mayTry =
      this.isCast &&
      sealersTried > 0 &&
      !this.crowded &&
      standing.recentTries(world.now()) < this.enoughNodes();
    if (!(mayTry || this.reserves.isOneReady) || this.fetching()) return NEVER;
    const hers = this.places.filter((place) => sealersTried === 1 || !isUngreeted(place));
    return Math.max(0, ...hers.map((place) => this.letDownAt(place)));
  }

  /** She makes the rest of her quick tries at once, and goes on with whichever answers first. */
  protected hedge(): void {
    const first = this.reserves.take();
    if (first === undefined) {
      this.spendTry();
      this.reserve(this.nextSealer());
      return;
    }
    this.turnTo(first.place, first.hello, first.answer);
  }

  protected found(call: Ask, answer: Answer): void {
    const { to } = call;
    this.turnTo(this.sitting(to, to.isAuthority ? this.world.servers(to.number) : 0), call, answer);
  }

  /** Takes a place at a node that has answered already. */
  private turnTo(place: Sitting, ask: Ask, answer: Answer): void {
    this.parkSlowSessions();
    for (const other of this.places.filter(isUngreeted)) this.setAside(other);
    this.add(place);
    this.finish(place, ask, answer);
  }

  /**
   * She keeps a session until another has served her, however slow its step is: at starved servers
   * the next would be as slow. It takes up neither of her two places, or liars could fill both. She
   * keeps one for each authority.
   */
  private parkSlowSessions(): void {
    for (const place of this.places) {
      if (
        place.ask?.isStep &&
        this.doubtAt(place) <= this.world.now() &&
        this.mayPark(place) &&
        !this.hasParked(place.peer.number)
      ) {
        this.places = this.places.filter((other) => other !== place);
        this.parked = [...this.parked, place];
      }
    }
  }

  protected mayPark(_: Sitting): boolean {
    return true;
  }

  protected leaveParked(): void {
    for (const place of this.parked) this.leave(place);
  }

  private hasParked(authority: number): boolean {
    return this.parked.some(({ peer }) => peer.number === authority);
  }

  /** Of two places at the same stage she keeps one: the older, if it is the better. */
  protected held(place: Sitting): void {
    if (this.parked.includes(place)) return;
    if (place.ask?.isProven(this.sizes.threshold)) this.learnOfCrowd(true);
    const other = this.otherThan(place);
    if (other === undefined) {
      this.hurry(place);
      return;
    }
    const now = this.world.now();
    if (place === this.places[0]) {
      if (this.probeAt(place) > now && other.stage <= place.stage) this.setAside(other);
    } else if (place.stage === Stage.greeting && other.stage === Stage.greeting) {
      const [promised, offered] = [other.ask?.servedAt ?? NEVER, place.ask?.servedAt ?? NEVER];
      const stays = this.doubtAt(other) > now && promised !== NEVER && promised <= offered;
      this.probed(other);
      this.leave(stays ? place : other);
    }
  }

  protected take(place: Sitting, ask: Ask, answer: Answer): void {
    if (this.parked.includes(place)) {
      this.parked = this.parked.filter((other) => other !== place);
      if (["committed", "sealed", "wrong-masks"].includes(answer.kind)) {
        this.parkSlowSessions();
        this.add(place);
      }
    }
    // A server gathers commits and responds, so only a word that is later than their beat shows load.
    const onTime = ask.isHeld ? 0 : place.roundTrip + FIRST_BEAT + TICK + BEAT_SLACK;
    if (place.stage !== Stage.nothing && ask.firstWordTook > onTime) {
      place.slowestStep = Math.max(place.slowestStep, ask.firstWordTook);
    }
    if (answer.kind === "refused" && answer.verdict.kind === "closed") {
      this.settle(answer.verdict);
    } else if (answer.kind === "greeted") {
      this.learnOfCrowd(answer.crowded || ask.firstWordTook > this.slowGreeting());
      this.measure(place, ask.firstWordTook / HELLO_ROUND_TRIPS);
      this.greeted(place, answer.ticket, answer.silent);
    } else if (answer.kind === "masks") {
      this.takeMasks(place, ask, answer);
    } else if (answer.kind === "committed") {
      this.reach(place, Stage.commit);
    } else if (answer.kind === "sealed") {
      place.ballot = answer.ballot;
      this.leaveParked();
      this.reach(place, Stage.seal);
    } else if (answer.kind === "wrong-masks") {
      for (const j of answer.liars) this.maskLiars.add(j);
      this.open(place);
    } else if (answer.kind === "sealer-lied") {
      if (!this.lyingSealers.has(place.peer.number)) this.standing.waiveGap(this.world.now());
      this.lyingSealers.add(place.peer.number);
      this.leave(place);
    } else if (answer.kind === "no-ballot") {
      this.standing.waiveGap(this.world.now());
      this.leave(place);
    } else {
      this.failed(place, ask, answer);
    }
  }

  protected override leave(place: Sitting): void {
    super.leave(place);
    this.forgetSession(place);
  }

  /** A helper's failure costs her only that helper. She keeps her session. */
  private failed(place: Sitting, ask: Ask, answer: Answer): void {
    if (ask.question.kind !== "fetch") this.leave(place);
    if (answer.kind !== "unrecognised" || !ask.to.isAuthority) return;
    if (this.sayUnrecognised.has(ask.to.number)) return;
    if (this.sayUnrecognised.add(ask.to.number).size >= this.sizes.threshold) {
      this.world.delayed("CODE_NOT_RECOGNISED", NOT_MOVING);
    }
  }

  private learnOfCrowd(isThere: boolean): void {
    this.crowded = isThere;
    if (isThere) this.reserves.hangUp();
  }

  /** A hello that is only slow may be her one honest try, so outside a crowd she lets it run. */
  private setAside(place: Sitting): void {
    if (isUngreeted(place) && !this.crowded) {
      this.places = this.places.filter((other) => other !== place);
      this.reserves.add(place);
    } else {
      this.leave(place);
    }
  }

  private nextSealer(): Sitting {
    const sealer = this.sealers.next(
      (j) => !this.isLiar(j) && !this.isAt(true, j) && !this.reserves.has(j) && !this.hasParked(j),
    );
    this.sealersTried++;
    this.standing.tries(sealer);
    return this.sitting(this.serverOf(sealer), this.world.servers(sealer));
  }

  private serverOf(authority: number): Peer {
    return server(authority, this.sealers.index(this.member, this.world.servers(authority)));
  }

  private measure(place: Sitting, roundTrip: number): void {
    place.roundTrip = this.allowFor(this.crowded ? LONGEST_ROUND_TRIP : roundTrip);
    place.beatsWithin = beatsWithin(place.roundTrip);
    place.provesWithin = provesWithin(place.beatsWithin);
  }

  /** Those that she has yet to try come first, and of them those that nobody has called silent. */
  private carriers(place: Sitting): Carriers {
    const { peer, roundTrip, slowestStep } = place;
    const others = this.sealers.upcoming
      .filter((j) => j !== peer.number && !this.isLiar(j))
      .slice(0, this.enoughNodes() - 1)
      .map((j) => this.serverOf(j));
    // Where servers or her device are busy, a beat may be twice as late as any word so far.
    const busy = Math.min(2 * slowestStep - roundTrip, PROBE_STALLED);
    // On a short link a new connection costs her little, so she gives a busy server that time instead.
    const least = Math.max(place.beatsWithin, LEAST_PATIENCE - 2 * roundTrip);
    return { sealer: peer, roundTrip, beatsWithin: Math.max(least, busy), others };
  }

  /** A greeting that takes longer has waited for its handshake, as in a crowd. */
  private slowGreeting(): number {
    return HELLO_ROUND_TRIPS * this.world.roundTrip + STEP_SLACK;
  }

  private greeted(place: Sitting, ticket: Ticket, silent: number[]): void {
    this.standing.forgetTries();
    const doubtful = this.doubts(place.peer, ticket);
    // A hint that names more than could be silent is a lie, or of no use.
    if (silent.length <= this.sizes.maxAbsent) this.sealers.putLast(silent);
    const among = this.world.servers(place.peer.number);
    const moves =
      among > place.among && this.sealers.index(this.member, among) !== place.peer.index;
    if (doubtful) this.sealersTried--;
    const isNamed = silent.includes(place.peer.number) && silent.length <= this.sizes.maxAbsent;
    if (doubtful || (isNamed && this.passesOver(place.peer.number))) {
      this.leave(place);
    } else if (moves && !this.movedWithin.has(place.peer.number)) {
      // She has just learnt of more servers, and hers is among the others. A liar could say so for ever.
      this.movedWithin.add(place.peer.number);
      this.leave(place);
      this.sealers.putFirst(place.peer.number);
      this.sealersTried--;
    } else {
      this.reach(place, Stage.greeting);
    }
  }

  /**
   * Keeps the ticket, and says whether she wants another sealer's. One that makes her early or late
   * may be a lie, or may hide an extension, until t agree. Once she has answers her open finds that
   * out, unless her own clock says that she can still get a ticket in time.
   */
  private doubts(sealer: Peer, ticket: Ticket): boolean {
    const { world, standing } = this;
    const late = standing.offer(ticket).time >= world.deadline();
    const early = Math.max(ticket.time, world.now()) < world.opens();
    const doubtful = this.answers ? late && world.now() < world.deadline() : early || late;
    if (!doubtful) return false;
    const saying = early ? this.sayEarly : this.lateTickets;
    if (!saying.has(sealer.number)) standing.waiveGap(world.now());
    saying.add(sealer.number);
    this.outOfHours(saying, sealer, early ? "AUTHORITIES_SAY_EARLY" : "AUTHORITIES_SAY_CLOSED");
    return saying.size < this.sizes.threshold;
  }

  /** She leaves a place that has come less far, and goes on here. */
  private reach(place: Sitting, stage: number): void {
    place.stage = stage;
    const other = this.otherThan(place);
    if (other && (other.stage < stage || (other.stage === stage && place === this.places[0]))) {
      this.leave(other);
    }
    this.goOn(place);
  }

  protected goOn(place: Sitting): void {
    const { answers, isCast } = this;
    const { stage, session, peer } = place;
    if (answers === undefined) return;
    if (stage === Stage.greeting) {
      this.open(place);
    } else if (stage === Stage.allMasks) {
      place.committed = answers;
      this.ask(place, peer, { kind: "commit", session, answers, ahead: !isCast });
    } else if (stage === Stage.commit) {
      this.ask(place, peer, { kind: "respond", session, ahead: !isCast });
    } else if (stage === Stage.seal && isCast) {
      this.end();
      this.standing.renew(this.world.now(), 0);
      this.world.made(place.ballot, this.carriers(place));
    } else if (stage === Stage.seal) {
      this.standing.rests();
    }
  }

  /** Each open begins a session with new keys and notes, since masks serve one commit. */
  protected open(place: Sitting): void {
    const without = times(this.sizes.authorities, (i) => i + 1).filter(
      (j) => place.masks.unwanted.includes(j) || this.maskLiars.has(j),
    );
    if (without.length > this.sizes.maxAbsent || without.includes(place.peer.number)) {
      this.leave(place);
      return;
    }
    // So many sealers include an honest one, so she believes the last of them and all later ones.
    if (place.session === 0) place.owesProof = ++this.sealersOpened < this.enoughNodes();
    this.forgetSession(place);
    const [session, { ticket }] = [++this.sessions, this.standing];
    place.session = session;
    place.stage = Stage.greeting;
    place.committed = undefined;
    this.ask(place, place.peer, { kind: "open", session, without, ticket, ahead: !this.isCast });
  }

  private takeMasks(place: Sitting, ask: Ask, masks: Masks): void {
    for (const j of masks.liars) this.maskLiars.add(j);
    if (ask.question.kind === "fetch") this.standing.waiveGap(this.world.now());
    else this.measure(place, ask.firstWordTook);
    const next = place.masks.take(ask, masks);
    if (
      next === "leave" ||
      (!this.isCast && place.masks.isSealerNamed && this.passesOver(place.peer.number))
    ) {
      this.leave(place);
    } else if (next === "commit") {
      this.reach(place, Stage.allMasks);
    } else if (next === "open-again") {
      this.open(place);
    } else {
      place.absences = next;
      this.reach(place, Stage.someMasks);
    }
  }

  /** Asks one more helper for the masks that she lacks, or tries another sealer if none is left. */
  private fetch(place: Sitting, absences: Absences): void {
    const help = absences.nextHelp(place.session);
    if (help) {
      this.ask(place, help.helper, help.fetch);
    } else {
      this.sealers.putLast(absences.lacking);
      this.leave(place);
      // She has paid for a try, and the next may be far off.
      this.connect();
    }
  }

  private fetching(): Sitting | undefined {
    return this.places.find(({ stage }) => stage === Stage.someMasks);
  }

  private forgetSession({ session }: Sitting): void {
    if (session !== 0) this.world.forget(session);
  }

  private sitting(peer: Peer, among: number): Sitting {
    return new Sitting(peer, among, this.rule.at(peer.number, this.maskLiars));
  }

  /**
   * Whether she leaves a sealer that is named as slow: only a few, once, and in a crowd not after Cast.
   * It must not cost her a long gap, so she needs another live server, or a quick try left.
   */
  private passesOver(sealer: number): boolean {
    const { passedOver, sizes } = this;
    if (this.isCast && this.crowded) return false;
    const hasAnother =
      this.reserves.isOneReady ||
      this.places.some((at) => at.stage !== Stage.nothing && at.peer.number !== sealer) ||
      this.standing.recentTries(this.world.now()) < this.enoughNodes();
    if (!hasAnother) return false;
    if (passedOver.size >= sizes.maxAbsent || passedOver.has(sealer)) return false;
    passedOver.add(sealer);
    return true;
  }

  private isLiar(authority: number): boolean {
    return this.maskLiars.has(authority) || this.lyingSealers.has(authority);
  }
}
