// All that the pages ask of the protocol. It runs in a worker, so it takes and gives plain data.
import { type Announcement, readAnnouncement } from "../protocol/announcement.ts";
import { at, type Bytes, equal, unlessInvalid, utf8 } from "../protocol/bytes.ts";
import { readCode } from "../protocol/code.ts";
import { memberKey } from "../protocol/credential.ts";
import { checkEscrowKeys } from "../protocol/escrow/keys.ts";
import { EscrowSession } from "../protocol/escrow/session.ts";
import { checkSignature } from "../protocol/group.ts";
import { isTicketFor } from "../protocol/line.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { repeatsMasks } from "../protocol/old-ballot.ts";
import { leafHash } from "../tlog/merkle.ts";
import { checkLeaf, readReceipt } from "../tlog/receipt.ts";
import { Board, type Verdict } from "./board.ts";
import { disclosedAnswers, type LoggedMark, loggedMark } from "./device-check.ts";
import { Entrances } from "./entrances.ts";
import { type Hours, HoursWatch } from "./hours-watch.ts";
import { MemberPage } from "./member-page.ts";
import { MemberRequests } from "./member-requests.ts";
import type { Network } from "./network.ts";
import { fetchNodes, type Nodes } from "./nodes.ts";
import { fetchPaper, type PaperNews } from "./paper.ts";
import { random, shuffled } from "./random.ts";
import { checkReceipt, type Finding } from "./receipt-check.ts";
import { PublicRecord } from "./record.ts";
import { ReplyJudge } from "./reply-judge.ts";
import { type Ending, fetchEnding, fetchMirroredEnding, type Result } from "./result.ts";
import { type Observer, Sealing, type Visit } from "./sealing.ts";
import { SessionSteps } from "./session-steps.ts";
import { SpareSession } from "./spare-session.ts";
import { type ClientParts, type End, type Hooks, type Made, TaskRunner } from "./task-runner.ts";
import { GIVE_UP, now, REQUEST, sleep } from "./timing.ts";
import type { Arrival, KeptState } from "./visit/kept.ts";
import { LONGEST_ROUND_TRIP, LOOK_UP } from "./visit/member-times.ts";
import { type Posting, PostTask } from "./visit/post-task.ts";
import type { Surroundings } from "./visit/surroundings.ts";
import { firstInWaves, waveOf } from "./waves.ts";

/** For this many milliseconds, the board's word that she has not voted lets a ballot go out. */
const LOOK_UP_LIFE = 2000;

const verdictOf = (end: End) => (end.kind === "made" || end.kind === "not-voted" ? undefined : end);

export class Client {
  private readonly board: Board;
  private readonly parts: ClientParts;
  private readonly hoursWatch: HoursWatch;
  /** Of the member at the screen, or of the first to come. */
  private page: MemberPage;
  private visit: Visit | undefined;
  private sealing: Sealing | undefined;
  private made: Made | undefined;
  private sawNotices = false;

  /**
   * Throws Invalid unless every authority has signed the manifest. `roundTrip` is what the page knows
   * of her link, in milliseconds.
   */
  constructor(manifest: Manifest, network: Network, roundTrip: number) {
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
    const entrances = new Entrances(this.board.network);
    this.parts = { board: this.board, entrances, roundTrip, running: new Set() };
    this.hoursWatch = new HoursWatch(this.parts);
    this.page = new MemberPage(manifest);
  }

  /**
   * This member is at the screen, and whatever the last one had begun is dropped. `stored` is what
   * she has kept from before a reload.
   */
  attend(member: number, stored: KeptState | undefined, observer: Observer): void {
    const { board } = this;
    this.sealing?.stop();
    this.sealing = undefined;
    if (stored || this.visit) this.page = new MemberPage(board.manifest, stored);
    const { page } = this;
    page.kept.notAfter(now());
    let [kept, closes] = ["", board.manifest.closes];
    const report = () => {
      if (board.closes > closes) observer.deadlineMoved(board.closes);
      const latest = JSON.stringify(page.kept.state);
      if (latest !== kept) observer.keep(JSON.parse(latest));
      [kept, closes] = [latest, board.closes];
    };
    this.visit = { member, page, observer, report };
  }

  /** Undefined if nobody answers. With `another` it does not ask the server that it asked before. */
  async hours(another = false): Promise<Hours | undefined> {
    const { hoursWatch, sealing } = this;
    if (sealing?.server) [hoursWatch.connected, sealing.server] = [sealing.server, undefined];
    const hours = await hoursWatch.ask(this.page, another);
    // Her task reads those lights too, and gets the proof from a server. So no crowd goes to the board.
    return hours?.isAgreed && this.sealing ? { ...hours, seemsClosed: false } : hours;
  }

  /**
   * Her finished ballot once she has cast, or at any time the board's proof that none is needed.
   * The arrival is of an earlier visit. In an election of version 1 or 2 only the proof can come.
   */
  async make(code: string, { ticket, since }: Arrival = {}): Promise<Bytes | Verdict> {
    const { board, visit } = this;
    const { manifest } = board;
    const read = readCode(manifest, code);
    if ("slip" in read || read.member !== visit?.member) throw new Error("the code is not hers");
    if (ticket && unlessInvalid(() => isTicketFor(manifest, read.member, ticket))) {
      visit.page.kept.offer(ticket);
    }
    visit.page.kept.state.since ??= since && Math.min(since, now());
    const judge = new ReplyJudge(board, read.member);
    if (!manifest.format.isCurrent) {
      const verdict = verdictOf(await this.askReplicas(judge).result);
      if (verdict === undefined) visit.observer.checked?.("yes");
      return verdict ?? new Promise<never>(() => {});
    }
    const spare = new SpareSession(
      () => new SessionSteps(manifest, new EscrowSession(manifest, memberKey(manifest, read))),
    );
    const requests = new MemberRequests(judge, () => spare.take());
    this.sealing = new Sealing(this.parts, visit, requests, () => this.askReplicas(judge));
    void spare.warmUp();
    const end = await this.sealing.result;
    this.sealing = undefined;
    if (end.kind !== "made") return end;
    this.made = end;
    return end.ballot;
  }

  /** She wants to know now whether she has voted, whatever the crowd. */
  checkNow(): void {
    this.sealing?.lookUp();
  }

  /** She has returned to the page, or with `isReconnected` her connection has. No try waits for its gap. */
  tryNow(isReconnected: boolean): void {
    for (const runner of this.parts.running) runner.tryNow(isReconnected);
  }

  /** Her tab is hidden, and the browser may stop it. */
  beforeSleep(): void {
    this.sealing?.beforeSleep();
  }

  /** So few questions are left that it is time to connect. */
  nearEnd(): void {
    this.sealing?.nearEnd();
  }

  /** She is shown these answers, and may still change them. There is a bit for each. */
  review(answers: boolean[]): void {
    this.sealing?.review(answers);
  }

  cast(answers: boolean[]): void {
    this.sealing?.cast(answers);
  }

  /** From now until her next review, each session stops at its mark, until she tests or casts it. */
  checkDevice(answers: boolean[], show: (mark: Bytes) => void): void {
    this.sealing?.check(answers, show);
  }

  async testMark(): Promise<Bytes | undefined> {
    return this.sealing?.marks.test();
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
    const held = () => visit?.observer.held?.(runner.task.holders > 0);
    const hooks: Hooks = {
      acked: held,
      ended: held,
      changed: visit?.report,
      beforePost: repeatsMasks(board.manifest, ballot) ? this.freshLookUp(judge) : undefined,
    };
    const sealer = made && equal(made.ballot, ballot) ? made.sealer : undefined;
    const runner = this.askBoard(judge, { ballotBytes: ballot.length, sealer }, visit?.page, hooks);
    const verdict = verdictOf(await runner.result);
    if (verdict === undefined) throw new Error("a post ended without a verdict");
    return verdict;
  }

  /** Undefined if she has not voted, or if the board does not say soon. */
  async lookUp(member: number): Promise<Verdict | undefined> {
    if (this.sealing === undefined) void this.reachAnAuthority();
    const runner = this.askReplicas(new ReplyJudge(this.board, member));
    const turns = this.board.manifest.replicas.length * this.patience;
    const end = await Promise.race([runner.result, sleep(GIVE_UP + turns)]);
    runner.stop();
    return end ? verdictOf(end) : undefined;
  }

  /** The milliseconds that she allows for a first answer on a new connection. */
  private get patience(): number {
    return 3 * Math.min(this.parts.roundTrip, LONGEST_ROUND_TRIP) + LOOK_UP;
  }

  /** Any answer of theirs brings the notices, which a reload has forgotten. */
  private async reachAnAuthority(): Promise<void> {
    const { manifest, network } = this.board;
    const { patience } = this;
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
      found = this.askReplicas(judge).result.then((end) => {
        goodUntil = Date.now() + LOOK_UP_LIFE;
        return verdictOf(end);
      });
      return found;
    };
  }

  /** Asks whether she has voted. */
  private askReplicas(judge: ReplyJudge): TaskRunner<PostTask> {
    return this.askBoard(judge, { replica: 1 + random(this.board.manifest.replicas.length) });
  }

  private askBoard(
    judge: ReplyJudge,
    posting: Posting,
    page = new MemberPage(this.board.manifest),
    hooks: Hooks = {},
  ): TaskRunner<PostTask> {
    const newTask = (outside: Surroundings) =>
      new PostTask(outside, page.kept, page.lights, posting);
    return new TaskRunner(this.parts, page, new MemberRequests(judge), hooks, newTask);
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

  /** Undefined unless this election's office has signed it. */
  announcement(file: Bytes): Announcement | undefined {
    return unlessInvalid(() => readAnnouncement(this.board.manifest, file));
  }

  nodes(early?: (nodes: Nodes) => void): Promise<Nodes> {
    return fetchNodes(this.board.manifest, this.board.network, early);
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
