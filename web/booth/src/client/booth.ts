import { at, type Bytes } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { isBusy, type Network, NO_REPLY, type Reply } from "./network.ts";
import { afterFailure, sleep } from "./timing.ts";

/** One member's only way to the authorities. It relays, and keeps nothing. */
export class Booth {
  constructor(
    private readonly manifest: Manifest,
    private readonly network: Network,
    private readonly member: number,
  ) {}

  send(authority: number, path: string, timeout: number, body?: Bytes, signal?: AbortSignal) {
    const { servers } = at(this.manifest.authorities, authority - 1);
    const address = at(servers, this.member % servers.length);
    return this.network({ address, path, body, timeout, signal });
  }

  /** Sends again while the server says that it is busy, and so has changed nothing. */
  async sendUntilServed(
    authority: number,
    path: string,
    timeout: number,
    body: Bytes,
    signal?: AbortSignal,
  ): Promise<Reply> {
    const deadline = performance.now() + timeout;
    for (let tries = 0; performance.now() < deadline; tries++) {
      const reply = await this.send(authority, path, deadline - performance.now(), body, signal);
      if (!isBusy(reply)) return reply;
      await sleep(afterFailure(tries, reply.hint));
    }
    return NO_REPLY;
  }
}
