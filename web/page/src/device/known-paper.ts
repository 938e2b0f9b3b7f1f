import type { Paper } from "../client/paper.ts";
import { permitted, storageKey } from "./storage.ts";

/** The paper counts that this device has seen. Only a later count takes their place. */
export class KnownPaper {
  private known: Paper | undefined;
  private readonly key: string;

  constructor(electionId: string) {
    this.key = storageKey(electionId, "paper");
  }

  /** The latest for the log that closed with this root, of those seen so far and `news`. */
  latest(closeRoot: string, news?: Paper): Paper | undefined {
    const stored = permitted((): Paper => JSON.parse(localStorage.getItem(this.key) ?? ""));
    [this.known] = [this.known, stored, news]
      .filter((paper): paper is Paper => paper?.closeRoot === closeRoot)
      .sort((a, b) => b.signedAt - a.signedAt);
    if (news && this.known === news) {
      permitted(() => localStorage.setItem(this.key, JSON.stringify(news)));
    }
    return this.known;
  }
}
