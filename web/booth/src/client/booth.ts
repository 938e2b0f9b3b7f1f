import { at, type Bytes } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { Mailbox } from "./mailbox.ts";
import { isBusy, type Network, NO_REPLY, type Reply } from "./network.ts";
import { afterFailure, NEXT_SEALER, sleep } from "./timing.ts";

/** One member's only way to the authorities. It relays, and keeps nothing. */
export class Booth {
  constructor(
    private readonly manifest: Manifest,
    private readonly network: Network,
    private readonly member: number,
  ) {}

  send(
    authority: number,
    path: string,
    timeout: number,
    body?: Bytes,
    signal?: AbortSignal,
    turn = 0,
  ) {
    const { servers } = at(this.manifest.authorities, authority - 1);
    const address = at(servers, (this.member + turn) % servers.length);
    return this.network({ address, path, body, timeout, signal });
  }

  /** Asks her own server of an authority, and its others if that one fails or is slow. */
  async mask(authority: number, timeout: number, request: Bytes, signal?: AbortSignal) {
    const { servers } = at(this.manifest.authorities, authority - 1);
    const deadline = performance.now() + timeout;
    const mail = new Mailbox<Reply>();
    for (let turn = 0; turn < servers.length || mail.expected > 0; turn++) {
      const left = deadline - performance.now();
      if (left <= 0) break;
      if (turn < servers.length) {
        mail.expect(turn, this.sendUntilServed(authority, "/mask", left, request, signal, turn));
      }
      const letter = await mail.next(performance.now() + Math.min(left, NEXT_SEALER));
      if (letter?.value.status === 200) return letter.value;
    }
    return NO_REPLY;
  }

  /** Sends again while the server says that it is busy, and so has changed nothing. */
  async sendUntilServed(
    authority: number,
    path: string,
    timeout: number,
    body: Bytes,
    signal?: AbortSignal,
    turn = 0,
  ): Promise<Reply> {
    const deadline = performance.now() + timeout;
    for (let tries = 0; performance.now() < deadline; tries++) {
      const reply = await this.send(
        authority,
        path,
        deadline - performance.now(),
        body,
        signal,
        turn,
      );
      if (!isBusy(reply)) return reply;
      await sleep(afterFailure(tries, reply.hint));
    }
    return NO_REPLY;
  }
}
