// The page's member against testdata/visits, which Java's member made. Its README has the format.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import type { Verdict } from "../src/client/board.ts";
import type { Answer } from "../src/client/visit/answer.ts";
import { drawKept, Kept } from "../src/client/visit/kept.ts";
import * as memberTimes from "../src/client/visit/member-times.ts";
import { type Posting, PostTask } from "../src/client/visit/post-task.ts";
import { SealTask } from "../src/client/visit/seal-task.ts";
import type { Surroundings } from "../src/client/visit/surroundings.ts";
import type { Task } from "../src/client/visit/task.ts";
import type { Peer, Question, Try } from "../src/client/visit/try.ts";
import { at, times, u8 } from "../src/protocol/bytes.ts";
import type { Light } from "../src/protocol/lights/light.ts";
import { LightView } from "../src/protocol/lights/light-view.ts";
import type { Ticket } from "../src/protocol/line.ts";
import { ROOT } from "./support/programs.ts";

const FOLDER = `${ROOT}testdata/visits`;
const EPOCH = 1_800_000_000_000;
const SIZES = { authorities: 7, threshold: 4, maxAbsent: 3, replicas: 10, faults: 3 };

const set = (word = ""): number[] => JSON.parse(word.slice(word.indexOf("[")));
const numbersIn = (word = "") => (word.match(/-?\d+/g) ?? []).map(Number);
const dashed = (name = "") => name.replace(/\B[A-Z]/g, "-$&").toLowerCase();
const named = (kind: string) => kind.replace(/(?:^|-)(.)/g, (_, first) => first.toUpperCase());
const peerWord = (to: Peer) => `${to.isAuthority ? "a" : "r"}${to.number}.${to.index}`;

function peerOf(word = ""): Peer {
  const [number = 0, index = 0] = numbersIn(word);
  return { isAuthority: word.startsWith("a"), number, index };
}

function ticketOf(word?: string): Ticket {
  const [authority = 0, time = 0] = numbersIn(word);
  return { authority, time: EPOCH + time, signature: [] };
}

function lightOf(word: string, base: number): Light {
  const parts = word.split(":");
  const [authority = 0, server = 0, offset = 0, line = 0, behind = 0, board = 0] = numbersIn(word);
  const [silent, deadline, flags] = [set(parts[5]), EPOCH + Number(parts[6]), at(parts, 7)];
  const said = { closed: flags.includes("c"), quiet: flags.includes("q"), castName: false };
  return { authority, server, time: base + offset, line, behind, board, silent, deadline, ...said };
}

function fields(question: Question): unknown[] {
  switch (question.kind) {
    case "open": {
      const { session, without, ticket, ahead } = question;
      const shown = ticket ? `${ticket.authority}@${ticket.time - EPOCH}` : "-";
      return [session, `[${without}]`, shown, ahead];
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

function answerOf([name, first, second, ...notes]: string[]): Answer {
  const kind = dashed(name);
  switch (kind) {
    case "settled":
    case "refused":
      return { kind, verdict: { kind: dashed(first) } as Verdict };
    case "out-of-hours":
      return { kind, early: first === "early" };
    case "sealed":
      return { kind, ballot: u8(Number(first)) };
    case "wrong-masks":
      return { kind, liars: set(first) };
    case "masks": {
      const reports = notes.map((note): [number, number[]] => [at(numbersIn(note), 0), set(note)]);
      return { kind, liars: set(first), unopened: set(second), reports };
    }
    default:
      return { kind } as Answer;
  }
}

/** Gives her each event of a trace, and fails at the first after which she does something else. */
function replay(trace: string): void {
  const [[world = "", ...draws] = [], ...steps] = trace
    .trimEnd()
    .split(/\n(?! )/)
    .map((step) => step.split("\n  "));
  const [opens = 0, deadline = 0, servers = 0, workers = 0, ballotBytes = 0] = numbersIn(world);
  const election = { ...SIZES, opens: EPOCH + opens, grace: 300_000 };
  const tries: Try[] = [];
  let now = 0;
  let [expected, done]: [string[], string[]] = [draws, []];
  const act = (...words: unknown[]) => void done.push(words.join(" "));
  const outside: Surroundings = {
    election,
    roundTrip: 60,
    now: () => now,
    deadline: () => EPOCH + deadline,
    servers: () => times(servers, (i) => i + 1),
    workers: () => workers,
    draw(bound) {
      const drawn = Number(/^draw \d+ (\d+)$/.exec(expected[done.length] ?? "")?.[1] ?? 0);
      act("draw", bound, drawn);
      return drawn;
    },
    send(request) {
      const { to, way, looksUp, question } = request;
      const number = tries.push(request);
      act("send", number, peerWord(to), way, looksUp, question.kind, ...fields(question));
    },
    cancel: (request) => act("cancel", tries.indexOf(request) + 1),
    wakeAt: (time) => act("alarm", time - EPOCH),
    readLights: () => act("read-lights"),
    forget: (session) => act("forget", session),
    marked: (_, session) => act("mark", session),
    delayed: (cause, quote) => act("delayed", cause, quote),
    greeted() {},
    foundNoBallot: () => act("checked"),
    made: (ballot, sealer) => act("made", ballot[0], peerWord(sealer)),
    settled: ({ kind }) => act("settled", named(kind)),
    notVoted: () => act("not-voted"),
  };
  let kept = new Kept(election, drawKept(election, outside.draw));
  assert.deepEqual(done, expected);
  const newLights = () => new LightView(SIZES.threshold, kept.state.place, outside.servers);
  let lights = newLights();
  let lastLights: string[] = [];
  let task: Task;
  const seal = () => task as SealTask;
  const begin = (posting?: Posting) => {
    task = posting
      ? new PostTask(outside, kept, lights, posting)
      : new SealTask(outside, kept, lights);
    task.wake();
  };
  const events: Record<string, (first: string, rest: string[], request: Try) => void> = {
    arrive: () => begin(),
    post: (first) => begin({ ballotBytes, sealer: first === "saved" ? undefined : peerOf(first) }),
    "post-to": (first) => begin({ ballotBytes, replica: Number(first) }),
    "look-up": (first) => begin({ replica: Number(first) }),
    leave() {
      task.end();
      // As after a reload, she has only what the tab has stored.
      kept = new Kept(election, JSON.parse(JSON.stringify(kept.state)));
      lights = newLights();
    },
    wake: () => task.wake(),
    online: () => task.online(),
    "near-end": () => seal().nearEnd(),
    button: () => seal().lookUp(),
    review: (first) => seal().review([first === "true"]),
    check: (first) => seal().check([first === "true"]),
    cast: (first) => seal().cast([first === "true"]),
    sent: (_, __, request) => task.sent(request),
    ack: (_, [working], request) => task.acked(request, working === "true"),
    landed: (_, __, request) => task.landed(request),
    lost: (_, __, request) => task.lost(request),
    answer: (_, rest, request) => task.answered(request, answerOf(rest)),
    ticket: (first) => seal().ticketed(ticketOf(first)),
    "no-ballot": () => seal().foundNoBallot(),
    lights(first, rest) {
      if (first === "none" || first === "lost") return task.lightsRead(undefined, first === "none");
      if (rest[0] !== "same") lastLights = rest;
      const all = lastLights.map((word) => lightOf(word, EPOCH + Number(first)));
      task.lightsRead({ lights: all, signed: () => all }, true);
    },
  };
  for (const [event = "", ...acts] of steps) {
    const [time, kind = "", first = "", ...rest] = event.split(" ");
    [now, expected, done] = [EPOCH + Number(time), acts, []];
    const happen = events[kind] ?? assert.fail(`an unknown event: ${event}`);
    happen(first, rest, tries[Number(first) - 1] as Try);
    assert.deepEqual([event, ...done], [event, ...expected]);
  }
}

test("the page's times are Java's", () => {
  const java = readFileSync(`${FOLDER}/times.txt`, "utf8").trim().split("\n");
  const own = Object.entries(memberTimes).map((pair) => pair.join(" "));
  assert.deepEqual(own.sort(), java.sort());
});

test("the page's member does what Java's does", async (t) => {
  const names = readdirSync(FOLDER).filter((name) => name.endsWith(".trace"));
  assert.ok(names.length >= 104);
  for (const name of names) {
    await t.test(name, () => replay(readFileSync(`${FOLDER}/${name}`, "utf8")));
  }
});
