import assert from "node:assert/strict";
import { test } from "node:test";
import { times } from "../src/bytes.ts";
import { intoParts, mergeSections } from "../src/version-3/groups.ts";
import { band } from "./forge-version-3.ts";

/** A band, by its section, weight and ballots. */
type Cast = [section: number, weight: number, ballots: number, isPublic?: true];

const ONE_PAPER = [[0], [0], [0]];
const CASES: [name: string, sections: number[][], Cast[], groups: number[][]][] = [
  [
    "a thin class joins the fewest",
    ONE_PAPER,
    [
      [0, 1, 1],
      [1, 1, 9],
      [2, 1, 4],
    ],
    [[0, 2], [1]],
  ],
  [
    "a tie goes to the first",
    ONE_PAPER,
    [
      [0, 1, 4],
      [1, 1, 4],
      [2, 1, 2],
    ],
    [[0, 2], [1]],
  ],
  [
    "merging goes on while a class is thin",
    ONE_PAPER,
    [
      [0, 1, 1],
      [1, 1, 9],
      [2, 1, 1],
    ],
    [[0, 1, 2]],
  ],
  [
    "its own weight comes before the first",
    ONE_PAPER,
    [
      [0, 1, 3],
      [1, 2, 9],
      [2, 2, 1],
    ],
    [[0], [1, 2]],
  ],
  [
    "a lone weight joins all on its paper",
    [[0], [1], [0]],
    [
      [0, 1, 3],
      [1, 1, 3],
      [2, 2, 1],
    ],
    [[0, 2], [1]],
  ],
  [
    "a public band is never thin",
    ONE_PAPER,
    [
      [0, 1, 3],
      [1, 1, 1, true],
      [2, 1, 0],
    ],
    [[0], [1]],
  ],
  [
    "a public band can be a partner",
    ONE_PAPER,
    [
      [0, 1, 1],
      [1, 1, 1, true],
      [2, 1, 0],
    ],
    [[0, 1]],
  ],
  [
    "a class with no partner is passed over",
    [[0, 1], [1]],
    [
      [0, 1, 1],
      [1, 1, 3],
    ],
    [[0, 1]],
  ],
  [
    "sections with no paper in common stay apart",
    [[0], [1]],
    [
      [0, 1, 1],
      [1, 1, 1],
    ],
    [[0], [1]],
  ],
  [
    "no ballots make one group",
    [[0], [1]],
    [
      [0, 1, 0],
      [1, 1, 0],
    ],
    [[0, 1]],
  ],
];

for (const [name, sections, cast, groups] of CASES) {
  test(`with a minimum of 3, ${name}`, () => {
    const bands = cast.map(([section, weight, , isPublic = false]) =>
      band(section, weight, 9, { isPublic }),
    );
    const layout = { minimum: 3, quorum: 0n, papers: [1, 1], sections, bands };
    assert.deepEqual(
      mergeSections(
        layout,
        cast.map(([, , ballots]) => ballots),
      ),
      groups,
    );
  });
}

test("a part takes groups in order while they fit in 1,024 cells", () => {
  const groups = [1000, 24, 1, 1000, 24, 1].map((count) => ({ lanes: times(count, (l) => l) }));
  assert.deepEqual(
    intoParts(groups).map((part) => part.length),
    [2, 2, 2],
  );
});
