import type { Bytes } from "../protocol/bytes.ts";
import type { Call, Reply } from "./network.ts";
import { type Overdue, REQUEST } from "./session-timing.ts";
import { silence } from "./timing.ts";
import type { Visit } from "./visit.ts";

/** The sealer gave no reply, or not a 200. */
export class NoReply extends Error {
  constructor(readonly reply: Reply) {
    super(`the sealer answered ${reply.status}`);
  }
}

/** One attempt's exchanges with its sealer. It says when a reply is overdue, and waits on. */
export class SealerLine {
  /** How long the last exchange took. */
  took = 0;

  constructor(
    private readonly visit: Visit,
    private readonly address: string,
    private readonly signal: AbortSignal,
    private readonly onOverdue: () => void,
  ) {}

  /** Sends a request once, and gives the body of the reply. */
  ask(path: string, body: Bytes | undefined, overdue: Overdue): Promise<Bytes> {
    return this.watch(this.visit.board.network(this.call(path, body)), overdue);
  }

  /** The same, for a request that is sent again while the sealer is busy. */
  insist(path: string, body: Bytes, overdue: Overdue): Promise<Bytes> {
    return this.watch(this.visit.sendUntilServed(this.call(path, body)), overdue);
  }

  private call(path: string, body: Bytes | undefined): Call {
    const { address, signal } = this;
    return { address, path, body, signal, timeout: REQUEST * this.visit.suspicions.patience };
  }

  private async watch(sent: Promise<Reply>, { reading, casting }: Overdue): Promise<Bytes> {
    const { intent, suspicions } = this.visit;
    const start = performance.now();
    let answered = false;
    const patience = Math.max(suspicions.patience, this.visit.refusals.patience);
    const until = (wait: number) => silence(start + wait * patience);
    // Pressing Cast shortens a wait that is running.
    const overdue = Promise.race([until(reading), intent.pressed().then(() => until(casting))]);
    overdue.then(() => answered || this.onOverdue());
    const reply = await sent;
    answered = true;
    this.took = reply.took;
    if (reply.status !== 200) throw new NoReply(reply);
    return reply.body;
  }
}
