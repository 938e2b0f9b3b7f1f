import { at, type Bytes } from "../protocol/bytes.ts";
import type { Ticket } from "../protocol/line.ts";
import { inTime, storageKey } from "./storage.ts";

const STORE = "ballots";

/** A receipt that this device has verified. */
export interface HeldReceipt {
  readonly position: number;
  /** As tlog-proof text. */
  readonly proof: string;
}

/**
 * The finished ballots of this device, their receipts, and the tickets of those who have no ballot
 * yet. None is secret. They are kept so that no tab ever makes her a second ballot, or takes her for
 * late, even after the browser has crashed. A browser that refuses storage keeps none.
 */
export class SavedBallots {
  private readonly database = open();

  constructor(private readonly electionId: string) {
    this.database.catch(() => {});
  }

  /** Her ticket, her ballot, and the receipt that ended her voting on this device. */
  async get(member: number): Promise<{ ticket?: Ticket; ballot?: Bytes; receipt?: HeldReceipt }> {
    const found = await this.transact("readonly", (store) => ({
      ticket: store.get(this.key("ticket", member)),
      ballot: store.get(this.key("ballot", member)),
      receipt: store.get(this.key("receipt", member)),
    }));
    const { ticket, ballot, receipt } = found ?? {};
    return { ticket: ticket?.result, ballot: ballot?.result, receipt: receipt?.result };
  }

  /** Unless another tab has kept an earlier one. */
  async keepTicket(member: number, ticket: Ticket): Promise<void> {
    const key = this.key("ticket", member);
    await this.transact("readwrite", (store) => {
      const saved = store.get(key);
      saved.onsuccess = () => saved.result?.time <= ticket.time || store.put(ticket, key);
    });
  }

  /** The ballot that is on disk: this one, unless another tab's was first. Undefined if none is. */
  async keepFirst(member: number, ballot: Bytes): Promise<Bytes | undefined> {
    const key = this.key("ballot", member);
    const earlier = await this.transact("readwrite", (store) => {
      store.delete(this.key("ticket", member));
      const saved = store.get(key);
      saved.onsuccess = () => saved.result ?? store.put(ballot, key);
      return saved;
    });
    return earlier && (earlier.result ?? ballot);
  }

  async keepReceipt(member: number, { position, proof }: HeldReceipt): Promise<void> {
    await this.transact("readwrite", (store) =>
      store.put({ position, proof }, this.key("receipt", member)),
    );
  }

  /** Notes that the board has proven that it will never take her ballot. */
  async markRefused(member: number): Promise<void> {
    await this.transact("readwrite", (store) => store.put(true, this.key("refused", member)));
  }

  /** The ballots that have neither a receipt nor a proven refusal. */
  async unsettled(): Promise<{ member: number; ballot: Bytes }[]> {
    const keys = new Set((await this.transact("readonly", (store) => store.getAllKeys()))?.result);
    const prefix = this.key("ballot", "");
    const members = [...keys]
      .map(String)
      .filter((key) => key.startsWith(prefix))
      .map((key) => Number(key.slice(prefix.length)))
      .filter((m) => !keys.has(this.key("receipt", m)) && !keys.has(this.key("refused", m)));
    const found = await Promise.all(members.map((member) => this.get(member)));
    return found.flatMap(({ ballot }, i) => (ballot ? [{ member: at(members, i), ballot }] : []));
  }

  private key(kind: "ticket" | "ballot" | "receipt" | "refused", member: number | ""): string {
    return storageKey(this.electionId, `${kind}/${member}`);
  }

  /** One transaction, which no other tab's write overlaps. Gives `work`'s value once it is synced. */
  private transact<T>(mode: IDBTransactionMode, work: (store: IDBObjectStore) => T) {
    const run = (database: IDBDatabase) =>
      new Promise<T>((resolve, reject) => {
        const all = database.transaction(STORE, mode, { durability: "strict" });
        const value = work(all.objectStore(STORE));
        all.oncomplete = () => resolve(value);
        all.onabort = () => reject(all.error);
      });
    return inTime(this.database.then(run));
  }
}

function open(): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open("quorate", 1);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
