// Specification, section 3: the terms at the end of a definition, from version 2 on.
import { type Bytes, nth, Reader, times } from "./bytes.ts";
import { demand } from "./fault.ts";
import { PLAIN, type Rule, readLanguages, readRule } from "./questions.ts";

export const TermTag = {
  minimumTurnout: 0x01,
  registrars: 0x02,
  spares: 0x03,
  rules: 0x10,
  quorum: 0x11,
  languages: 0x12,
  layout: 0x20,
  listColumns: 0x21,
  paperVoting: 0x22,
  deviceCheck: 0x23,
  randomOrder: 0x24,
  ownReplicas: 0x38,
};

const CHECKER = /^https?:\/\/[A-Za-z0-9.-]{1,253}(:[0-9]{1,5})?\/[A-Za-z0-9._~/-]{0,200}$/;

function readRandomOrder(r: Reader, rules: Rule[]): void {
  let q = -1;
  for (let left = r.number(2, "the number of questions in random order", 1); left > 0; left--) {
    q = r.number(2, "the next question in random order", q + 1, rules.length - 1);
    demand(nth(rules, q).m > 0, "a question in random order has no options");
  }
}

export function readTerms(
  r: Reader,
  version: number,
  members: number,
  Q: number,
  nodes: { authorities: number; replicas: number },
) {
  const unread = new Map<number, Bytes>();
  let previous = 0;
  for (let left = version === 1 ? 0 : r.number(1, "the number of terms"); left > 0; left--) {
    previous = r.number(1, "a term's tag", previous + 1);
    unread.set(previous, r.bytes(r.number(4, "a term's length"), "a term"));
  }
  function term<T>(tag: number, read: (field: Reader) => T): T | undefined {
    const bytes = unread.get(tag);
    if (!bytes) return undefined;
    unread.delete(tag);
    const field = new Reader(bytes);
    const value = read(field);
    field.end(`term ${tag}`);
    return value;
  }

  const turnout = term(TermTag.minimumTurnout, (f) =>
    f.number(4, "the minimum turnout", 0, members),
  );
  demand(version === 1 || turnout !== undefined, "the minimum turnout is missing");
  const rules =
    term(TermTag.rules, (f) =>
      times(f.number(2, "the number of rules", Q, Q), () => readRule(f, version)),
    ) ?? times(Q, () => PLAIN);
  demand(
    version >= 3 || rules.every((rule) => !rule.grading),
    "scores and rankings need version 3",
  );
  const quorum = term(TermTag.quorum, (f) => f.number(4, "the quorum", 1, members)) ?? 0;
  term(TermTag.languages, (f) => readLanguages(f, rules));
  const registrars = term(TermTag.registrars, (f) => f.number(1, "the registrars", 1, 2)) ?? 0;
  const most = registrars === 0 ? 0 : 2 ** 31 - 1 - members - registrars;
  const spares = term(TermTag.spares, (f) => f.number(4, "the number of spares", 0, most)) ?? 0;
  const own = term(TermTag.ownReplicas, (f) => {
    const count = f.number(1, "the number of own replicas", nodes.authorities, nodes.authorities);
    return times(count, () => f.number(1, "an authority's own replica", 0, nodes.replicas));
  })?.filter((replica) => replica > 0);
  demand(new Set(own).size === (own?.length ?? 0), "a replica is given to two authorities");
  // Version 3 reads this one itself.
  const layoutTerm =
    version < 3 ? undefined : term(TermTag.layout, (f) => f.bytes(f.all.length, "a term"));
  if (layoutTerm) term(TermTag.listColumns, (f) => times(2, () => f.text("a heading", 0, 200)));
  const later = <T>(tag: number, read: (field: Reader) => T) =>
    version < 3 ? undefined : term(tag, read);
  const paperVoting = later(TermTag.paperVoting, (f) => ({
    key: f.key("the paper officer's key"),
    minimum: f.number(4, "the fewest paper ballots in a group", 1),
    version: f.at < f.all.length ? f.number(1, "the version of paper voting", 2, 2) : 1,
  }));
  later(TermTag.deviceCheck, (f) =>
    demand(CHECKER.test(f.text("an address", 1, 500)), "the checker's address is malformed"),
  );
  later(TermTag.randomOrder, (f) => readRandomOrder(f, rules));
  demand(unread.size === 0, `term ${[...unread.keys()][0]} is unknown`);
  return {
    rules,
    layoutTerm,
    paperVoting,
    quorum,
    minimumTurnout: turnout ?? 0,
    registrars,
    spares,
  };
}
