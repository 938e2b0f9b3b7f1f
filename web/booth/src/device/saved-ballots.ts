import { at, type Bytes } from "../protocol/bytes.ts";
import { inTime, storageKey } from "./storage.ts";

const STORE = "ballots";

/** A receipt that this device has verified. */
export interface HeldReceipt {
  readonly position: number;
  /** As tlog-proof text. */
  readonly proof: string;
}

/**
 * The finished ballots of this device and their receipts, all of which are public. They are kept so
 * that no tab ever makes her a second ballot, even after the browser has crashed. A browser that
 * refuses storage keeps none.
 */
export class SavedBallots {
  private readonly database = open();

  constructor(private readonly electionId: string) {
    this.database.catch(() => {});
  }

  /** Her ballot, and the receipt that ended her voting on this device. */
  async get(member: number): Promise<{ ballot?: Bytes; receipt?: HeldReceipt }> {
    const found = await this.transact("readonly", (store) => ({
      ballot: store.get(this.key("ballot", member)),
      receipt: store.get(this.key("receipt", member)),
    }));
    return { ballot: found?.ballot.result, receipt: found?.receipt.result };
  }

  /** The ballot that is on disk: this one, unless another tab's was first. Undefined if none is. */
  async keepFirst(member: number, ballot: Bytes): Promise<Bytes | undefined> {
    const key = this.key("ballot", member);
    const earlier = await this.transact("readwrite", (store) => {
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

  private key(kind: "ballot" | "receipt" | "refused", member: number | ""): string {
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
