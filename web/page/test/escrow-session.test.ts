// A session of version 3 against authorities that lie with all their secrets.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/client/client.ts";
import { SessionSteps } from "../src/client/session-steps.ts";
import {
  at,
  type Bytes,
  concat,
  header,
  Invalid,
  Tag,
  times,
  u8,
  u16,
} from "../src/protocol/bytes.ts";
import type { EscrowSession } from "../src/protocol/escrow/session.ts";
import { encodeScalars, mod } from "../src/protocol/group.ts";
import { UnwrapKey } from "../src/protocol/relay.ts";
import { FalseMasks } from "../src/protocol/session.ts";
import { type Lie, openedSession } from "./support/sealer.ts";
import { type Contribute, honestly, keyPair, smallElection } from "./support/small-election.ts";

const ALL = [1, 2, 3, 4, 5, 6, 7];
const ANSWERS = [true, false, false];

/** With none, with a first anchor, and with the most. */
const ABSENT = [[], [1], [3, 6, 7]];

const election = smallElection();

const opened = (absent: number[], errors?: Record<number, bigint>, framed?: number) =>
  openedSession(election, absent, errors, framed);

/** A sealer cannot learn her `a`. One that did could make a public proof for other answers. */
function shifted(session: EscrowSession, by: bigint[]): Lie["shift"] {
  // biome-ignore lint/complexity/useLiteralKeys: only brackets reach a private field.
  return { by, a: session["committed"].peek().prepared.a };
}

function cast(
  absent: number[],
  lie: (session: EscrowSession) => Lie = () => ({}),
  answers = ANSWERS,
): Bytes {
  const { session, sealer } = opened(absent);
  const request = session.commit(answers);
  const { reply, seal } = sealer.commit(request, lie(session));
  return session.finish(seal(session.respond(reply)));
}

const refusal = (message: string) => ({ name: "Invalid", message });

test("her ballot has the size that the specification gives, with any number absent", () => {
  for (const absent of [...ABSENT, [4, 5]]) {
    const [escrow, bits, lanes] = [absent.length, 3, 2];
    const size = 359 + 32 * bits + 113 * (7 - escrow) + escrow + 32 * lanes * 4;
    assert.equal(cast(absent).length, size + (escrow > 0 ? 64 * lanes + 96 : 0));
  }
});

test("she does not commit with fewer fresh slots than a ballot needs", () => {
  assert.throws(() => opened([1, 3, 4, 5]).session.commit(ANSWERS), /too few slots are fresh/);
});

test("a helper cannot spoil her session with a mask that she did not ask for", (t) => {
  const [asked, liar] = [3, 5];
  const { session, sealer } = opened([asked, liar]);
  t.mock.method(UnwrapKey.prototype, "unwrap", (_name: Bytes, _j: number, note: Bytes) => note);
  const entry = (j: number, error: bigint) => {
    const note = concat(u8(0), sealer.maskReply(j, error));
    return concat(u8(j), u16(note.length), note);
  };
  const reply = concat(header(Tag.delivery), u8(2), entry(asked, 0n), entry(liar, 1n), u16(0));
  const steps = new SessionSteps(election.manifest, session);
  const fetch = steps.exchange(1, { kind: "fetch", session: 1, wanted: [asked] });

  const taken = { kind: "masks", reports: [[asked, []]], liars: [], unopened: [] };
  assert.deepEqual(fetch.read?.(reply), taken);
});

test("a constant in delta fails her check, though the public proof may hold, whatever she voted", () => {
  for (const absent of ABSENT) {
    for (const last of [false, true]) {
      const lie = (session: EscrowSession) => ({ shift: shifted(session, [0n, 0n, 1n]) });
      assert.throws(
        () => cast(absent, lie, [true, false, last]),
        refusal("the sealer changed her shares"),
      );
    }
  }
});

test("a sealer that hides its constant in zc4 fails her check of the ciphertexts", () => {
  for (const absent of ABSENT.slice(1)) {
    const lie = (session: EscrowSession) => ({
      shift: shifted(session, [-1n, 1n, 0n]),
      bendsZc4: true,
    });
    assert.throws(() => cast(absent, lie), refusal("the sealer changed a ciphertext"));
  }
});

test("a replaced ciphertext fails her check", () => {
  for (const absent of ABSENT.slice(1)) {
    assert.throws(
      () => cast(absent, () => ({ replacesCiphertext: true })),
      refusal("the sealer changed a ciphertext"),
    );
  }
});

test("a seal reply has z4 and zc4 only if a slot is in escrow", () => {
  const { session, sealer } = opened([]);
  const { reply, seal } = sealer.commit(session.commit(ANSWERS));
  const sealed = seal(session.respond(reply));
  const zeros = encodeScalars(...times(6, () => 0n));
  const longer = concat(sealed.slice(0, -64), zeros, sealed.slice(-64));
  assert.throws(() => session.finish(longer), refusal("extra bytes"));
});

test("a change to any field of the sealer's replies is caught as its lie", () => {
  for (const absent of [[], [3]]) {
    for (const step of ["commit", "seal"]) {
      // Each field has 32 bytes, and the last ends the reply.
      for (let field = 1, more = true; more; field++) {
        const spoil = (name: string, bytes: Bytes) => {
          if (name !== step) return bytes;
          const place = bytes.length - 32 * field;
          more = place >= 32;
          return bytes.with(place, at(bytes, place) ^ 2);
        };
        const { session, sealer } = opened(absent);
        const { reply, seal } = sealer.commit(session.commit(ANSWERS));
        const finish = () =>
          session.finish(spoil("seal", seal(session.respond(spoil("commit", reply)))));
        assert.throws(finish, Invalid, `field ${field} from the end of the ${step} reply`);
      }
    }
  }
});

test("two liars whose errors cancel are both named, and nobody else is", () => {
  for (const absent of [[], [1]]) {
    const { session, sealer } = opened(absent, { 3: 5n, 6: -5n });
    const { reply } = sealer.commit(session.commit(ANSWERS));
    assert.throws(() => session.respond(reply), new FalseMasks([3, 6]));
  }
});

test("a sealer that showed her a false hash of a seed gets no authority blamed", () => {
  const { session, sealer } = opened([], { 3: 5n }, 3);
  const { reply } = sealer.commit(session.commit(ANSWERS));
  assert.throws(() => session.respond(reply), /seeds that are not the session's/);
});

test("a sealer that reveals its key for no cause, or another key, blames only itself", () => {
  const honest = opened([]);
  honest.session.commit(ANSWERS);
  assert.throws(() => honest.session.respond(honest.sealer.reveal()), Invalid);

  const { session } = opened([], { 3: 1n });
  session.commit(ANSWERS);
  assert.throws(() => session.respond(honest.sealer.reveal()), Invalid);
});

test("a session commits once and responds once, even if its open reply and masks come again", () => {
  const { session, sealer } = opened([7]);
  const { reply } = sealer.commit(session.commit(ANSWERS));
  session.respond(reply);
  assert.throws(() => session.respond(reply), /not at this step/);
  session.takeOpenReply(sealer.openReply());
  for (const j of ALL) session.takeMask(j, sealer.maskReply(j));
  assert.throws(() => session.commit([false, false, false]), /not at this step/);
});

test("the page refuses a scaled or copied escrow key, and another's proof", () => {
  const connect = (contribute: Contribute) =>
    new Client(smallElection(contribute).manifest, () => assert.fail(), 0);
  const elsewhere = at(election.manifest.contributions, 6);
  const cheats: Record<string, Contribute> = {
    scaled: (j, keys, prove) =>
      concat(keyPair(mod(2n * at(keys, 0).secret)).publicKey, prove(at(keys, j - 1), j)),
    "copied with its proof": (_, keys, prove) => honestly(1, keys, prove),
    "copied by a friend": (j, keys, prove) => concat(at(keys, 0).publicKey, prove(at(keys, 0), j)),
    "of another election": () => elsewhere,
  };
  connect(honestly);
  for (const [name, cheat] of Object.entries(cheats)) {
    const lastCheats: Contribute = (j, ...rest) => (j === 7 ? cheat : honestly)(j, ...rest);
    assert.throws(() => connect(lastCheats), Invalid, name);
  }
});
