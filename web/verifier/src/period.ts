// Specification, sections 6 and 7: who may vote, until when, and how voting ends.
import { signed } from "./algebra.ts";
import { type Bytes, type Element, equal, nth, Reader, times } from "./bytes.ts";
import { LAST_CLOSE_MS } from "./definition.ts";
import type { Equation } from "./equations.ts";
import { demand } from "./fault.ts";
import type { MemberFile } from "./files.ts";
import type { Election } from "./manifest.ts";

export type Proceedings = {
  deadline: string;
  amendments: { replaced: number; added: number; revoked: number };
  ended_by: "deadline" | "officer" | null;
  ended_at: string | null;
};

/** The entry's own position, and the log's root at any size up to one past it. */
export type Place = { position: number; rootAt: (size: number) => Bytes };

const iso = (ms: bigint) => new Date(Number(ms)).toISOString().replace(".000Z", "Z");

function readTime(r: Reader, name: string): { ms: bigint; bytes: Bytes } {
  const bytes = r.bytes(8, name);
  const ms = new Reader(bytes).u64(name);
  demand(ms <= LAST_CLOSE_MS, `${name} is past the year 9999`);
  return { ms, bytes };
}

function readHead(r: Reader, { position, rootAt }: Place): { size: number; bytes: Bytes } {
  const bytes = r.bytes(40, "a head");
  const size = Number(new Reader(bytes).u64("a head's size"));
  demand(
    1 <= size && size <= position && equal(rootAt(size), bytes.subarray(8)),
    "the close entry names a head that this log does not extend",
  );
  return { size, bytes };
}

/** Takes the entries up to the close. Each method returns the signatures still to be checked. */
export class VotingPeriod {
  readonly voted = new Set<number>();
  private readonly revoked = new Set<number>();
  private readonly activated = new Set<number>();
  /** The index that took over each replaced one's envelope. */
  private readonly passedTo = new Map<number, number>();
  /** The positions of the amendments and extensions. */
  private readonly changes: number[] = [];
  private readonly amendments = { replaced: 0, added: 0, revoked: 0 };
  private deadline: bigint;
  private ending: { by: "deadline" | "officer"; at: bigint | null } | null = null;

  constructor(
    private readonly election: Election,
    private readonly roll: MemberFile,
  ) {
    this.deadline = election.closes;
  }

  proceedings(): Proceedings {
    const at = this.ending?.at ?? null;
    return {
      deadline: iso(this.deadline),
      amendments: this.amendments,
      ended_by: this.ending?.by ?? null,
      ended_at: at === null ? null : iso(at),
    };
  }

  private isActive(i: number): boolean {
    return (i < this.election.members || this.activated.has(i)) && !this.revoked.has(i);
  }

  mayUsePaper(i: number): boolean {
    return this.isActive(i) && !this.voted.has(i);
  }

  /** The key of a letter's index, if its envelope counts for that owner. */
  envelopeKey(letter: number, owner: number): Element {
    let last = letter;
    for (let next: number | undefined = letter; next !== undefined; next = this.passedTo.get(next))
      last = next;
    demand(last === owner, `envelope ${owner} has a letter that is cancelled, or is not hers`);
    return new Reader(this.roll(letter)).key("a member's key");
  }

  ballot(member: number): void {
    demand(!this.voted.has(member), `member ${member} has a second ballot`);
    demand(this.isActive(member), `credential ${member} is revoked or inactive`);
    this.voted.add(member);
  }

  amendment(r: Reader, { position }: Place): Equation[] {
    const { id, members, spares, registrars } = this.election;
    demand(registrars > 0, "an amendment to a roll that has no registrar");
    const first = r.number(
      1,
      "an amendment's flag",
      0,
      this.election.paperVoting?.version === 2 ? 2 : 1,
    );
    const revoke = first > 0 ? r.number(4, "a credential") : undefined;
    const activate = r.flag("an amendment's flag") ? r.number(4, "a credential") : undefined;
    demand(
      first < 2 || activate !== undefined,
      "an amendment cancels letters, and gives no new code",
    );
    if (first === 1 && revoke !== undefined && activate !== undefined)
      this.passedTo.set(revoke, activate);
    demand(revoke !== activate, "an amendment names no credential, or one twice");
    const body = r.since(0);
    const equations = times(registrars, (k) => {
      const key = new Reader(this.roll(members + spares + k)).key("a registrar's key");
      const terms = signed(r.signature("a registrar's signature"), key, "amendment", id, body);
      return { cause: `the signature of registrar ${k + 1} is wrong`, terms };
    });
    r.end("the amendment");
    if (revoke !== undefined) {
      demand(
        this.isActive(revoke) && !this.voted.has(revoke),
        "an amendment revokes a credential that has voted, or is not active",
      );
      this.revoked.add(revoke);
    }
    if (activate !== undefined) {
      demand(
        members <= activate && activate < members + spares && !this.activated.has(activate),
        "an amendment activates a credential that is not an inactive spare",
      );
      this.activated.add(activate);
    }
    const kind = revoke === undefined ? "added" : activate === undefined ? "revoked" : "replaced";
    this.amendments[kind]++;
    this.changes.push(position);
    return equations;
  }

  extension(r: Reader, { position }: Place): Equation[] {
    const deadline = readTime(r, "the new deadline");
    const equations = this.threshold(r, "extension", () => [deadline.bytes]);
    r.end("the extension");
    demand(deadline.ms > this.deadline, "an extension that is not to a later time");
    this.deadline = deadline.ms;
    this.changes.push(position);
    return equations;
  }

  close(r: Reader, place: Place): Equation[] {
    demand(this.election.version > 1, "a close entry of another version");
    const byOfficer = r.flag("the order's flag");
    const time = readTime(r, "the time of the close");
    this.ending = { by: byOfficer ? "officer" : "deadline", at: time.ms };
    demand(byOfficer || time.ms === this.deadline, "the close entry names another deadline");
    const equations = byOfficer
      ? this.order(r, place, time.bytes)
      : this.threshold(r, "deadline", () => [time.bytes, readHead(r, place).bytes]);
    r.end("the close entry");
    return equations;
  }

  closeVersion1(r: Reader): Equation[] {
    const { id, version } = this.election;
    demand(version === 1, "a close entry of another version");
    demand(equal(r.bytes(32, "the election id"), id), "the close entry is of another election");
    const byOfficer = r.flag("the order's flag");
    this.ending = byOfficer ? { by: "officer", at: null } : { by: "deadline", at: this.deadline };
    const equations = byOfficer ? this.officer(r, "close") : [];
    r.end("the close entry");
    return equations;
  }

  private order(r: Reader, place: Place, time: Bytes): Equation[] {
    const { size, bytes } = readHead(r, place);
    demand(
      size - 1 - this.changes.filter((at) => at < size).length >= this.election.minimumTurnout,
      "the officer's order names a head with less than the minimum turnout",
    );
    return this.officer(r, "order", time, bytes);
  }

  private officer(r: Reader, label: string, ...data: Bytes[]): Equation[] {
    const { id, officer } = this.election;
    const signature = r.signature("the officer's order");
    demand(officer, "an order closes an election that has no officer");
    const terms = signed(signature, officer, label, id, ...data);
    return [{ cause: "the officer's signature is wrong", terms }];
  }

  /** Reads t authorities in ascending order, each with whatever `statement` reads, and its signature. */
  private threshold(r: Reader, label: string, statement: () => Bytes[]): Equation[] {
    const { id, version, authorities, n, t } = this.election;
    demand(version > 1, "a version 1 election has one deadline");
    let j = 0;
    return times(t, () => {
      j = r.number(1, "the next authority", j + 1, n);
      const key: Element = nth(authorities, j - 1);
      const data = statement();
      const terms = signed(r.signature("an authority's signature"), key, label, id, ...data);
      return { cause: `the signature of authority ${j} is wrong`, terms };
    });
  }
}
