// The page's protocol against testdata/vectors, whose README describes the session.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { PublicRecord } from "../src/client/record.ts";
import {
  at,
  type Bytes,
  concat,
  fromUtf8,
  Invalid,
  times,
  unlessInvalid,
} from "../src/protocol/bytes.ts";
import { readCode } from "../src/protocol/code.ts";
import { memberKey } from "../src/protocol/credential.ts";
import {
  isBallot,
  readAmendment,
  readClose,
  readExtension,
  readOpener,
  voterOf,
} from "../src/protocol/entries.ts";
import { checkEscrowKeys } from "../src/protocol/escrow/keys.ts";
import { EscrowSession } from "../src/protocol/escrow/session.ts";
import { isTicketFor, readGreeting } from "../src/protocol/line.ts";
import { readManifest } from "../src/protocol/manifest.ts";
import { answersOf, type Choice, decide } from "../src/protocol/questions.ts";
import { readNote, readOpened, UnwrapKey } from "../src/protocol/relay.ts";
import { shapeOf } from "../src/protocol/shape.ts";
import { leafHash } from "../src/tlog/merkle.ts";
import { checkLeaf, readReceipt } from "../src/tlog/receipt.ts";
import { ROOT } from "./support/programs.ts";

/** Runs `work` with these as the first random bytes that it draws, all of which it must use. */
function drawing<T>(t: TestContext, bytes: Bytes, work: () => T): T {
  let used = 0;
  const fake = t.mock.method(crypto, "getRandomValues", (out: Bytes) => {
    out.set(bytes.subarray(used, used + out.length));
    used += out.length;
    return out;
  });
  const value = work();
  fake.mock.restore();
  assert.ok(used >= bytes.length);
  return value;
}

const choicesIn = (answers: string) =>
  answers
    .split(",")
    .map((word) =>
      /^\d/.test(word) ? word.split("+").map((n) => Number(n) - 1) : (word as Choice),
    );

const unsigned = (bytes: Bytes) => bytesToHex(bytes.slice(0, -64));

const sessions = readFileSync(`${ROOT}testdata/vectors/version-3/sessions.json`, "utf8");
for (const vectors of JSON.parse(sessions)) {
  const frozen = (format: string): Bytes => hexToBytes(vectors.formats[format]);

  /** Checks her requests as far as the commit. */
  function committed(t: TestContext) {
    const manifest = readManifest(frozen("manifest"), bytesToHex(sha256(frozen("manifest"))));
    checkEscrowKeys(manifest);
    const code = readCode(manifest, vectors.code);
    assert.ok("member" in code);
    const session = new EscrowSession(manifest, memberKey(manifest, code));
    const key = drawing(t, hexToBytes(vectors.key_random), () => new UnwrapKey(manifest));
    const { ticket } = readGreeting(manifest, frozen("greeting"));
    assert.deepEqual(
      [code.member, code.member + 1].map(
        (i) => unlessInvalid(() => isTicketFor(manifest, i, ticket)) ?? false,
      ),
      [true, false],
    );
    const open = session.openRequest(vectors.sealer, 1, key.order([1, 2, 3, 4, 5, 6, 7]), ticket);
    assert.equal(unsigned(open), unsigned(frozen("open_request")));
    const { openReply, delivery } = readOpened(manifest, frozen("open_delivery")) ?? assert.fail();
    session.takeOpenReply(openReply);
    for (const [j, wrapped] of delivery.notes) {
      const note = key.unwrap(session, j, wrapped) ?? assert.fail();
      session.takeMask(j, readNote(manifest, note).maskReply);
    }

    // The page draws u and o before it knows whether it needs them.
    const { layout, lanes } = shapeOf(manifest, code.member);
    const random = hexToBytes(vectors.commit_random);
    const unused = new Uint8Array(vectors.escrow.length > 0 ? 0 : 2 * 64 * lanes.length).fill(7);
    const drawn = concat(random.slice(0, -64), unused, random.slice(-64));
    drawing(t, drawn, () => session.warmUp().next());
    const commit = session.commit(answersOf(layout, choicesIn(vectors.answers)));
    assert.equal(unsigned(commit), unsigned(frozen("commit_request")));
    return session;
  }

  test(`the same random bytes give version 3's requests and ballot: ${vectors.name}`, (t) => {
    const session = committed(t);
    assert.equal(
      unsigned(session.respond(frozen("commit_reply"))),
      unsigned(frozen("respond_request")),
    );
    assert.equal(unsigned(session.finish(frozen("seal_reply"))), unsigned(frozen("ballot")));
    // With the true key she derives the hidden parts as the authorities did, and finds each right.
    assert.throws(() => committed(t).respond(frozen("commit_mismatch")), /where there is none/);
  });
}

function vectorsOf(version: number) {
  const folder = `${ROOT}testdata/vectors/version-${version}`;
  const vectors = JSON.parse(readFileSync(`${folder}/vectors.json`, "utf8"));
  const frozen = (format: string): Bytes => hexToBytes(vectors.formats[format]);
  return { folder, vectors, frozen, manifest: readManifest(frozen("manifest"), vectors.id) };
}

for (const version of [1, 2, 3]) {
  const { folder, vectors, frozen, manifest } = vectorsOf(version);

  test(`version ${version}'s record gives its ballots, its close and its openers`, async () => {
    const record = new PublicRecord(manifest, async ({ path }) => ({
      status: 200,
      body: readFileSync(`${folder}/record${path}`),
    }));
    const log = (await record.inMirror(async (log) => log)) ?? assert.fail();
    const { close, openings } = (await record.ending(log)) ?? assert.fail();
    const entries = await Promise.all(times(close.position, (position) => log.entry(position)));
    assert.equal(entries.filter((entry) => isBallot(manifest, entry)).length, vectors.ballots);
    assert.ok(
      manifest.threshold <= openings.length && openings.length <= manifest.authorities.length,
    );
    assert.equal(voterOf(manifest, frozen("ballot")), 2);

    const other = vectorsOf(version === 3 ? 2 : 3);
    assert.throws(() => voterOf(manifest, other.frozen("ballot")), Invalid);
    assert.equal(readOpener(manifest, other.frozen("opening")), undefined);
  });

  test(`version ${version}'s receipt, entries and counts are read`, () => {
    const receipt = readReceipt(manifest, fromUtf8(frozen("receipt")));
    checkLeaf(receipt, leafHash(frozen("ballot")));
    assert.equal(receipt.position, 1);
    // In version 3, two of the five ballots have a weight of 7, and only the first two questions.
    const cast = version === 3 ? [17, 17, 3, 3] : manifest.questions.map(() => vectors.ballots);
    const counts = decide(
      manifest.layout,
      vectors.ballots >= manifest.ballotsForQuorum,
      cast,
      vectors.yes,
    );
    assert.deepEqual(
      counts.map(({ decisions }) => decisions),
      vectors.decisions,
    );

    const [closes, extended] = ["20", "22"].map((hour) => Date.parse(`2030-05-14T${hour}:00Z`));
    assert.deepEqual(
      ["scheduled_close", "ordered_close"].map((format) => readClose(manifest, frozen(format), 9)),
      [
        { position: 9, byOfficer: false, time: version === 1 ? closes : extended },
        { position: 9, byOfficer: true, time: version === 1 ? undefined : closes },
      ],
    );
    if (version === 1) return;
    assert.equal(readExtension(frozen("extension")), extended);
    assert.deepEqual(readAmendment(frozen("amendment")), {
      revoked: 1,
      activated: manifest.members,
    });
    assert.equal(at(at(manifest.wordings, 1).questions, 2), "Présidence");
  });
}
