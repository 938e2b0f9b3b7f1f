// All that the pages ask of the protocol. It runs in a worker, so it takes and gives plain data.
import { at, type Bytes, equal } from "../protocol/bytes.ts";
import { readCode } from "../protocol/code.ts";
import { memberKey } from "../protocol/credential.ts";
import { checkSignature } from "../protocol/group.ts";
import { authorityOf, type Manifest } from "../protocol/manifest.ts";
import { readReceipt } from "../tlog/receipt.ts";
import { movesDeadline } from "./attempt.ts";
import { makeBallot } from "./ballot-maker.ts";
import { Board, type Verdict } from "./board.ts";
import type { Network } from "./network.ts";
import { fetchNodes, type Nodes } from "./nodes.ts";
import { post } from "./posting.ts";
import { checkReceipt, type Finding } from "./receipt-check.ts";
import { type Ending, fetchEnding, fetchMirroredEnding } from "./result.ts";
import type { Made } from "./round.ts";
import { LONGEST_ROUND_TRIP, REQUEST } from "./session-timing.ts";
import { shuffled } from "./timing.ts";
import { type Observer, Visit } from "./visit.ts";

export class Client {
  private readonly board: Board;
  private visit: Visit | undefined;
  private made: Made | undefined;
  private greeted: number | undefined;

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
    this.board = new Board(manifest, network);
  }

  /**
   * Whether the deadline that she knows may be out of date, by the word of the sealer that she will try
   * first. Undefined if that sealer is silent.
   */
  async hoursMayHaveChanged(deadline: number): Promise<boolean | undefined> {
    const { manifest, network } = this.board;
    this.greeted = at(shuffled(manifest.authorities.map((_, i) => i + 1)), 0);
    const address = at(shuffled(authorityOf(manifest, this.greeted).servers), 0);
    const { status, body } = await network({ address, path: "/ready", timeout: REQUEST });
    if (status === 0) return undefined;
    return status === 200 ? movesDeadline(body, deadline) : status === 410;
  }

  /** Her finished ballot once she has cast, or at any time the board's proof that none is needed. */
  async make(code: string, observer: Observer): Promise<Bytes | Verdict> {
    const read = readCode(this.board.manifest, code);
    if ("slip" in read) throw new Error("the code is mistyped");
    const key = memberKey(this.board.manifest, read);
    const roundTrip = Math.min(this.roundTrip, LONGEST_ROUND_TRIP);
    this.visit = new Visit(this.board, key, roundTrip, observer, this.greeted);
    const end = await makeBallot(this.visit);
    this.visit = undefined;
    if (end.kind !== "made") return end;
    this.made = end;
    return end.ballot;
  }

  /** She is shown these answers, and may still change them. There is a bit for each. */
  review(answers: boolean[]): void {
    this.visit?.intent.review(answers);
  }

  cast(answers: boolean[]): void {
    this.visit?.intent.cast(answers);
  }

  post(member: number, ballot: Bytes): Promise<Verdict> {
    const { made } = this;
    const sealer = made && equal(made.ballot, ballot) ? made.sealer : undefined;
    return post(this.board, member, ballot, sealer);
  }

  /** Undefined if she has not voted, or if the board does not say. */
  async lookUp(member: number): Promise<Verdict | undefined> {
    const found = await this.board.lookUp(member);
    return found === "none" ? undefined : found;
  }

  checkReceipt(proof: string): Promise<Finding> {
    return checkReceipt(this.board, proof);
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

  nodes(): Promise<Nodes> {
    return fetchNodes(this.board.manifest, this.board.network);
  }

  /** Whether some replica's head conflicts with a receipt's. */
  async showsFork(proof: string): Promise<boolean> {
    const { head } = readReceipt(this.board.manifest, proof);
    const other = await this.board.head();
    return other !== undefined && (await this.board.compare(head, other)) === "conflict";
  }
}
