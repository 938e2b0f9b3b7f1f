import type { Count, Ending, Result } from "../client/result.ts";
import { permitted, storageKey } from "./storage.ts";

/**
 * When voting is to end, and how it ended. An extension, a close or a result that this device has
 * once seen is never taken back.
 */
export class KnownEnding {
  private known: Ending | undefined;
  private latest: number;

  constructor(
    private readonly electionId: string,
    closes: number,
    private readonly isPossible: (result: Result) => boolean,
  ) {
    this.known = this.stored();
    this.latest = Math.max(closes, this.read<number>("deadline") ?? 0);
  }

  /** Without asking anyone. */
  get soFar(): Ending | undefined {
    return this.known;
  }

  get deadline(): number {
    return Math.max(this.latest, (this.known && finalDeadline(this.known)) ?? 0);
  }

  extend(deadline: number): void {
    if (deadline <= this.latest) return;
    this.latest = Math.max(deadline, this.read<number>("deadline") ?? 0);
    this.write("deadline", this.latest);
  }

  merge(news: Ending): Ending {
    // Another tab may have stored more meanwhile.
    const ending = joined(this.known, joined(this.stored(), news));
    if (hasEnded(ending)) {
      this.known = ending;
      this.write("ending", ending);
      // A deadline on the mirror's word alone stays with its result, and is mended with it.
      const count =
        ending.count.agreeing > 0 ? ending.count : { ...ending.count, result: undefined };
      this.extend(finalDeadline({ ...ending, count }) ?? 0);
    }
    return ending;
  }

  /** Release 0.5.0 stored a damaged result as it came. That is dropped, and asked for again. */
  private stored(): Ending | undefined {
    const ending = this.read<Ending>("ending");
    const result = ending?.count.result;
    return result && !this.isPossible(result) ? undefined : ending;
  }

  private read<T>(name: string): T | undefined {
    const key = storageKey(this.electionId, name);
    return permitted(() => JSON.parse(localStorage.getItem(key) ?? "")) ?? undefined;
  }

  private write(name: string, value: unknown): void {
    permitted(() => localStorage.setItem(storageKey(this.electionId, name), JSON.stringify(value)));
  }
}

/** The authorities' result outweighs the mirror's, and that outweighs none. */
const weight = ({ result, agreeing }: Count) => (result ? (agreeing > 0 ? 2 : 1) : 0);

function joined(known: Ending | undefined, news: Ending): Ending {
  if (!known) return news;
  return {
    close: typeof news.close === "object" ? news.close : known.close,
    count: weight(news.count) >= weight(known.count) ? news.count : known.count,
  };
}

export const hasEnded = ({ close, count }: Ending) =>
  typeof close === "object" || count.result !== undefined;

/** The deadline that stood at the close, if the ending itself shows it. */
export const finalDeadline = ({ close, count }: Ending) =>
  typeof close === "object" && !close.byOfficer ? close.time : count.result?.deadline;
