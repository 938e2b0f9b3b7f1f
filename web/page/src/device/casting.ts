// One member's ballot on this device, from her code to a final outcome. It gathers the evidence,
// and `tell` alone says what that means. It draws nothing.
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { proxy } from "comlink";
import type { Verdict } from "../client/board.ts";
import type { Observer } from "../client/sealing.ts";
import { sleep } from "../client/timing.ts";
import { type Bytes, equal } from "../protocol/bytes.ts";
import type { Outbox } from "./outbox.ts";
import type { HeldReceipt } from "./saved-ballots.ts";
import type { TabMemory } from "./tab-memory.ts";
import { type Fact, type Source, type Told, tell, type Whose } from "./told.ts";
import type { RemoteClient } from "./worker-link.ts";

/**
 * How it ended. "cast" is a receipt for the very bytes that she cast in this tab, and "cast-earlier"
 * for a ballot that this device had made before. "already-voted" is for any other. "lost" is a
 * receipt for a ballot that the log lacks, and will not take again.
 */
export type Outcome =
  | (Extract<Told, { source: Source }> & { readonly receipt: HeldReceipt })
  | { readonly kind: Exclude<Verdict["kind"], "receipt" | "already-voted"> | "inactive" };

/** After this many milliseconds without a verdict on her post, something may be wrong. */
export const SLOW_POST = 4000;

export interface CastingListener extends Omit<Observer, "keep"> {
  /** This device has no ballot of hers, so answers are needed. */
  ask(): void;
  /** Nothing is known of her, and her code was not given. */
  askCode(): void;
  /** This tab has finished a ballot, and this is the one that the device will post. */
  made(ballot: Bytes): void;
  /** A ballot exists, and from now on may be in the log. With `unused` it has another tab's answers. */
  posting(saved: Promise<boolean>, unused: boolean): void;
  /** It comes again if better evidence changes the outcome. */
  ended(outcome: Outcome): void;
}

export class Casting {
  private left = false;
  /** The ballot that she cast in this tab. */
  private made: Bytes | undefined;
  /** The one ballot of hers that this device posts. */
  private ballot: Bytes | undefined;
  private isSaved = Promise.resolve(false);
  private readonly proofs: Partial<Record<Source, { whose: Whose; receipt: HeldReceipt }>> = {};
  private readonly facts = new Set<Fact>();
  private revocation: "replaced" | "withdrawn" = "withdrawn";
  /** What the listener last heard, so that it hears only changes. */
  private said = "";
  private outcome: Outcome | undefined;
  private isAsking = false;

  constructor(
    private readonly client: Promise<RemoteClient>,
    private readonly outbox: Outbox,
    private readonly tab: TabMemory,
    readonly member: number,
    private readonly listener: CastingListener,
  ) {
    const { made } = tab.visit;
    this.made = made === undefined ? undefined : hexToBytes(made);
  }

  /** Without her code, as after a reload, it can only find an outcome. */
  async run(code: string | undefined): Promise<void> {
    const { outbox, member } = this;
    outbox.attend(member);
    this.attend().catch(() => {}); // A client that did not start fails the next call too.
    const saved = await this.unlessLeft(outbox.ballots.get(member));
    const ballot = saved.ballot ?? outbox.ballotOf(member) ?? this.made;
    if (saved.receipt) return this.confirm(saved.receipt, ballot);
    if (ballot) return this.post(ballot);
    if (this.ballot) return;
    if (code === undefined) {
      await this.lookUp();
      if (this.said === "") this.listener.askCode();
      return;
    }
    this.isAsking = true;
    this.listener.ask();
    const earlier = { ticket: saved.ticket, ...this.tab.arrivalOf(member) };
    const made = await this.unlessLeft((await this.client).make(code, earlier));
    if ("kind" in made) return this.hear("board", made);
    if (this.ballot || this.outcome) return;
    // From this line on it is too late to leave without voting, and the page no longer offers it.
    this.isAsking = false;
    this.made = made;
    this.tab.update({ made: bytesToHex(made) });
    return this.post(made);
  }

  /** It comes before the outbox's first post, which keeps to the pace of her tries too. */
  private async attend(): Promise<void> {
    const { tab, member, listener } = this;
    let ticketTime: number | undefined;
    const isOver = () => this.left || this.outcome !== undefined;
    const observer: Observer = {
      delayed: (delay, line) => void (isOver() || listener.delayed(delay, line)),
      checked: (checked) => void (isOver() || listener.checked?.(checked)),
      held: (isHeld) => void (isOver() || listener.held?.(isHeld)),
      deadlineMoved: (deadline) => listener.deadlineMoved(deadline),
      keep: (kept) => {
        if (isOver()) return;
        if (tab.visit.member === member) tab.update({ kept });
        if (kept.ticket === undefined || kept.ticket.time === ticketTime) return;
        ticketTime = kept.ticket.time;
        if (!this.ballot) void this.outbox.ballots.keepTicket(member, kept.ticket);
      },
    };
    const { kept } = tab.visit;
    await (await this.client).attend(member, kept, proxy(observer));
  }

  /** Takes up a ballot of hers that another tab has made: the one given, or else any that is saved. */
  async catchUp(given?: Bytes): Promise<void> {
    const ballot = given ?? (await this.outbox.ballots.get(this.member)).ballot;
    if (ballot && !this.left && !this.outcome) await this.post(ballot);
  }

  /** Asks what the board proves about her just now, or else the site's finished copy. */
  async lookUp(): Promise<void> {
    const verdict = await this.unlessLeft((await this.client).lookUp(this.member));
    await (verdict ? this.hear("board", verdict) : this.searchCopy());
  }

  async checkNow(): Promise<void> {
    await (await this.client).checkNow();
  }

  async searchCopy(): Promise<void> {
    const verdict = await this.unlessLeft((await this.client).findInMirror(this.member));
    this.facts.add("searched");
    if (verdict) this.outbox.settle(this.member, verdict);
    await (verdict ? this.hear("copy", verdict) : this.report());
  }

  /** Nothing more is said or noted about her. A ballot that is not finished yet is never used. */
  leave(): void {
    this.left = true;
    this.outbox.attend(undefined);
  }

  /** A new visit drops the ballot that this tab was making, with its answers. */
  dropAnswers(): void {
    if (this.isAsking) this.attend().catch(() => {});
  }

  async beforeSleep(): Promise<void> {
    await (await this.client).beforeSleep();
  }

  async nearEnd(): Promise<void> {
    await (await this.client).nearEnd();
  }

  async review(answers: boolean[]): Promise<void> {
    await (await this.client).review(answers);
  }

  async cast(answers: boolean[]): Promise<void> {
    await (await this.client).cast(answers);
  }

  async check(answers: boolean[], show: (mark: Bytes) => void): Promise<void> {
    await (await this.client).checkDevice(answers, proxy(show));
  }

  async test(): Promise<Bytes | undefined> {
    return this.unlessLeft((await this.client).testMark());
  }

  /** Never resolves once she has left. */
  private async unlessLeft<T>(awaited: T): Promise<Awaited<T>> {
    const value = await awaited;
    return this.left ? await new Promise<never>(() => {}) : value;
  }

  /** Saves and posts the first ballot that it is given, or another tab's if that was saved before. */
  private async post(offered: Bytes): Promise<void> {
    const { outbox, member } = this;
    if (this.ballot) return;
    this.ballot = offered;
    this.tab.update({ code: undefined });
    this.dropAnswers();
    const first = outbox.ballots.keepFirst(member, offered);
    this.isSaved = first.then((kept) => kept !== undefined);
    await this.report();
    this.ballot = (await first) ?? offered;
    const verdict = outbox.post(member, this.ballot);
    if (offered === this.made) this.listener.made(this.ballot);
    await this.report();
    this.watchCode().catch(() => {}); // A client that has failed fails her post too.
    await this.hear("board", await this.unlessLeft(verdict));
  }

  /** To her post, a board that lacks her code's amendment only looks busy. The post goes on. */
  private async watchCode(): Promise<void> {
    for (let gap = SLOW_POST; ; gap *= 2) {
      await this.unlessLeft(sleep(gap));
      if (this.outcome) return;
      if (await (await this.client).isInactive(this.member)) this.facts.add("inactive");
      await this.report();
    }
  }

  /** A saved receipt is shown at once. A board that was restored may have lost its ballot since. */
  private async confirm(receipt: HeldReceipt, ballot: Bytes | undefined): Promise<void> {
    const client = await this.client;
    const isFor = (entry: Bytes) => this.unlessLeft(client.isReceiptFor(receipt.proof, entry));
    const whose = this.made && (await isFor(this.made)) ? "these" : "other";
    this.proofs.saved = { whose, receipt };
    await this.report();
    if (ballot === undefined) return;
    const verdict = await this.unlessLeft(client.post(this.member, ballot));
    if ("logged" in verdict) {
      const { position, entry } = verdict.logged;
      if (position === receipt.position && (await isFor(entry))) return;
      await this.outbox.ballots.keepReceipt(this.member, verdict.logged);
    }
    await this.hear("board", verdict);
  }

  private hear(source: Source, verdict: Verdict): Promise<void> {
    if ("logged" in verdict) {
      const receipt = verdict.logged;
      this.proofs[source] = { whose: this.whose(receipt.entry), receipt };
    } else if (verdict.kind === "replaced" || verdict.kind === "withdrawn") {
      this.revocation = verdict.kind;
      this.facts.add("revoked");
    } else this.facts.add(verdict.kind);
    return this.report();
  }

  private whose(ballot: Bytes): Whose {
    if (this.made && equal(ballot, this.made)) return "these";
    return this.ballot && equal(ballot, this.ballot) ? "earlier" : "other";
  }

  /** Tells the listener what the evidence means, if that has changed. */
  private async report(): Promise<void> {
    const { facts, proofs, ballot } = this;
    if (this.left) return;
    if (this.made || this.tab.visit.answered) facts.add("answered");
    const [board, copy, saved] = [proofs.board?.whose, proofs.copy?.whose, proofs.saved?.whose];
    const told = tell({ board, copy, saved, made: ballot && this.whose(ballot), facts });
    const receipt = "source" in told ? proofs[told.source]?.receipt : undefined;
    const said = JSON.stringify([told, receipt?.position]);
    if (told.kind === "open" || said === this.said) return;
    this.said = said;
    if ("source" in told) return receipt && this.end({ ...told, receipt });
    switch (told.kind) {
      case "posting":
        return this.listener.posting(this.isSaved, told.unused);
      case "awaits-copy":
        return this.searchCopy();
      case "revoked":
        return this.end({ kind: this.revocation });
      case "closed":
      case "ended":
      case "invalid":
      case "inactive":
        return this.end({ kind: told.kind });
    }
  }

  private end(outcome: Outcome): void {
    this.outcome = outcome;
    this.tab.update({ kept: undefined });
    this.outbox.attend(undefined, this.member);
    this.listener.ended(outcome);
  }
}
