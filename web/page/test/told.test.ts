// The page's ranking of evidence, against the table that Java's is held to.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Fact, tell } from "../src/device/told.ts";
import { ROOT } from "./support/programs.ts";

test("every case of the table is told as it says", () => {
  const lines = readFileSync(`${ROOT}testdata/told/cases.txt`, "utf8").split("\n");
  const cases = lines.filter((line) => /^(?!#).*->/.test(line));
  assert.ok(cases.length > 50);
  for (const line of cases) {
    const [given = "", expected = ""] = line.split("->");
    const words = given.split(" ").filter(Boolean);
    const ballots = words.filter((word) => word.includes("=")).map((word) => word.split("="));
    const facts = new Set(words.filter((word) => !word.includes("=")) as Fact[]);
    const told = tell({ ...Object.fromEntries(ballots), facts });
    const said = [
      told.kind,
      "source" in told && told.source,
      "unused" in told && told.unused && "unused",
    ];
    assert.equal(said.filter(Boolean).join(" "), expected.trim(), line);
  }
});
