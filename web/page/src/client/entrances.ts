import type { Call, Network, Reply } from "./network.ts";
import type { Way } from "./visit/try.ts";

/** A server closes a connection that has been idle for so many milliseconds. */
const IDLE_LIFE = 180_000;

/**
 * Chooses between a server's two names. A browser keeps its connections by name, so a request finds
 * an open one only under the name on which the server last answered.
 */
export class Entrances {
  private readonly lastAnswer = new Map<string, { byCastName: boolean; time: number }>();
  /** Where the name for Cast has brought no word. Her network may lack or block it. */
  private readonly plainOnly = new Set<string>();

  constructor(private readonly network: Network) {}

  /** `hasCastName` is asked only if she could use that name. */
  async send(call: Call, way: Way, hasCastName: () => boolean): Promise<Reply> {
    const { address } = call;
    const last = this.lastAnswer.get(address);
    const isOpen = way === "connected" && last && Math.abs(Date.now() - last.time) < IDLE_LIFE;
    const goesFirst = isOpen ? last.byCastName : way !== "in-line" && hasCastName();
    if (goesFirst && !this.plainOnly.has(address)) {
      const { reply, wasHeard } = await this.under(true, call);
      if (wasHeard) return reply;
      this.plainOnly.add(address);
      if (call.signal?.aborted) return reply;
    }
    return (await this.under(false, call)).reply;
  }

  private async under(byCastName: boolean, call: Call) {
    let wasHeard = false;
    const hear = () => {
      wasHeard = true;
      this.lastAnswer.set(call.address, { byCastName, time: Date.now() });
    };
    const onBeat: Call["onBeat"] = (beat) => {
      hear();
      call.onBeat?.(beat);
    };
    const reply = await this.network({ ...call, byCastName, onBeat: call.onBeat && onBeat });
    if (reply.status !== 0) hear();
    return { reply, wasHeard };
  }
}
