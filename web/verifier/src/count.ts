// Specification, sections 6 and 7: the order of the log, the close, openings and the tally.
import { lagrange, signed, sum } from "./algebra.ts";
import { type Bytes, equal, Fn, hex, nth, Point, Reader, Tag, times } from "./bytes.ts";
import { type Equation, evaluate } from "./equations.ts";
import { demand, Fault } from "./fault.ts";
import type { MemberFile } from "./files.ts";
import type { Head } from "./head.ts";
import type { Output } from "./jobs.ts";
import type { Election } from "./manifest.ts";
import { type Place, type Proceedings, VotingPeriod } from "./period.ts";
import type { Questions } from "./questions.ts";

export type Result = {
  ballots: number;
  yes: number[] | null;
  questions?: ReturnType<Questions["decide"]> | null;
  excluded_authorities: number[];
  proceedings?: Proceedings;
};

const AFTER_CLOSE = "an entry other than an opening follows the close entry";

/** Takes the entries after the manifest in order, and keeps the sums that the result needs. */
export class Count {
  private readonly period: VotingPeriod;
  /** The position of each authority's first wrong opening. */
  private readonly excluded = new Map<number, number>();
  /** M_j of each authority with a right opening, in log order. */
  private readonly opened = new Map<number, bigint[]>();
  private sumC: Point[];
  private sumY: bigint[][];
  private closeHead: Head | null = null;

  constructor(
    private readonly election: Election,
    roll: MemberFile,
  ) {
    this.period = new VotingPeriod(election, roll);
    const { n, L } = election.parameters;
    this.sumC = times(n, () => Point.ZERO);
    this.sumY = times(n, () => times(L, () => 0n));
  }

  /** Adds the sums of some ballots. That may be early, since in a valid log none follows an opening. */
  addSums({ sumC, sumY }: Output<"ballots">): void {
    this.sumC = this.sumC.map((total, k) => total.add(Point.fromBytes(nth(sumC, k))));
    this.sumY = this.sumY.map((lanes, k) =>
      lanes.map((total, l) => Fn.add(total, nth(nth(sumY, k), l))),
    );
  }

  /** Takes the place in the log of a ballot that was read elsewhere. */
  addBallot(member: number): void {
    demand(!this.closeHead, AFTER_CLOSE);
    this.period.ballot(member);
  }

  /** Takes any other entry. Returns the equations that the caller must check before it trusts the result. */
  add(entry: Bytes, place: Place): Equation[] {
    const r = new Reader(entry);
    const tag = r.header();
    if (tag === Tag.opening) return this.opening(r, place);
    demand(!this.closeHead, AFTER_CLOSE);
    if (tag === Tag.amendment) return this.period.amendment(r, place);
    if (tag === Tag.extension) return this.period.extension(r, place);
    if (tag !== Tag.close && tag !== Tag.closeVersion1) {
      throw new Fault(`the tag ${tag} is not that of an entry after the manifest`);
    }
    const size = place.position + 1;
    this.closeHead = { size, root: place.rootAt(size) };
    return tag === Tag.close ? this.period.close(r, place) : this.period.closeVersion1(r);
  }

  result(): Result {
    const p = this.election.parameters;
    const used = [...this.opened].slice(0, p.t);
    const S = used.map(([j]) => j);
    const total = (l: number) =>
      sum(used.map(([j, M]) => lagrange(S, j, 0) * (nth(nth(this.sumY, j - 1), l) - nth(M, l))));
    const yes = S.length < p.t ? null : p.unpack(times(p.L, total));
    return {
      ballots: this.period.voted.size,
      yes,
      questions: yes && p.questions.decide(yes, this.period.voted.size, this.election.quorum),
      excluded_authorities: [...this.excluded.keys()].sort((a, b) => a - b),
      proceedings: this.period.proceedings(),
    };
  }

  /** What a mirror's file `result` must hold. Null while there is no tally. */
  published(): object | null {
    const { ballots, yes, excluded_authorities, proceedings } = this.result();
    if (!yes || !this.closeHead) return null;
    return {
      state: "final",
      ballots,
      yes,
      used: [...this.opened.keys()].slice(0, this.election.parameters.t),
      excluded: excluded_authorities.map((j) => ({
        authority: j,
        positions: [this.excluded.get(j)],
      })),
      waiting_for: [],
      close_size: this.closeHead.size,
      close_root: hex(this.closeHead.root),
      proceedings,
    };
  }

  private opening(r: Reader, { position }: Place): Equation[] {
    const { id, authorities, parameters: p } = this.election;
    demand(this.closeHead, "an opening comes before the close entry");
    const j = r.number(1, "the authority", 1, p.n);
    const size = r.u64("the size");
    const root = r.bytes(32, "the root");
    const M = times(p.L, () => r.scalar("M"));
    const W = r.scalar("W");
    const body = r.since(0);
    const terms = signed(r.signature("the opening"), nth(authorities, j - 1), "opening", id, body);
    r.end("the opening");
    const right =
      size === BigInt(this.closeHead.size) &&
      equal(root, this.closeHead.root) &&
      evaluate(p.com(M, W)).equals(nth(this.sumC, j - 1));
    if (!right) this.excluded.set(j, this.excluded.get(j) ?? position);
    else if (!this.opened.has(j)) this.opened.set(j, M);
    return [{ cause: "the opening's signature is wrong", terms }];
  }
}
