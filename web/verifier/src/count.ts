// Specification, sections 6 and 7: the order of the log, the close, openings and the tally.
import { signed } from "./algebra.ts";
import { type Bytes, equal, hex, nth, Reader, Tag } from "./bytes.ts";
import type { Equation } from "./equations.ts";
import { demand, Fault } from "./fault.ts";
import type { MemberFile } from "./files.ts";
import type { Head } from "./head.ts";
import type { Election } from "./manifest.ts";
import { type Place, type Proceedings, VotingPeriod } from "./period.ts";
import type { GroupCounts, Help, Tally } from "./protocol.ts";
import { decide } from "./questions.ts";
import type { addPaper, Online } from "./version-3/paper.ts";

export type Result = {
  ballots: number;
  yes: number[] | null;
  questions?: ReturnType<typeof decide> | null;
  groups?: GroupCounts[];
  /** With it, `questions` includes the paper ballots. */
  paper?: ReturnType<typeof addPaper>["paper"];
  /** Why there are no counts, if the openings fix them and they were not found. */
  no_result?: string;
  excluded_authorities: number[];
  proceedings?: Proceedings;
};

const PROTOCOL_TAGS = [Tag.ballot, Tag.opening, Tag.ballotVersion2, Tag.openingVersion2];
const AFTER_CLOSE = "an entry other than an opening follows the close entry";

/** Takes the entries after the manifest in order, and keeps the sums that the result needs. */
export class Count {
  private readonly period: VotingPeriod;
  /** The position of each authority's first wrong opening. */
  private readonly excluded = new Map<number, number>();
  private readonly tally: Tally;
  private closeHead: Head | null = null;

  constructor(
    private readonly election: Election,
    roll: MemberFile,
  ) {
    this.period = new VotingPeriod(election, roll);
    this.tally = election.protocol.newTally();
  }

  /** Adds the sums of some ballots. That may be early, since in a valid log none follows an opening. */
  addSums(sums: unknown): void {
    this.tally.add(sums);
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
    if (tag === this.election.protocol.openingTag) return this.opening(r, place);
    demand(!PROTOCOL_TAGS.includes(tag), "a ballot or an opening of another version");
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

  /** `published` is what a mirror's file `result` must hold, and is null while there are no counts. */
  finish(help: Help): { result: Result; published: object | null; online?: Online } {
    const { rules, quorum } = this.election;
    const ballots = this.period.voted.size;
    const proceedings = this.period.proceedings();
    const excluded = [...this.excluded.keys()].sort((a, b) => a - b);
    const result = {
      ballots,
      yes: null,
      questions: null,
      excluded_authorities: excluded,
      proceedings,
    };
    const counts = this.tally.counts(help);
    if (!counts || !this.closeHead) return { result, published: null };
    if ("noResult" in counts) {
      return { result: { ...result, no_result: counts.noResult }, published: null };
    }
    const { yes, cast, tooLight, used, groups } = counts;
    // Where members may vote on paper, the log alone decides nothing.
    const questions = this.election.paperVoting
      ? null
      : decide(rules, yes, cast, ballots >= quorum && !tooLight);
    const mayUsePaper = (index: number) => this.period.mayUsePaper(index);
    return {
      online: {
        ...counts,
        ballots,
        close: this.closeHead,
        mayUsePaper,
        envelopeKey: this.period.envelopeKey.bind(this.period),
      },
      result: { ...result, yes, questions, ...(groups && { groups }) },
      published: {
        state: "final",
        ballots,
        yes,
        used,
        excluded: excluded.map((j) => ({ authority: j, positions: [this.excluded.get(j)] })),
        waiting_for: [],
        close_size: this.closeHead.size,
        close_root: hex(this.closeHead.root),
        proceedings,
        ...(groups && { groups }),
      },
    };
  }

  private opening(r: Reader, { position }: Place): Equation[] {
    const { id, authorities, n } = this.election;
    demand(this.closeHead, "an opening comes before the close entry");
    const j = r.number(1, "the authority", 1, n);
    const headStart = r.at;
    const size = r.u64("the size");
    const root = r.bytes(32, "the root");
    const head = r.since(headStart);
    const take = this.tally.readOpening(r, j);
    const body = r.since(0);
    const terms = signed(r.signature("the opening"), nth(authorities, j - 1), "opening", id, body);
    r.end("the opening");
    const right =
      size === BigInt(this.closeHead.size) && equal(root, this.closeHead.root) && take(head);
    if (!right) this.excluded.set(j, this.excluded.get(j) ?? position);
    return [{ cause: "the opening's signature is wrong", terms }];
  }
}
