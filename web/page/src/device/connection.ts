// Whether silence is her own connection's or the servers'. The site's host is the witness, since a
// browser may call itself online behind a dead router, and offline where all works.
import { REQUEST } from "../client/timing.ts";
import { ownAddress } from "./browser.ts";

/** In milliseconds. Tries that fail cost the host nothing, so a lost connection is tried often. */
const GAP = { lost: 1000, good: 10_000 };

/** It is "unknown" until the host has been asked, and while the servers have their first tries after a loss. */
export type Link = "unknown" | "lost" | "good";

/** Any answer will do. */
export async function reachesSite(): Promise<boolean> {
  const own = new AbortController();
  const timer = setTimeout(() => own.abort(), REQUEST);
  const options = { method: "HEAD", cache: "no-store", signal: own.signal } as const;
  const reached = await fetch(ownAddress("manifest"), options).then(Boolean, () => false);
  clearTimeout(timer);
  return reached;
}

export class Connection {
  private state: Link = "unknown";
  private askedAt = 0;
  private isAsking = false;

  /** `tryNow` hears that she is back at the page, or that her connection is. */
  constructor(private readonly tryNow: (isReconnected: boolean) => void) {
    window.addEventListener("offline", () => this.learn("lost"));
    window.addEventListener("online", () => this.reconnected());
    document.addEventListener("visibilitychange", () => document.hidden || tryNow(false));
    setInterval(() => this.state === "lost" && this.askIfDue(), GAP.lost);
  }

  get isLost(): boolean {
    if (this.state !== "lost" && !navigator.onLine) this.askIfDue();
    return this.state === "lost";
  }

  /** What is known, for a view that has a silence to explain. Only then is the host asked. */
  explain(): Link {
    if (this.state !== "lost") this.askIfDue();
    return this.state;
  }

  private askIfDue(): void {
    const isDue = this.state === "lost" || Math.abs(Date.now() - this.askedAt) >= GAP.good;
    if (this.isAsking || !isDue) return;
    this.isAsking = true;
    const [before, since] = [this.state, this.askedAt];
    void reachesSite().then((reached) => {
      this.isAsking = false;
      // The browser has had later news.
      if (this.state !== before || this.askedAt !== since) return;
      if (reached && before === "lost") this.reconnected();
      else this.learn(reached ? "good" : "lost");
    });
  }

  private reconnected(): void {
    this.learn("unknown");
    this.tryNow(true);
  }

  private learn(state: Link): void {
    this.state = state;
    this.askedAt = Date.now();
  }
}
