// The page's reader and view of the lights against testdata/vectors/lights, which Java's pass too.
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { at, times, unlessInvalid } from "../src/protocol/bytes.ts";
import { fileName, type Light, readLight, readLightFile } from "../src/protocol/lights/light.ts";
import { LightView } from "../src/protocol/lights/light-view.ts";
import { readManifest } from "../src/protocol/manifest.ts";
import { ROOT } from "./support/programs.ts";

const read = (name: string) => readFileSync(`${ROOT}testdata/vectors/lights/${name}`, "utf8");
const sample = (name: string) =>
  Uint8Array.from(Buffer.from(JSON.parse(read("vectors.json"))[name], "hex"));
const id = createHash("sha256").update(sample("manifest")).digest("hex");
const manifest = readManifest(sample("manifest"), id);

test("the frozen samples read as Java wrote them", () => {
  const { isSigned, ...light } = readLight(manifest, sample("light"));
  assert.deepEqual(light, {
    ...{ authority: 2, server: 3, time: 1_800_000_000_123, line: 4500, behind: 61_000, board: 280 },
    ...{ silent: [5, 7], deadline: 1_800_003_600_000, closed: false, quiet: false, castName: true },
  });
  assert.ok(isSigned());
  const file = readLightFile(manifest, sample("lights"));
  const authorities = (lights: readonly Light[]) => lights.map(({ authority }) => authority);
  assert.equal(file.notices, "000102030405060708090a0b0c0d0e0f");
  assert.deepEqual(authorities(file.lights), [1, 2, 3, 4]);
  assert.deepEqual(authorities(file.signed()), [1, 2, 4]);
});

test("a light with any byte changed is refused or unsigned", () => {
  const right = sample("light");
  for (const [i, byte] of right.entries()) {
    const changed = right.with(i, byte ^ (1 << (i % 8)));
    assert.ok(!unlessInvalid(() => readLight(manifest, changed).isSigned()), `byte ${i}`);
  }
});

test("a damaged file is refused or read, and one that is cut short or too long is refused", () => {
  const right = sample("lights");
  const reads = (bytes: Uint8Array) => unlessInvalid(() => readLightFile(manifest, bytes));
  const outcomes = times(right.length, (i) => {
    assert.equal(reads(right.slice(0, i)), undefined);
    return reads(right.with(i, (37 * i + 11) % 256)) === undefined;
  });
  assert.deepEqual(new Set(outcomes), new Set([true, false]));
  assert.equal(reads(Uint8Array.of(...right, 0)), undefined);
});

test("her place picks her file", () => {
  const names = (mostServers: number) =>
    [0, 0.5, 0.999].map((place) => fileName({ ...manifest, mostServers }, place));
  assert.deepEqual(names(4), ["lights", "lights", "lights"]);
  assert.deepEqual(names(9), ["lights", "lights-1", "lights-2"]);
});

const numbers = (list = "") => (list === "" ? [] : list.split(",").map(Number));

function lightsOf(item: string, time: number) {
  const [name = "", ...words] = item.split(" ");
  const fields = Object.fromEntries(words.map((word) => word.split("=")));
  const [range = "", server = 1] = name.split(".");
  const [first = 0, last = first] = numbers(range.replace("-", ","));
  return times(last - first + 1, (i) => ({
    authority: first + i,
    server: Number(server),
    time: Number(fields.time ?? time),
    line: Number(fields.line ?? 0),
    behind: Number(fields.behind ?? 0),
    board: Number(fields.board ?? 0),
    silent: numbers(fields.silent),
    deadline: Number(fields.deadline ?? 0),
    closed: "closed" in fields,
    quiet: "quiet" in fields,
    castName: "cast-name" in fields,
    isForged: "forged" in fields,
  }));
}

function ask(view: LightView, [time, question = "", first, second, third]: string[]): unknown {
  const [now, number] = [Number(time), Number(first)];
  const answers: Record<string, () => unknown> = {
    fresh: () => view.isFresh(now),
    time: () => view.time(now),
    wait: () => view.provenWait(now),
    "agreed-wait": () => view.agreedWait(now),
    quiet: () => view.isQuiet(now),
    closed: () => view.isClosed(now),
    usable: () => view.usable(numbers(first), now),
    called: () => view.called(numbers(first), Number(third), now),
    board: () => view.provenBoard(number, now),
    deadline: () => view.deadline(number, now),
    out: () => view.isOut(number, now),
    server: () => view.server(number, now),
    "cast-name": () => view.hasCastName(number, now),
    lit: () => view.isLit(number, Number(second), now),
    line: () => view.line(number, Number(second), now),
  };
  return (answers[question] ?? assert.fail(`no such question: ${question}`))();
}

const shown = (answer: unknown) =>
  typeof answer === "boolean" ? (answer ? "yes" : "no") : String(answer ?? "") || "none";

for (const text of read("view.txt").split("\ncase ").slice(1)) {
  const [name, ...lines] = text.trim().split("\n");
  test(`${name}`, () => {
    const servers = new Map<number, number[]>();
    const viewAt = (place: number) => new LightView(4, place, (j) => servers.get(j) ?? [1]);
    let view = viewAt(0);
    let isChecked = true;
    for (const line of lines) {
      const words = line.split(" ");
      const [kind, first, second] = words;
      // No member asks this.
      if (first === "wait-at") continue;
      if (kind === "place") view = viewAt(Number(first));
      else if (kind === "servers") servers.set(Number(first), numbers(second));
      else if (kind === "checked") assert.equal(shown(isChecked), second, line);
      else if (kind === "read") {
        const lights = line
          .split(" | ")
          .slice(1)
          .flatMap((item) => lightsOf(item, Number(second)))
          .sort((a, b) => a.authority - b.authority || a.server - b.server);
        isChecked = false;
        const signed = () => {
          isChecked = true;
          return lights.filter(({ isForged }) => !isForged);
        };
        view.take({ lights, signed }, Number(first));
      } else assert.equal(shown(ask(view, words)), at(words, words.length - 1), line);
    }
  });
}
