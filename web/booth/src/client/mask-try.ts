import { type Delivery, type Note, readMasks, type UnwrapKey } from "../protocol/relay.ts";
import type { Session } from "../protocol/session.ts";
import { Mailbox } from "./mailbox.ts";
import type { Reply } from "./network.ts";
import { forLastMasks, forServer, REQUEST } from "./session-timing.ts";
import type { Visit } from "./visit.ts";

/** A direct request to one authority, which goes to one server after another. */
interface Asked {
  readonly send: (address: string) => void;
  readonly untried: string[];
  unanswered: number;
  lastSent: number;
}

/**
 * One try at filling a session's slots: with what the sealer delivered, and then by asking the rest
 * directly. She goes without an authority only if it lied to her, if it failed her at every server,
 * or if so many others report it silent that one of them is honest.
 */
export class MaskTry {
  /** The notes of this try, which alone may report silence. */
  private readonly notes = new Map<number, Note>();
  private readonly failed = new Set<number>();
  private readonly asked = new Map<number, Asked>();
  private readonly mail = new Mailbox<Reply>();
  private readonly done = new AbortController();

  constructor(
    private readonly visit: Visit,
    private readonly session: Session,
    private readonly key: UnwrapKey,
  ) {}

  /** Keeps the notes that open and decode. The others blame nobody. */
  take({ notes }: Pick<Delivery, "notes">): void {
    const { liedInMask } = this.visit.suspicions;
    for (const [j, wrapped] of notes) {
      const note = this.key.unwrap(this.session.name, j, wrapped);
      if (note === undefined) continue;
      this.notes.set(j, note);
      this.visit.keepPass(j, note.pass);
      const wanted = this.session.missing().includes(j) && !liedInMask.has(j);
      if (wanted && !this.session.takeMask(j, note.maskReply)) liedInMask.add(j);
    }
  }

  /**
   * Asks directly for what the delivery lacked. The clock on the last masks starts only when she has
   * enough, so slowness all round is fine. False if too few slots are fresh.
   */
  async askTheRest(hello: number): Promise<boolean> {
    const { suspicions } = this.visit;
    const began = performance.now();
    let deadline = began + REQUEST * suspicions.patience;
    let enough = false;
    for (const j of suspicions.justSilent()) this.failed.add(j);
    for (let needed = this.needed(); needed.length > 0; needed = this.needed()) {
      const nextServer = this.askServers(needed, forServer(hello) * suspicions.patience);
      if (!enough && this.hasEnough()) {
        enough = true;
        const now = performance.now();
        // A new connection takes her about as long as the first one did.
        deadline = now + forLastMasks(Math.max(hello, now - began), suspicions.patience);
      }
      const letter = await this.mail.next(Math.min(deadline, nextServer));
      if (letter) this.takeReply(letter.from, letter.value);
      else if (performance.now() >= deadline) for (const j of needed) this.fail(j);
    }
    this.done.abort();
    return this.hasEnough();
  }

  /** Whether so many notes of this try name an authority that an honest one is among them. */
  isReported(authority: number): boolean {
    const { suspicions, manifest } = this.visit;
    const reports = [...this.notes].filter(
      ([j, { silent }]) => silent.includes(authority) && !suspicions.liedInMask.has(j),
    );
    return reports.length >= manifest.threshold && suspicions.round === 0;
  }

  private hasEnough(): boolean {
    return this.session.missing().length <= this.visit.manifest.maxStandby;
  }

  /** The authorities that she must hear from herself. */
  private needed(): number[] {
    const { maxStandby } = this.visit.manifest;
    const empty = this.session.missing();
    const hopeful = empty.filter(
      (j) => !this.failed.has(j) && !this.visit.suspicions.liedInMask.has(j),
    );
    if (empty.length - hopeful.length > maxStandby) return [];
    const unreported = hopeful.filter((j) => !this.isReported(j));
    return empty.length - unreported.length <= maxStandby ? unreported : hopeful;
  }

  /** Asks the next server of each authority that is unasked or silent. Says when to look again. */
  private askServers(needed: number[], silence: number): number {
    const dueTimes = needed.map((j) => {
      const one = this.asked.get(j) ?? this.prepare(j);
      if (performance.now() >= one.lastSent + silence) this.sendNext(one);
      return one.untried.length > 0 ? one.lastSent + silence : Number.POSITIVE_INFINITY;
    });
    return Math.min(...dueTimes);
  }

  private prepare(j: number): Asked {
    const { visit } = this;
    const call = {
      path: visit.path("/mask"),
      body: this.session.maskRequest(j, this.key.order([j])),
      timeout: 2 * REQUEST * visit.suspicions.patience,
      signal: this.done.signal,
    };
    const one: Asked = {
      send: (address) => this.mail.expect(j, visit.sendUntilServed({ ...call, address })),
      untried: visit.servers(j),
      unanswered: 0,
      lastSent: Number.NEGATIVE_INFINITY,
    };
    this.asked.set(j, one);
    return one;
  }

  private sendNext(one: Asked): void {
    const address = one.untried.shift();
    if (address === undefined) return;
    one.unanswered++;
    one.lastSent = performance.now();
    one.send(address);
  }

  private takeReply(j: number, { status, body }: Reply): void {
    const note = status === 200 && readMasks(this.visit.manifest, body).notes.get(j);
    if (note) this.take({ notes: new Map([[j, note]]) });
    const one = this.asked.get(j);
    if (one === undefined || this.notes.has(j)) return;
    one.unanswered--;
    this.sendNext(one);
    if (one.unanswered === 0) this.fail(j);
  }

  private fail(j: number): void {
    this.failed.add(j);
    this.visit.suspicions.maskFailed(j);
  }
}
