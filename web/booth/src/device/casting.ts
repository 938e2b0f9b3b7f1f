// One member's ballot on this device, from her code to a final outcome. It draws nothing.
import { proxy } from "comlink";
import type { Verdict } from "../client/board.ts";
import type { Observer } from "../client/visit.ts";
import type { Bytes } from "../protocol/bytes.ts";
import type { HeldReceipt, SavedBallots } from "./saved-ballots.ts";
import type { TabMemory } from "./tab-memory.ts";
import type { RemoteClient } from "./worker-link.ts";

/**
 * How it ended. "cast" is the ballot that she cast in this tab, and "cast-earlier" one that this
 * device had made but had no receipt for. "already-voted" is any other.
 */
export type Outcome =
  | { readonly kind: "cast" | "cast-earlier" | "already-voted"; readonly receipt: HeldReceipt }
  | { readonly kind: Exclude<Verdict["kind"], "receipt" | "already-voted"> };

export interface CastingListener extends Observer {
  /** This device has no ballot of hers, so answers are needed. */
  ask(): void;
  /** A ballot exists, and from now on may be in the log. */
  posting(saved: boolean): void;
}

/** Part of its signature, which tells a ballot from any other. */
const endOf = (ballot: Bytes) => ballot.slice(-16).join();

export class Casting {
  constructor(
    private readonly client: Promise<RemoteClient>,
    private readonly ballots: SavedBallots,
    private readonly tab: TabMemory,
    private readonly member: number,
    private readonly listener: CastingListener,
  ) {}

  /** Without her code, as after a reload, it can only find an outcome: undefined if there is none. */
  async run(code: string | undefined): Promise<Outcome | undefined> {
    const { ballot, receipt } = await this.ballots.get(this.member);
    if (ballot) this.settleOwnership(ballot);
    if (receipt) return { kind: this.tab.visit.own ? "cast" : "already-voted", receipt };
    if (ballot) return this.post(ballot, true);
    if (code === undefined) {
      const verdict = await (await this.client).lookUp(this.member);
      return verdict && this.outcomeOf(verdict);
    }
    this.listener.ask();
    const made = await (await this.client).make(code, proxy(this.listener));
    if ("kind" in made) return this.outcomeOf(made);
    this.tab.update({ saving: endOf(made) });
    const first = await this.ballots.keepFirst(this.member, made);
    this.settleOwnership(first ?? made);
    return this.post(first ?? made, first !== undefined);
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

  private async post(ballot: Bytes, saved: boolean): Promise<Outcome> {
    this.tab.update({ code: undefined });
    this.listener.posting(saved);
    const verdict = await (await this.client).post(this.member, ballot);
    if (verdict.kind === "invalid") await this.ballots.drop(this.member);
    // Another device's ballot won, so what she cast here was not used.
    if (verdict.kind === "already-voted" && this.tab.visit.own) {
      this.tab.update({ own: false, answered: true });
    }
    if ("logged" in verdict) void this.ballots.keepReceipt(this.member, verdict.logged);
    return this.outcomeOf(verdict);
  }

  private outcomeOf(verdict: Verdict): Outcome {
    if (verdict.kind !== "receipt" && verdict.kind !== "already-voted") {
      return { kind: verdict.kind };
    }
    const { own, answered } = this.tab.visit;
    const receipt = verdict.logged;
    if (verdict.kind === "already-voted" || answered) return { kind: "already-voted", receipt };
    return { kind: own ? "cast" : "cast-earlier", receipt };
  }
}
