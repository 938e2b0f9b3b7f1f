import type { Ending } from "../client/result.ts";
import { permitted, storageKey } from "./storage.ts";

/** How voting ended. A close or a result that this device has once seen is never taken back. */
export class KnownEnding {
  private readonly key: string;
  private known: Ending | undefined;

  constructor(electionId: string) {
    this.key = storageKey(electionId, "ending");
    this.known = permitted(() => JSON.parse(localStorage.getItem(this.key) ?? "")) ?? undefined;
  }

  /** Without asking anyone. */
  get soFar(): Ending | undefined {
    return this.known;
  }

  merge(news: Ending): Ending {
    const { known } = this;
    const ending = {
      close: typeof news.close === "object" || !known ? news.close : known.close,
      count: news.count.result || !known?.count.result ? news.count : known.count,
    };
    if (hasEnded(ending)) {
      this.known = ending;
      permitted(() => localStorage.setItem(this.key, JSON.stringify(ending)));
    }
    return ending;
  }
}

export const hasEnded = ({ close, count }: Ending) =>
  typeof close === "object" || count.result !== undefined;
