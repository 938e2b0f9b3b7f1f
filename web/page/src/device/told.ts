// What a member is told, as a function of what her device knows. Java's `Told` is its twin, and
// testdata/told/cases.txt holds both to the same cases and explains each word.

/** A ballot holds "these" answers that she gave here, or this device made it "earlier", or neither. */
export type Whose = "these" | "earlier" | "other";

/** Where a certified ballot of hers came from, the latest news first. */
const SOURCES = ["board", "copy", "saved"] as const;

export type Source = (typeof SOURCES)[number];

/** What is known apart from ballots. The word of one node that proves nothing is never here. */
export type Fact =
  | "answered"
  | "searched"
  | "revoked"
  | "ended"
  | "closed"
  | "no-ballot"
  | "no-log"
  | "invalid"
  | "not-running"
  | "late"
  | "extended"
  | "inactive"
  | "silent"
  | "unsaved";

export interface Evidence extends Partial<Record<Source, Whose>> {
  /** The finished ballot that this device has. */
  readonly made?: Whose;
  readonly facts: ReadonlySet<Fact>;
}

/** `unused` means that the ballot does not hold the answers that she gave here. */
export type Told =
  | {
      readonly kind: "cast" | "cast-earlier" | "already-voted" | "lost";
      readonly source: Source;
      readonly unused: boolean;
    }
  | { readonly kind: "posting" | "unanswered"; readonly unused: boolean }
  | { readonly kind: "revoked" | "closed" | "ended" | "invalid" | "not-running" | "inactive" }
  | { readonly kind: "awaits-copy" | "late" | "open" };

/** A proof beats the word of f + 1 replicas, and that beats silence, in whatever order they came. */
export function tell(evidence: Evidence): Told {
  const { facts, made } = evidence;
  const isUnused = (whose: Whose | undefined) => facts.has("answered") && whose !== "these";
  const source = SOURCES.find((each) => evidence[each]);
  const refusal = (["revoked", "closed"] as const).find((each) => facts.has(each));
  if (source === "saved" && refusal) return { kind: "lost", source, unused: false };
  if (source && !(source === "saved" && facts.has("no-ballot"))) {
    const whose = evidence[source];
    const unused = isUnused(whose);
    if (whose === "other" || unused) return { kind: "already-voted", source, unused };
    return { kind: whose === "these" ? "cast" : "cast-earlier", source, unused };
  }
  if (refusal) return { kind: refusal };
  const unsigned = (["not-running", "invalid", "inactive"] as const).find((each) =>
    facts.has(each),
  );
  if (unsigned) return { kind: facts.has("searched") ? unsigned : "awaits-copy" };
  if (facts.has("ended") && facts.has("silent"))
    return { kind: "unanswered", unused: isUnused(made) };
  if (made) return { kind: "posting", unused: isUnused(made) };
  if (facts.has("ended")) return { kind: "ended" };
  return { kind: facts.has("late") && !facts.has("extended") ? "late" : "open" };
}

/** The facts that hold. */
export const factsOf = (known: Partial<Record<Fact, boolean>>) =>
  new Set((Object.keys(known) as Fact[]).filter((fact) => known[fact]));
