// Seven authorities, and ways for a test to make a sealer or the authors of notes lie.

import assert from "node:assert/strict";
import { after, before, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import type { Call, Network } from "../../src/client/network.ts";
import { at, type Bytes, concat, header, Reader, Tag, u8, u16 } from "../../src/protocol/bytes.ts";
import type { Manifest } from "../../src/protocol/manifest.ts";
import { readNote, readOpened, UnwrapKey } from "../../src/protocol/relay.ts";
import type { Session } from "../../src/protocol/session.ts";
import { notFresh } from "./ballots.ts";
import { launch } from "./browser.ts";
import { Cluster } from "./cluster.ts";
import { arrive, type Meddler, manifestOf, ROUND_TRIP } from "./member.ts";
import { FRAME_BYTES } from "./sealer.ts";
import { firstUndisturbed, leftOut } from "./undisturbed.ts";

export const ANSWERS = [true, false];
export const ALL = [1, 2, 3, 4, 5, 6, 7];

export const flipped = (bytes: Bytes, offset: number) => bytes.with(offset, at(bytes, offset) ^ 1);

/** The first `count` authorities other than her sealer. */
export const others = (sealer: number, count: number) =>
  ALL.filter((j) => j !== sealer).slice(0, count);

/** The authorities whose masks a request orders. One for a helper names her sealer first. */
export function wantedIn({ path, body }: Call): number[] {
  const isForHelper = path === "/mask";
  if (!body || !(isForHelper || path.includes("/open"))) return [];
  const order = new Reader(body.slice(FRAME_BYTES + (isForHelper ? 1 : 0)));
  return [...order.raw(order.u8())];
}

type Note = ReturnType<typeof readNote>;

/** Casts, and gives the authorities whose slots are not fresh. */
export async function absentFor(member: ReturnType<typeof arrive>): Promise<number[]> {
  const { kind, ballot } = await member.cast(ANSWERS);
  assert.equal(kind, "receipt");
  return notFresh(new Set([ballot]), 7);
}

/** The election runs from before a file's first test until after its last. */
export function relayElection() {
  const cluster = new Cluster();
  let browser: Browser;
  let lastMember = 0;
  const addressOf = (j: number) => cluster.addresses.get(`authority-${j}`);
  const newMember = () => lastMember++;
  const comes = (meddle?: Meddler, member = newMember(), manifest?: Manifest) =>
    arrive(cluster, member, meddle, manifest);

  before(async () => {
    const questions = ["Adopt the accounts?", "Reappoint the auditors?"];
    await cluster.setUp({ title: "Relay", questions, members: 200, authorities: 7 });
    await cluster.start(...cluster.addresses.keys());
    browser = await launch(cluster.certificateHash);
    // Until every sealer has its links to the others, and none of them is cold.
    const warm = new Set<string>();
    while (warm.size < 7) {
      assert.ok(lastMember < 150, `only these sealers ever had every note in time: ${[...warm]}`);
      const member = comes();
      const fresh = (await absentFor(member)).length === 0 && member.sent("/mask").length === 0;
      if (fresh) warm.add(at(member.sent("/open"), 0).address);
    }
  });

  after(async () => {
    await browser?.close();
    await cluster.close();
  });

  /** Has authorities say something else inside their wrapping. */
  function changeNotes(t: TestContext, change: (j: number, note: Note) => Note): void {
    const honest = UnwrapKey.prototype.unwrap;
    t.mock.method(
      UnwrapKey.prototype,
      "unwrap",
      function (this: UnwrapKey, session: Session, j: number, wrapped: Bytes) {
        const note = honest.call(this, session, j, wrapped);
        if (note === undefined) return undefined;
        const { silent, maskReply } = change(j, readNote(manifestOf(cluster), note));
        return concat(u8(silent.length), Uint8Array.from(silent), maskReply);
      },
    );
  }

  /** Has every sealer tamper with the notes in its reply to an open. */
  function changeDelivery(change: (notes: Map<number, Bytes>, sealer: number) => void): Meddler {
    const blob = (bytes: Bytes) => concat(u16(bytes.length), bytes);
    return async (call, send) => {
      const reply = await send(call);
      if (!call.path.includes("/open") || reply.status !== 200) return reply;
      const { openReply, delivery } = readOpened(manifestOf(cluster), reply.body) ?? assert.fail();
      change(delivery.notes, ALL.findIndex((j) => addressOf(j) === call.address) + 1);
      const notes = [...delivery.notes].map(([j, note]) => concat(u8(j), blob(note)));
      const parts = [blob(openReply), u8(notes.length), ...notes, u16(0)];
      return { ...reply, body: concat(header(Tag.opened), ...parts) };
    };
  }

  /**
   * Members cast until one has had whole answers from the real nodes, each within her round trip.
   * Every one of them must get her receipt.
   */
  const castUndisturbed = (newMeddler: () => Meddler, down: number[] = []) =>
    firstUndisturbed(async (disturb) => {
      const meddle = newMeddler();
      let how: string | undefined;
      const watched = (send: Network) => async (call: Call) => {
        const start = performance.now();
        const reply = await send(call);
        const took = Math.round(performance.now() - start);
        if (call.path !== "/ballots" && took >= ROUND_TRIP) how ??= `${call.path} took ${took} ms`;
        const due = wantedIn(call).filter((j) => !down.includes(j));
        how ??= leftOut(manifestOf(cluster), call.path, reply, due);
        return reply;
      };
      const member = comes((call, send) => meddle(call, watched(send)));
      const absent = await absentFor(member);
      disturb(how);
      return { absent, opens: member.sent("/open").length, helpers: member.sent("/mask").length };
    });

  return {
    cluster,
    castUndisturbed,
    browser: () => browser,
    addressOf,
    newMember,
    comes,
    changeNotes,
    changeDelivery,
  };
}
