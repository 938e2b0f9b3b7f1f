import { at } from "../protocol/bytes.ts";
import type { MemberPage } from "./member-page.ts";
import { ReplyJudge } from "./reply-judge.ts";
import type { ClientParts } from "./task-runner.ts";
import { now, REQUEST } from "./timing.ts";
import type { Peer } from "./visit/try.ts";

/** What the lights or one server say of the hours. The deadline is proven, and the close is a hint. */
export interface Hours {
  readonly deadline: number;
  readonly seemsClosed: boolean;
  /** Whether it is the word of t authorities. One server may lag behind the board, or lie. */
  readonly isAgreed: boolean;
}

/**
 * Tells an open page of an extension or the close. Lights cost no server anything. Without them she
 * says hello, and never with her own index.
 */
export class HoursWatch {
  /** The server to which the page may still be connected. */
  connected: Peer | undefined;
  private turn = 0;

  constructor(private readonly parts: ClientParts) {}

  /** Undefined if nobody answers. With `another` it asks each other authority in turn. */
  async ask(page: MemberPage, another: boolean): Promise<Hours | undefined> {
    const { board, entrances } = this.parts;
    const { file } = await page.readLights(board.network);
    if (file) page.lights.take(file, now());
    if (page.lights.isFresh(now())) {
      board.closes = page.lights.deadline(board.closes, now());
      return { deadline: board.closes, seemsClosed: page.lights.isClosed(now()), isAgreed: true };
    }
    const peer = (!another && this.connected) || this.next(page);
    const call = { address: page.addressOf(peer), path: "/hello/0", timeout: REQUEST };
    const reply = await entrances.send(call, "connected", () => false);
    const { kind } = new ReplyJudge(board, 0).judge("hello", reply);
    // Without a look-up, a server tells of a ballot or a code only after the close.
    const seemsClosed = kind === "settled" || kind === "refused";
    const answered = seemsClosed || kind === "greeted";
    if (!another) this.connected = answered ? peer : undefined;
    return answered ? { deadline: board.closes, seemsClosed, isAgreed: false } : undefined;
  }

  /** It begins with the one that her visit would try first, so the two can share a connection. */
  private next(page: MemberPage): Peer {
    const others = page.kept.sealers.among((j) => j !== this.connected?.number);
    return page.serverOf(others.length > 0 ? at(others, this.turn++ % others.length) : 1, now());
  }
}
