// All that the pages ask of the protocol. It runs in a worker, so it takes and gives plain data.
import type { Bytes } from "../protocol/bytes.ts";
import { readCode } from "../protocol/credential.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { readReceipt } from "../tlog/receipt.ts";
import { BallotMaker, type Delay } from "./ballot-maker.ts";
import { Board, type Verdict } from "./board.ts";
import type { Network } from "./network.ts";
import { fetchNodes, type Nodes } from "./nodes.ts";
import { post } from "./posting.ts";
import { checkReceipt, type Finding } from "./receipt-check.ts";
import { type Ending, fetchEnding } from "./result.ts";

export class Client {
  private readonly board: Board;
  private maker: BallotMaker | undefined;

  constructor(manifest: Manifest, network: Network) {
    this.board = new Board(manifest, network);
  }

  /**
   * Her finished ballot once she has cast, or at any time the board's proof that none is needed.
   * `delayed` hears why she could not cast just now, and undefined when she can.
   */
  make(code: string, delayed: (delay: Delay | undefined) => void): Promise<Bytes | Verdict> {
    const key = readCode(this.board.manifest, code);
    if ("slip" in key) throw new Error("the code is mistyped");
    this.maker = new BallotMaker(this.board, key, delayed);
    return this.maker.make();
  }

  /** She has pressed Cast. There is one bit for each of the ballot's answers. */
  cast(answers: boolean[]): void {
    this.maker?.cast(answers);
  }

  post(member: number, ballot: Bytes): Promise<Verdict> {
    return post(this.board, member, ballot);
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
