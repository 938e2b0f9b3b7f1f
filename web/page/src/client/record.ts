// Reads the public record from whoever has it: a replica, or the mirror beside the pages.
import { at, type Bytes, check, Invalid, Reader, Tag, u8 } from "../protocol/bytes.ts";
import { type Close, readClose, readOpener, voterOf } from "../protocol/entries.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { certifiedHead, signedText, writeReceipt } from "../tlog/receipt.ts";
import { type Files, TiledLog } from "../tlog/tiles.ts";
import { Mailbox } from "./mailbox.ts";
import { MIRROR, type Network } from "./network.ts";
import { shuffled } from "./random.ts";
import { NEXT_REPLICA, REQUEST } from "./timing.ts";
import { firstInWaves } from "./waves.ts";

/** 256 entries of the largest size. */
const MAX_BUNDLE_BYTES = 256 * 65_537;

/** A bundle of Kestrel's size takes this long on a poor mobile link. */
const BUNDLE_TIMEOUT = 30_000;

/** Members in each of a mirror's files of positions. */
const POSITIONS = 4096;

/** Reads one source, whose head is `note`. */
type Read<T> = (
  log: TiledLog,
  source: { note: string; files: Files; isMirror: boolean },
) => Promise<T>;

export class PublicRecord {
  constructor(
    private readonly manifest: Manifest,
    private readonly network: Network,
  ) {}

  /** The first answer that `read` proves from any source. It throws Invalid to reject a source. */
  anywhere<T>(read: Read<T>): Promise<T | undefined> {
    const replicas = this.manifest.replicas.map(({ workers }) => shuffled(workers));
    return this.firstOf([[MIRROR], ...shuffled(replicas)], read);
  }

  inMirror<T>(read: Read<T>): Promise<T | undefined> {
    return this.firstOf([[MIRROR]], read);
  }

  /** Her ballot and a receipt for it, by the mirror's list of positions, if its log has closed. */
  ballotInMirror(member: number): Promise<{ entry: Bytes; proof: string } | undefined> {
    return this.inMirror(async (log, { note, files }) => {
      const list = new Reader(
        (await files(`/positions/${Math.floor(member / POSITIONS)}`)) ?? u8(0),
      );
      check(list.u8() === 1, "no list of this version");
      list.raw(4 * (member % POSITIONS));
      const position = list.u32();
      if (position === 0 || !(await this.ending(log))) return undefined;
      const entry = await log.entry(position);
      check(voterOf(this.manifest, entry) === member, "another member's ballot");
      return { entry, proof: writeReceipt(position, await log.path(position), note) };
    });
  }

  /** The close entry and the openings after it, if the log has closed. */
  async ending(log: TiledLog): Promise<{ close: Close; openings: Bytes[] } | undefined> {
    const openings: Bytes[] = [];
    for (let position = log.head.size - 1; ; position--) {
      const entry = await log.entry(position);
      if (readOpener(this.manifest, entry) !== undefined) {
        openings.unshift(entry);
        continue;
      }
      if (entry[1] !== Tag.close && entry[1] !== Tag.signedClose) return undefined;
      const close = readClose(this.manifest, entry, position);
      return { close, openings };
    }
  }

  /**
   * Tries the next source as well when one fails or has not shown its head in time. A source is the
   * addresses of one replica's workers, which are asked in waves.
   */
  private async firstOf<T>(sources: string[][], read: Read<T>) {
    const done = new AbortController();
    const mail = new Mailbox<T | undefined>();
    let nextStart = 0;
    const attempt = async (workers: string[]) => {
      const first = await firstInWaves(workers, NEXT_REPLICA, async (address) => {
        if (done.signal.aborted) return undefined;
        const bytes = await this.files(address, done.signal)("/checkpoint");
        return bytes && { address, bytes };
      });
      if (first === undefined) return undefined;
      const { address, bytes } = first;
      const files = this.files(address, done.signal);
      const siblings = workers.filter((other) => other !== address);
      try {
        const [note, isMirror] = [signedText(bytes), address === MIRROR];
        const log = new TiledLog(certifiedHead(this.manifest, note), files, !isMirror);
        nextStart = performance.now() + REQUEST;
        return await read(log, { note, files, isMirror });
      } catch (error) {
        if (!(error instanceof Invalid)) throw error;
        if (siblings.length > 0) sources.push(siblings);
        return undefined;
      }
    };
    try {
      while (sources.length > 0 || mail.expected > 0) {
        if (sources.length > 0 && performance.now() >= nextStart) {
          nextStart = performance.now() + NEXT_REPLICA;
          mail.expect(attempt(at(sources.splice(0, 1), 0)));
        }
        const letter = await mail.next(sources.length > 0 ? nextStart : Number.POSITIVE_INFINITY);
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
