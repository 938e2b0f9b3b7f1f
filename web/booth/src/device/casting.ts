// One member's ballot on this device, from her code to a final outcome. It draws nothing.
import { proxy } from "comlink";
import type { Verdict } from "../client/board.ts";
import type { Observer } from "../client/visit.ts";
import type { Bytes } from "../protocol/bytes.ts";
import type { Outbox } from "./outbox.ts";
import type { HeldReceipt } from "./saved-ballots.ts";
import type { TabMemory } from "./tab-memory.ts";
import type { RemoteClient } from "./worker-link.ts";

/**
 * How it ended. "cast" is the ballot that she cast in this tab, and "cast-earlier" one that this
 * device had made but had no receipt for. "already-voted" is any other.
 */
export type Outcome =
  | { readonly kind: "cast" | "cast-earlier" | "already-voted"; readonly receipt: HeldReceipt }
  | { readonly kind: Exclude<Verdict["kind"], "receipt" | "already-voted"> };

export interface CastingListener extends Omit<Observer, "keep"> {
  /** This device has no ballot of hers, so answers are needed. */
  ask(): void;
  /** A ballot exists, and from now on may be in the log. */
  posting(saved: Promise<boolean>): void;
}

/** Part of its signature, which tells a ballot from any other. */
const endOf = (ballot: Bytes) => ballot.slice(-16).join();

export class Casting {
  private left = false;

  constructor(
    private readonly client: Promise<RemoteClient>,
    private readonly outbox: Outbox,
    private readonly tab: TabMemory,
    private readonly member: number,
    private readonly listener: CastingListener,
  ) {}

  /** Without her code, as after a reload, it can only find an outcome: undefined if there is none. */
  async run(code: string | undefined): Promise<Outcome | undefined> {
    const { outbox, member } = this;
    outbox.attend(member);
    this.attend().catch(() => {}); // A client that did not start fails the next call too.
    const { ballot, receipt } = await this.unlessLeft(outbox.ballots.get(member));
    if (ballot) this.settleOwnership(ballot);
    if (receipt) return { kind: this.tab.visit.own ? "cast" : "already-voted", receipt };
    if (ballot) {
      this.listener.posting(Promise.resolve(true));
      return this.post(ballot);
    }
    if (code === undefined) return this.lookUp();
    this.listener.ask();
    const made = await this.unlessLeft((await this.client).make(code));
    if ("kind" in made) return this.outcomeOf(made);
    // From this line on it is too late to leave without voting, and the page no longer offers it.
    this.tab.update({ saving: endOf(made) });
    const first = outbox.ballots.keepFirst(member, made);
    this.listener.posting(first.then((kept) => kept !== undefined));
    const standing = (await first) ?? made;
    void outbox.post(member, standing);
    this.settleOwnership(await this.unlessLeft(standing));
    return this.post(standing);
  }

  /** It comes before the outbox's first post, which spends from her budget too. */
  private async attend(): Promise<void> {
    const { tab, member } = this;
    const keep: Observer["keep"] = (standing) => {
      if (!this.left && tab.visit.member === member) tab.update({ standing });
    };
    await (await this.client).attend(member, tab.visit.standing, proxy({ ...this.listener, keep }));
  }

  /** What the board proves about her just now, if anything. */
  async lookUp(): Promise<Outcome | undefined> {
    const verdict = await this.unlessLeft((await this.client).lookUp(this.member));
    return verdict && this.outcomeOf(verdict);
  }

  /** Nothing more is said or noted about her. A ballot that is not finished yet is never used. */
  leave(): void {
    this.left = true;
    this.outbox.attend(undefined);
  }

  async review(answers: boolean[]): Promise<void> {
    await (await this.client).review(answers);
  }

  async cast(answers: boolean[]): Promise<void> {
    await (await this.client).cast(answers);
  }

  /** Notes whether the ballot that stands holds the answers that she gave in this tab. */
  private settleOwnership(standing: Bytes): void {
    const { saving } = this.tab.visit;
    if (saving === undefined) return;
    const own = saving === endOf(standing);
    this.tab.update({ saving: undefined, own, answered: !own });
  }

  /** Never resolves once she has left. */
  private async unlessLeft<T>(awaited: T): Promise<Awaited<T>> {
    const value = await awaited;
    return this.left ? await new Promise<never>(() => {}) : value;
  }

  private async post(ballot: Bytes): Promise<Outcome> {
    this.tab.update({ code: undefined });
    const verdict = await this.unlessLeft(this.outbox.post(this.member, ballot));
    // Another device's ballot won, so what she cast here was not used.
    if (verdict.kind === "already-voted" && this.tab.visit.own) {
      this.tab.update({ own: false, answered: true });
    }
    return this.outcomeOf(verdict);
  }

  private outcomeOf(verdict: Verdict): Outcome {
    this.tab.update({ standing: undefined });
    if (verdict.kind !== "receipt" && verdict.kind !== "already-voted") {
      return { kind: verdict.kind };
    }
    const { own, answered } = this.tab.visit;
    const receipt = verdict.logged;
    if (verdict.kind === "already-voted" || answered) return { kind: "already-voted", receipt };
    return { kind: own ? "cast" : "cast-earlier", receipt };
  }
}
