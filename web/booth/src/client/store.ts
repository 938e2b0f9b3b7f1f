import { type Bytes, fromBase64, toBase64 } from "../protocol/bytes.ts";

/**
 * What outlives a reload. The device keeps a finished ballot, which is about to be public, so that
 * no tab ever makes her a second. The tab keeps her code until that ballot is saved. Answers, masks
 * and the booth's messages are never stored.
 */
export class Store {
  private readonly prefix: string;

  constructor(electionId: string) {
    this.prefix = `quorate/1/${electionId}/`;
  }

  ballot(member: number): Bytes | undefined {
    const saved = permitted(() => localStorage.getItem(this.ballotKey(member)));
    return saved ? permitted(() => fromBase64(saved)) : undefined;
  }

  /** Saves the ballot and returns it, unless another tab has saved one: then that one stands. */
  async keepFirst(member: number, ballot: Bytes): Promise<Bytes> {
    const keep = () => {
      const first = this.ballot(member) ?? ballot;
      permitted(() => localStorage.setItem(this.ballotKey(member), toBase64(first)));
      return first;
    };
    try {
      return await navigator.locks.request(this.ballotKey(member), keep);
    } catch {
      return keep(); // Locks are refused wherever storage is.
    }
  }

  dropBallot(member: number): void {
    permitted(() => localStorage.removeItem(this.ballotKey(member)));
  }

  get code(): string | undefined {
    return this.tab("code");
  }

  set code(code: string | undefined) {
    this.setTab("code", code);
  }

  /** Whose verdict this tab is waiting for or showing. */
  get member(): number | undefined {
    const member = this.tab("member");
    return member === undefined ? undefined : Number(member);
  }

  set member(member: number | undefined) {
    this.setTab("member", member?.toString());
  }

  private ballotKey(member: number): string {
    return `${this.prefix}ballot/${member}`;
  }

  private tab(name: string): string | undefined {
    return permitted(() => sessionStorage.getItem(this.prefix + name)) ?? undefined;
  }

  private setTab(name: string, value: string | undefined): void {
    permitted(() =>
      value === undefined
        ? sessionStorage.removeItem(this.prefix + name)
        : sessionStorage.setItem(this.prefix + name, value),
    );
  }
}

function permitted<T>(access: () => T): T | undefined {
  try {
    return access();
  } catch {
    return undefined;
  }
}
