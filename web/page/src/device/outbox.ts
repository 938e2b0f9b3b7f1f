import type { Verdict } from "../client/board.ts";
import type { Bytes } from "../protocol/bytes.ts";
import type { SavedBallots } from "./saved-ballots.ts";
import type { RemoteClient } from "./worker-link.ts";

/** "other" is a ballot that is waiting while another member is at the screen. */
export type Fate = "waiting" | "logged" | "refused" | "other";

/**
 * Posts this device's finished ballots. Its member pressed Cast before a ballot was saved, so any
 * page posts it, whoever is at the keyboard and whatever the tab remembers.
 */
export class Outbox {
  private readonly posts = new Map<number, { ballot: Bytes; verdict: Promise<Verdict> }>();
  private readonly fates = new Map<number, Fate>();
  private attended: number | undefined;
  private atScreen: number | undefined;

  /** `tell` hears the fates of the ballots that nobody is watching, whenever they change. */
  constructor(
    private readonly client: Promise<RemoteClient>,
    readonly ballots: SavedBallots,
    private readonly tell: (fates: Fate[]) => void,
  ) {}

  /** Takes up the ballots that an earlier page left without a verdict. */
  async resume(): Promise<void> {
    const unsettled = await this.ballots.unsettled();
    await Promise.all(unsettled.map(({ member, ballot }) => this.post(member, ballot)));
  }

  /** The verdict on her first ballot that this page has posted, which need not be this one. */
  post(member: number, ballot: Bytes): Promise<Verdict> {
    const post = this.posts.get(member) ?? { ballot, verdict: this.send(member, ballot) };
    this.posts.set(member, post);
    return post.verdict;
  }

  get isSending(): boolean {
    return [...this.fates.values()].includes("waiting");
  }

  ballotOf(member: number): Bytes | undefined {
    return this.posts.get(member)?.ballot;
  }

  /** The voting page now shows this member's ballot itself, or nobody's. She may stay for her outcome. */
  attend(member: number | undefined, atScreen = member): void {
    [this.attended, this.atScreen] = [member, atScreen];
    if (member !== undefined && this.fates.get(member) !== "waiting") this.fates.delete(member);
    this.report();
  }

  private async send(member: number, ballot: Bytes): Promise<Verdict> {
    this.fates.set(member, "waiting");
    this.report();
    const verdict = await (await this.client).post(member, ballot);
    this.settle(member, verdict);
    return verdict;
  }

  /** Takes the verdict on a ballot that it is posting, wherever that came from. */
  settle(member: number, verdict: Verdict): void {
    if (!this.posts.has(member)) return;
    // Nobody signs "invalid", so a proxy could say it. That ballot stays, and is tried again.
    if ("logged" in verdict) void this.ballots.keepReceipt(member, verdict.logged);
    else if (verdict.kind !== "invalid") void this.ballots.markRefused(member);
    if (member === this.attended) this.fates.delete(member);
    else this.fates.set(member, verdict.kind === "receipt" ? "logged" : "refused");
    this.report();
  }

  private report(): void {
    const others = [...this.fates].filter(([member]) => member !== this.attended);
    // She would take the news of another's ballot for her own, so it waits until she has left.
    const shown = others.flatMap(([member, fate]): Fate[] => {
      if (this.atScreen === undefined || member === this.atScreen) return [fate];
      return fate === "waiting" ? ["other"] : [];
    });
    this.tell([...new Set(shown)]);
  }
}
