import { type Bytes, fromBase64 } from "../protocol/bytes.ts";
import { permitted } from "./store.ts";

const BALLOTS = "ballots";

/**
 * The finished ballots of this device, which are about to be public. They are kept so that no tab
 * ever makes her a second, even after the browser has crashed. A browser that refuses storage keeps
 * none.
 */
export class SavedBallots {
  private readonly prefix: string;
  private readonly database = open().catch(() => undefined);

  constructor(electionId: string) {
    this.prefix = `quorate/1/${electionId}/ballot/`;
  }

  get(member: number): Promise<Bytes | undefined> {
    return this.first(member);
  }

  /** Returns once a ballot is on disk: this one, unless another tab's was first and so stands. */
  async keepFirst(member: number, ballot: Bytes): Promise<Bytes> {
    return (await this.first(member, ballot)) ?? ballot;
  }

  async drop(member: number): Promise<void> {
    permitted(() => localStorage.removeItem(this.prefix + member));
    await this.change((ballots) => ballots.delete(this.prefix + member));
  }

  private async first(member: number, made?: Bytes): Promise<Bytes | undefined> {
    const key = this.prefix + member;
    // Release 0.1.0 kept ballots in local storage, which reaches the disk seconds late.
    const older = permitted(() => localStorage.getItem(key));
    let first = older ? permitted(() => fromBase64(older)) : undefined;
    await this.change((ballots) => {
      const saved = ballots.get(key);
      saved.onsuccess = () => {
        first = saved.result ?? first ?? made;
        if (first && !saved.result) ballots.put(first, key);
      };
    });
    return first;
  }

  /** One transaction, which no other tab's overlaps. It is over when it is synced, or has failed. */
  private async change(work: (ballots: IDBObjectStore) => void): Promise<void> {
    const database = await this.database;
    const all = permitted(() =>
      database?.transaction(BALLOTS, "readwrite", { durability: "strict" }),
    );
    if (!all) return;
    work(all.objectStore(BALLOTS));
    await new Promise((over) => {
      all.oncomplete = over;
      all.onabort = over;
    });
  }
}

function open(): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open("quorate", 1);
    request.onupgradeneeded = () => request.result.createObjectStore(BALLOTS);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
