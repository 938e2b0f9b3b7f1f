// Reads the public record from whoever has it: a replica, or the mirror beside the pages.
import { at, Invalid, Tag } from "../protocol/bytes.ts";
import { type Close, readClose } from "../protocol/entries.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { certifiedHead, signedText } from "../tlog/receipt.ts";
import { type Files, TiledLog } from "../tlog/tiles.ts";
import { Mailbox } from "./mailbox.ts";
import { shuffled } from "./member/turns.ts";
import { MIRROR, type Network } from "./network.ts";
import { NEXT_REPLICA, REQUEST } from "./timing.ts";

/** 256 entries of the largest size. */
const MAX_BUNDLE_BYTES = 256 * 65_537;

/** A bundle of Kestrel's size takes this long on a poor mobile link. */
const BUNDLE_TIMEOUT = 30_000;

export class PublicRecord {
  constructor(
    private readonly manifest: Manifest,
    private readonly network: Network,
  ) {}

  /** The first answer that `read` proves from any source. It throws Invalid to reject a source. */
  anywhere<T>(read: (log: TiledLog) => Promise<T>): Promise<T | undefined> {
    const replicas = this.manifest.replicas.map(({ workers }) => at(shuffled(workers), 0));
    return this.firstOf([MIRROR, ...shuffled(replicas)], read);
  }

  inMirror<T>(read: (log: TiledLog) => Promise<T>): Promise<T | undefined> {
    return this.firstOf([MIRROR], read);
  }

  /** The close entry and the openings that follow it, if the log has closed. */
  async ending(log: TiledLog): Promise<{ close: Close; openings: number } | undefined> {
    for (let position = log.head.size - 1; ; position--) {
      const entry = await log.entry(position);
      if (entry[1] === Tag.opening) continue;
      if (entry[1] !== Tag.close && entry[1] !== Tag.signedClose) return undefined;
      const close = readClose(this.manifest, entry, position);
      return { close, openings: log.head.size - 1 - position };
    }
  }

  /** Tries the next source as well when one fails or has not shown its head in time. */
  private async firstOf<T>(addresses: string[], read: (log: TiledLog) => Promise<T>) {
    const done = new AbortController();
    const mail = new Mailbox<T | undefined>();
    let nextStart = 0;
    const attempt = async (files: Files) => {
      try {
        const note = await files("/checkpoint");
        if (note === undefined) return undefined;
        const log = new TiledLog(certifiedHead(this.manifest, signedText(note)), files);
        nextStart = performance.now() + REQUEST;
        return await read(log);
      } catch (error) {
        if (error instanceof Invalid) return undefined;
        throw error;
      }
    };
    try {
      while (addresses.length > 0 || mail.expected > 0) {
        if (addresses.length > 0 && performance.now() >= nextStart) {
          nextStart = performance.now() + NEXT_REPLICA;
          mail.expect(attempt(this.files(at(addresses.splice(0, 1), 0), done.signal)));
        }
        const letter = await mail.next(addresses.length > 0 ? nextStart : Number.POSITIVE_INFINITY);
        if (letter?.value !== undefined) return letter.value;
        if (letter) nextStart = 0;
      }
      return undefined;
    } finally {
      done.abort();
    }
  }

  private files(address: string, signal: AbortSignal): Files {
    return async (path) => {
      const size = path.startsWith("/tile/entries/")
        ? { timeout: BUNDLE_TIMEOUT, limit: MAX_BUNDLE_BYTES }
        : { timeout: REQUEST };
      const reply = await this.network({ address, path, signal, ...size });
      return reply.status === 200 ? reply.body : undefined;
    };
  }
}
