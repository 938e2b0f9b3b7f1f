/**
 * What one tab keeps over a reload: who is voting, and her code until her ballot is saved. Answers,
 * masks and the booth's messages are never stored.
 */
export class Store {
  private readonly prefix: string;

  constructor(electionId: string) {
    this.prefix = `quorate/1/${electionId}/`;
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

/** A browser may refuse any use of storage. */
export function permitted<T>(access: () => T): T | undefined {
  try {
    return access();
  } catch {
    return undefined;
  }
}
