// The page's member against testdata/traces, which Java's member made. Its README has the format.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import type { Verdict } from "../src/client/board.ts";
import { type Ask, type Peer, type Question, server } from "../src/client/member/ask.ts";
import { BallotMaker } from "../src/client/member/ballot-maker.ts";
import type { Errand } from "../src/client/member/errand.ts";
import { escrowRule } from "../src/client/member/escrow/rule.ts";
import { Posting } from "../src/client/member/posting.ts";
import { Standing } from "../src/client/member/standing.ts";
import type { Answer, World } from "../src/client/member/world.ts";
import { at } from "../src/protocol/bytes.ts";
import * as limits from "../src/protocol/casting-limits.ts";
import type { Beat } from "../src/protocol/line.ts";
import { ROOT } from "./support/programs.ts";

const FOLDER = `${ROOT}testdata/traces`;

const set = (word = ""): number[] => JSON.parse(word.slice(word.indexOf("[")));
const peerWords = (to: Peer) => [to.isAuthority ? "server" : "worker", to.number, to.index];

function fields(question: Question): unknown[] {
  switch (question.kind) {
    case "hello":
      return [question.lookUp];
    case "open": {
      const { session, without, ticket, ahead } = question;
      return [session, `[${without}]`, ticket?.time ?? "none", ahead];
    }
    case "fetch":
      return [question.session, `[${question.wanted}]`];
    case "commit":
      return [question.session, question.answers, question.ahead];
    case "respond":
      return [question.session, question.ahead];
    default:
      return [];
  }
}

const beatOf = ([cause, quote, returnIn]: string[]) =>
  ({ cause, quote: Number(quote), returnIn: Number(returnIn) }) as Beat;

function answerOf([kind, ...words]: string[]): Answer {
  const [first, second, third, ...notes] = words;
  switch (kind) {
    case "come-back":
      return { kind, beat: beatOf(words) };
    case "settled":
    case "refused":
      return { kind, verdict: { kind: first } as Verdict };
    case "greeted": {
      const ticket = { authority: 1, time: Number(first), signature: [] };
      return { kind, ticket, silent: set(second), crowded: third === "true" };
    }
    case "wrong-masks":
      return { kind, liars: set(first) };
    case "masks": {
      const reports = notes.map((note): [number, number[]] => [
        Number.parseInt(note, 10),
        set(note),
      ]);
      return { kind, liars: set(first), unopened: set(second), reports };
    }
    default:
      return { kind } as Answer;
  }
}

/** Gives her each event of a trace, and fails at the first after which she does something else. */
function replay(trace: string): void {
  const steps = trace
    .trimEnd()
    .split(/\n(?! )/)
    .map((step) => step.split("\n  "));
  const numbers = (step: number) => at(at(steps, step), 0).split(" ").slice(2).map(Number);
  const [authorities = 0, threshold = 0, maxAbsent = 0] = numbers(1);
  const [replicas = 0, faults = 0] = numbers(2);
  const [member = 0, roundTrip = 0, votingEnds = 0, deadline = 0, opens = 0, ballotBytes = 0] =
    numbers(3);
  const asks: Ask[] = [];
  const live = new Set<Ask>();
  let [now, servers] = [0, 0];
  let [expected, done]: [string[], string[]] = [[], []];
  const act = (...words: unknown[]) => void done.push(words.join(" "));
  const world: World = {
    sizes: { authorities, threshold, maxAbsent, replicas, faults },
    roundTrip,
    ballotBytes,
    now: () => now,
    opens: () => opens,
    deadline: () => deadline,
    votingEnds: () => votingEnds,
    servers: () => servers,
    workers: (replica) => replica,
    random(bound) {
      const drawn = Number(/^draw \d+ (\d+)$/.exec(expected[done.length] ?? "")?.[1] ?? 0);
      act("draw", bound, drawn);
      return drawn;
    },
    send(ask) {
      live.add(ask);
      act("ask", asks.push(ask), ...peerWords(ask.to), ask.question.kind, ...fields(ask.question));
    },
    cancel: (ask) => live.delete(ask) && act("cancel", asks.indexOf(ask) + 1),
    wakeAt: (time) => act("alarm", time),
    forget: (session) => act("forget", session),
    delayed: (cause, quote) => act("delayed", cause, quote),
    made: (_, { sealer, roundTrip, beatsWithin, others }) =>
      act(
        "made",
        roundTrip,
        beatsWithin,
        ...[sealer, ...others].map(({ number, index }) => `[${number},${index}]`),
      ),
    settled: ({ kind }) => act("settled", kind),
    notVoted: () => act("not-voted"),
  };

  // Each errand begins as after a reload, with only what the tab has stored.
  let stored: string | undefined;
  const standing = () =>
    new Standing(stored && JSON.parse(stored), (kept) => {
      stored = JSON.stringify(kept);
    });
  let errand: Errand | BallotMaker | undefined;
  for (const [event = "", ...acts] of steps.slice(4)) {
    const [time, kind, first, ...rest] = event.split(" ");
    const ask = () => at(asks, Number(first) - 1);
    [now, expected, done] = [Number(time), acts, []];
    if (kind === "servers") servers = Number(first);
    else if (kind === "arrive")
      errand = new BallotMaker(world, standing(), member, escrowRule(world, member));
    else if (kind === "post" || kind === "look-up") {
      errand = new Posting(world, standing(), member, kind, Number(first));
    } else if (kind === "post-through") {
      const peers = rest.slice(1).map((word) => server(at(set(word), 0), at(set(word), 1)));
      const carriers = {
        sealer: at(peers, 0),
        roundTrip: Number(first),
        beatsWithin: Number(rest[0]),
        others: peers.slice(1),
      };
      errand = new Posting(world, standing(), member, "post", carriers);
    } else if (kind === "review" || kind === "cast")
      (errand as BallotMaker)[kind]([first === "true"]);
    else if (kind === "wake") errand?.wake();
    else if (kind === "leave") errand?.end();
    else if (kind === "sent" || kind === "landed") errand?.[kind](ask());
    else if (kind === "vouched") errand?.vouched(ask(), set(rest[0]));
    else if (kind === "beat") errand?.beat(ask(), beatOf(rest));
    else if (kind === "answer" && live.delete(ask())) errand?.answered(ask(), answerOf(rest));
    else assert.fail(`an unknown event: ${event}`);
    assert.deepEqual([event, ...done], [event, ...expected]);
  }
}

test("the page's limits are Java's", () => {
  const java = readFileSync(`${FOLDER}/limits.txt`, "utf8").split("\n");
  for (const [name, value] of Object.entries(limits)) {
    if (typeof value === "number") assert.ok(java.includes(`${name} ${value}`), name);
  }
});

test("the page's member does what Java's does", async (t) => {
  const names = readdirSync(FOLDER).filter((name) => name.endsWith(".trace"));
  assert.equal(names.length, 64);
  for (const name of names) {
    await t.test(name, () => replay(readFileSync(`${FOLDER}/${name}`, "utf8")));
  }
});
