// All that the pages ask of the protocol. It runs in a worker, so it takes and gives plain data.
import { at, type Bytes, equal, unlessInvalid, utf8 } from "../protocol/bytes.ts";
import { GIVE_UP } from "../protocol/casting-limits.ts";
import { readCode } from "../protocol/code.ts";
import { memberKey } from "../protocol/credential.ts";
import { checkEscrowKeys } from "../protocol/escrow/keys.ts";
import { EscrowSession } from "../protocol/escrow/session.ts";
import { checkSignature } from "../protocol/group.ts";
import { isTicketFor, type Ticket } from "../protocol/line.ts";
import { authorityOf, type Manifest } from "../protocol/manifest.ts";
import { repeatsMasks } from "../protocol/old-ballot.ts";
import { leafHash } from "../tlog/merkle.ts";
import { checkLeaf, readReceipt } from "../tlog/receipt.ts";
import { Board, type Verdict } from "./board.ts";
import { disclosedAnswers, type LoggedMark, loggedMark, MarkedSessions } from "./device-check.ts";
import {
  addressOf,
  type End,
  ErrandRunner,
  type Hooks,
  helloPath,
  type Made,
} from "./errand-runner.ts";
import { type Peer, server } from "./member/ask.ts";
import { CheckingMaker } from "./member/checking-maker.ts";
import { type Errand, patienceOn } from "./member/errand.ts";
import { escrowRule } from "./member/escrow/rule.ts";
import { Posting } from "./member/posting.ts";
import { type Kept, Standing } from "./member/standing.ts";
import { random, shuffled } from "./member/turns.ts";
import { type Answer, type Carriers, FAILED, type World } from "./member/world.ts";
import type { Network } from "./network.ts";
import { fetchNodes, type Nodes } from "./nodes.ts";
import { fetchPaper, type PaperNews } from "./paper.ts";
import { checkReceipt, type Finding } from "./receipt-check.ts";
import { PublicRecord } from "./record.ts";
import { ReplyJudge } from "./reply-judge.ts";
import { type Ending, fetchEnding, fetchMirroredEnding, type Result } from "./result.ts";
import { SessionSteps } from "./session-steps.ts";
import { SpareSession } from "./spare-session.ts";
import { REQUEST, sleep } from "./timing.ts";
import { type Observer, Visit } from "./visit.ts";
import { type Sources, VotedCheck } from "./voted-check.ts";
import { firstInWaves, waveOf } from "./waves.ts";

/** For this many milliseconds, the board's word that she has not voted lets a ballot go out. */
const LOOK_UP_LIFE = 2000;

const verdictOf = (end: End) => (end.kind === "made" || end.kind === "not-voted" ? undefined : end);

export class Client {
  private readonly board: Board;
  private visit: Visit | undefined;
  private making: ErrandRunner<CheckingMaker> | undefined;
  private votedCheck: VotedCheck | undefined;
  /** Every errand that is under way, for any member. */
  private readonly runners = new Set<ErrandRunner<Errand>>();
  private marked: MarkedSessions | undefined;
  private made: Made | undefined;
  private sawNotices = false;
  /** The server that was last asked for the hours, to which the page may still be connected. */
  private connected: Peer | undefined;
  /** Her sealer, once it has failed to tell them. */
  private silent: Peer | undefined;
  /** The authority that was last asked for a second word on them. */
  private another: number | undefined;

  /**
   * Throws Invalid unless every authority has signed the manifest. `roundTrip` is what the page knows
   * of her link, in milliseconds.
   */
  constructor(
    manifest: Manifest,
    network: Network,
    private readonly roundTrip: number,
  ) {
    const { draft, signatures } = manifest.signed;
    for (const [i, { signingKey }] of manifest.authorities.entries()) {
      checkSignature(signingKey, "manifest", draft, at(signatures, i));
    }
    if (manifest.format.isCurrent) checkEscrowKeys(manifest);
    // A new connection takes three round trips, and a node that she can vote through is not silent.
    const least = Math.min(GIVE_UP, 4 * roundTrip);
    this.board = new Board(manifest, async (call) => {
      const reply = await network({ ...call, timeout: Math.max(call.timeout, least) });
      this.sawNotices ||= Boolean(reply.notices);
      return reply;
    });
  }

  private get maker(): CheckingMaker | undefined {
    return this.making?.errand;
  }

  /**
   * This member is at the screen, and whatever the last one had begun is dropped. `kept` is her
   * standing from before a reload.
   */
  attend(member: number, kept: Kept | undefined, observer: Observer): void {
    this.making?.stop();
    this.making = undefined;
    this.votedCheck?.stop();
    this.marked = undefined;
    this.visit?.leave();
    this.visit = new Visit(this.board, member, kept, observer);
  }

  /**
   * Whether one server, her own if she has one, knows of a later deadline or of the close. Undefined
   * if it is silent. Only her sealer hears her index.
   */
  async hoursMayHaveChanged(deadline: number): Promise<boolean | undefined> {
    const { board, visit } = this;
    const { manifest } = board;
    // The server that holds her would tell her of the close.
    if (visit?.isInLine) return false;
    const hers = this.maker?.sealer;
    const other = this.serverOf(1 + random(manifest.authorities.length));
    const peer = hers && hers === this.silent ? (this.connected ?? other) : (hers ?? other);
    this.connected = peer;
    const { answer, reply } = await this.hello(peer, peer === hers ? (visit?.member ?? 0) : 0);
    // With no sealer, each hello goes to another server, and costs a new connection.
    visit?.saidHello(hers ? answer : FAILED, reply);
    if (hers && answer.kind === "greeted") visit?.greeted(answer.ticket.time);
    const changed = this.isNews(answer, deadline);
    if (changed === undefined) {
      this.connected = undefined;
      if (peer === hers) this.silent = hers;
    }
    return changed;
  }

  /** The same question for each other authority in turn, without her index. Hers may be cut off from the board, or lie. */
  async anotherKnowsMore(deadline: number): Promise<boolean> {
    const { length } = this.board.manifest.authorities;
    if (this.visit?.isInLine) return false;
    const next = (number: number) => 1 + (number % length);
    this.another = next(this.another ?? random(length));
    if (this.another === this.connected?.number) this.another = next(this.another);
    return (
      this.isNews((await this.hello(this.serverOf(this.another), 0)).answer, deadline) ?? false
    );
  }

  private serverOf(authority: number): Peer {
    return server(authority, random(authorityOf(this.board.manifest, authority).servers.length));
  }

  private async hello(peer: Peer, member: number, lookUp = false) {
    const { board } = this;
    const address = addressOf(board.manifest, peer);
    const path = helloPath(member, lookUp);
    const reply = await board.network({ address, path, timeout: REQUEST });
    return { reply, answer: new ReplyJudge(board, member).judge("hello", reply) };
  }

  private isNews({ kind }: Answer, deadline: number): boolean | undefined {
    if (kind === "greeted") return this.board.closes > deadline;
    // Without a look-up, a server tells of her ballot or her code only after the close.
    return kind === "settled" || kind === "refused" ? true : undefined;
  }

  /**
   * Her finished ballot once she has cast, or at any time the board's proof that none is needed.
   * `ticket` is from an earlier visit. In an election of version 1 or 2 only the proof can come.
   */
  async make(code: string, ticket?: Ticket): Promise<Bytes | Verdict> {
    const { board, visit, connected } = this;
    const read = readCode(board.manifest, code);
    if ("slip" in read || read.member !== visit?.member) throw new Error("the code is not hers");
    if (ticket && unlessInvalid(() => isTicketFor(board.manifest, read.member, ticket))) {
      visit.standing.offer(ticket);
    }
    const check = this.checkVoted(visit);
    if (!board.manifest.format.isCurrent) {
      check.askReplicas();
      return check.verdict;
    }
    const spare = new SpareSession(
      () =>
        new SessionSteps(
          board.manifest,
          new EscrowSession(board.manifest, memberKey(board.manifest, read)),
        ),
    );
    const hooks: Hooks = {
      delayed: (cause, quote) => visit.delayed(cause, quote),
      answered: (ask, answer, reply) => {
        visit.answered(ask, answer, reply);
        if (answer.kind !== "greeted") return;
        if (reply.foundNoBallot || visit.isEarly) check.hear({ kind: "not-voted" });
        else check.missed();
        if (!visit.hasReviewed) spare.warmUp();
      },
      newSession: () => spare.take(),
    };
    const runner = new ErrandRunner(
      new ReplyJudge(board, read.member),
      this.roundTrip,
      hooks,
      this.runners,
      (world) =>
        new CheckingMaker(
          world,
          visit.standing,
          read.member,
          escrowRule(world, read.member),
          connected?.number,
        ),
    );
    this.making = runner;
    visit.arrive();
    const end = await Promise.race([runner.result, check.verdict]).finally(() => {
      runner.stop();
      check.stop();
      visit.leave();
    });
    this.making = undefined;
    if (end.kind === "made") {
      this.made = end;
      return end.ballot;
    }
    // One node can prove the close, but not that she has no ballot.
    return end.kind === "closed" || end.kind === "not-voted" ? { kind: "ended" } : end;
  }

  private checkVoted(visit: Visit): VotedCheck {
    const sources: Sources = {
      isCrowded: () => visit.isCrowded,
      askSealer: async () => {
        const sealer = this.maker?.sealer;
        if (sealer === undefined) return undefined;
        const { answer, reply } = await this.hello(sealer, visit.member, true);
        if (answer.kind === "settled") return answer.verdict;
        return answer.kind === "greeted" && reply.foundNoBallot ? { kind: "not-voted" } : undefined;
      },
      askReplicas: () => this.askBoard(new ReplyJudge(this.board, visit.member), "look-up"),
    };
    this.votedCheck = new VotedCheck(sources, (isChecked) => visit.checked(isChecked));
    return this.votedCheck;
  }

  /** She wants to know whether she has voted, whatever the crowd. */
  askReplicas(): void {
    this.votedCheck?.askReplicas();
  }

  /** She has returned to the page, or with `isReconnected` her connection has. No try waits for its gap. */
  tryNow(isReconnected: boolean): void {
    for (const runner of this.runners) runner.tryNow(isReconnected);
    this.votedCheck?.tryNow();
  }

  /** She is shown these answers, and may still change them. There is a bit for each. */
  review(answers: boolean[]): void {
    if (this.visit) this.visit.hasReviewed = true;
    this.maker?.review(answers);
  }

  cast(answers: boolean[]): void {
    if (this.visit) this.visit.hasReviewed = true;
    // Her post finds an earlier ballot too.
    this.votedCheck?.stop();
    this.maker?.cast(answers);
  }

  /** From now until her next review, each session stops at its mark, until she tests or casts it. */
  checkDevice(answers: boolean[], show: (mark: Bytes) => void): void {
    this.marked = new MarkedSessions(this.board);
    if (this.making) this.marked.begin(this.making, answers, show);
  }

  async testMark(): Promise<Bytes | undefined> {
    return this.marked?.test();
  }

  disclosedAnswers(member: number, mark: Bytes, disclosure: Bytes): boolean[] | undefined {
    return disclosedAnswers(this.board.manifest, member, mark, disclosure);
  }

  async loggedMark(member: number, mark: Bytes): Promise<LoggedMark | undefined> {
    return loggedMark(this.board.manifest, await this.lookUp(member), mark);
  }

  /** Posts a ballot until the verdict is final, first through its sealer if this tab has just made it. */
  async post(member: number, ballot: Bytes): Promise<Verdict> {
    const { made, board } = this;
    const judge = new ReplyJudge(board, member, ballot);
    const visit = this.visit?.member === member ? this.visit : undefined;
    const hooks: Hooks = {
      delayed: (cause, quote) => visit?.delayed(cause, quote),
      beforePost: repeatsMasks(board.manifest, ballot) ? this.freshLookUp(judge) : undefined,
    };
    const carriers = made && equal(made.ballot, ballot) ? made.carriers : undefined;
    const end = await this.askBoard(judge, "post", visit?.standing, hooks, carriers).result;
    const verdict = verdictOf(end);
    if (verdict === undefined) throw new Error("a post ended without a verdict");
    return verdict;
  }

  /** Undefined if she has not voted, or if the board does not say soon. */
  async lookUp(member: number): Promise<Verdict | undefined> {
    if (this.making === undefined) void this.reachAnAuthority();
    const runner = this.askBoard(new ReplyJudge(this.board, member), "look-up");
    const turns = this.board.manifest.replicas.length * patienceOn(this.roundTrip);
    const end = await Promise.race([runner.result, sleep(GIVE_UP + turns)]);
    runner.stop();
    return end ? verdictOf(end) : undefined;
  }

  /** Any answer of theirs brings the notices, which a reload has forgotten. */
  private async reachAnAuthority(): Promise<void> {
    const { manifest, network } = this.board;
    const patience = patienceOn(this.roundTrip);
    const servers = shuffled(manifest.authorities.flatMap(({ servers }) => servers));
    const reached = firstInWaves(servers, patience, async (address) => {
      const { status } = await network({ address, path: "/health", timeout: REQUEST });
      return status === 0 ? undefined : status;
    });
    const steps = Math.max(manifest.authorities.length, waveOf(servers.length) + 1);
    await Promise.race([reached, sleep(steps * patience)]);
  }

  /** Her ballot, if the site's copy of the record has it. */
  async findInMirror(member: number): Promise<Verdict | undefined> {
    const { manifest, network } = this.board;
    const found = await new PublicRecord(manifest, network).ballotInMirror(member);
    const logged = found && unlessInvalid(() => this.board.logged(found.entry, utf8(found.proof)));
    return logged && { kind: "already-voted", logged };
  }

  /** Lets a post go only just after the board has said that she has not voted, however long the tries go on. */
  private freshLookUp(judge: ReplyJudge): () => Promise<Verdict | undefined> {
    let found: Promise<Verdict | undefined>;
    let goodUntil = 0;
    return () => {
      // The wall clock, since the other stands still while a laptop sleeps.
      if (Date.now() <= goodUntil) return found;
      goodUntil = Number.POSITIVE_INFINITY;
      found = this.askBoard(judge, "look-up").result.then((end) => {
        goodUntil = Date.now() + LOOK_UP_LIFE;
        return verdictOf(end);
      });
      return found;
    };
  }

  private askBoard(
    judge: ReplyJudge,
    kind: "post" | "look-up",
    standing = new Standing(),
    hooks: Hooks = {},
    first: Carriers | number = 1 + random(this.board.manifest.replicas.length),
  ) {
    const errand = (world: World) => new Posting(world, standing, judge.member, kind, first);
    return new ErrandRunner(judge, this.roundTrip, hooks, this.runners, errand);
  }

  checkReceipt(proof: string): Promise<Finding> {
    return checkReceipt(this.board, proof);
  }

  isReceiptFor(proof: string, ballot: Bytes): boolean {
    const verify = () => {
      checkLeaf(readReceipt(this.board.manifest, proof), leafHash(ballot));
      return true;
    };
    return unlessInvalid(verify) ?? false;
  }

  isInactive(member: number): Promise<boolean> {
    return this.board.isInactive(member);
  }

  deadline(): Promise<number> {
    return this.board.deadline();
  }

  ending(): Promise<Ending> {
    return fetchEnding(this.board);
  }

  mirroredEnding(): Promise<Ending> {
    return fetchMirroredEnding(this.board);
  }

  paper(result: Result): Promise<PaperNews> {
    return fetchPaper(this.board.manifest, this.board.network, result);
  }

  nodes(): Promise<Nodes> {
    return fetchNodes(this.board.manifest, this.board.network);
  }

  /** What was asked before this became true may have gone to old addresses. */
  knowsNotices(): boolean {
    return this.sawNotices;
  }

  /** Whether some replica's head conflicts with a receipt's. */
  async showsFork(proof: string): Promise<boolean> {
    const { head } = readReceipt(this.board.manifest, proof);
    const other = await this.board.head();
    return other !== undefined && (await this.board.compare(head, other)) === "conflict";
  }
}
