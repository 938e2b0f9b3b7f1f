// Follows the notices by which organisations add or remove processes, or change their addresses.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import {
  at,
  type Bytes,
  check,
  concat,
  Reader,
  times,
  u16,
  unlessInvalid,
} from "../protocol/bytes.ts";
import { checkSignature } from "../protocol/group.ts";
import { readLightFile } from "../protocol/lights/light.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { type Call, MIRROR, type Network, type Reply } from "./network.ts";
import { shuffled } from "./random.ts";
import { GIVE_UP } from "./timing.ts";
import { FIRST_GAP } from "./visit/member-times.ts";
import { firstInWaves } from "./waves.ts";

const NOTICE = 0x40;
const [ADD_SERVER, ADD_WORKER, MOVE, REMOVE_SERVER] = [1, 2, 3, 4];
const MAX_NOTICE_BYTES = 4096;
const MAX_PROCESSES = 255;
const OTHER_ELECTION: Reply = { status: 503, body: new Uint8Array(), isText: true };
const ADDRESS =
  /^([A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\]):[0-9]{1,5}(\/v1\/[0-9a-f]{32}[apr])?$/;

/** One server is asked no more often, whatever it claims to have, and holds up an answer no longer. */
const ASK_EVERY = 2000;

const SITES_NOTICES = "/../notices";

/** The number by which its operator runs a server that a notice added. */
export const serverNumber = (name: string) => Number(name.split("/")[1]) || undefined;

/**
 * A network on which each process keeps one name for good: its address in the manifest, or a made-up
 * name that is added to the manifest's lists. So no notice can redirect another organisation's.
 *
 * The page's content security policy allows the manifest's addresses only, so any other is reached
 * by `beyond`, and only once its owner's signature has been checked here.
 */
export function followNotices(manifest: Manifest, listed: Network, beyond: Network): Network {
  const places = new Map<string, string>();
  /** For each organisation, the rank of the notice in force. A higher one replaces it. */
  const applied = new Map<string, string>();
  const seen = new Set<string>();
  const askedAt = new Map<string, number>();
  /** Requests to replicas since one last answered. */
  let unanswered = 0;
  /** Requests since any node last answered. */
  let silent = 0;
  let heard = false;
  let lightsTag = "";
  let fromSite: Promise<boolean> | undefined;

  async function send(call: Call): Promise<Reply> {
    const address = places.get(call.address);
    const reply = await (address === undefined ? listed(call) : beyond({ ...call, address }));
    // A rehearsal may run at the same address. Only its /status is read, to report the mix-up.
    const isOurs = (reply.election ?? manifest.idHex) === manifest.idHex;
    return isOurs || call.path === "/status" ? reply : OTHER_ELECTION;
  }

  function apply(notice: Bytes): void {
    check(notice.length <= MAX_NOTICE_BYTES, "the notice is too long");
    const input = Reader.of(NOTICE, notice);
    const [isAuthority, number] = [input.u8() === 1, input.u8()];
    const party = `${isAuthority ? "authority" : "replica"}-${number}`;
    const changes = times(input.u16(), () => {
      const kind = input.u8();
      const single = kind === ADD_SERVER || kind === REMOVE_SERVER;
      check(single || kind === ADD_WORKER || kind === MOVE, "a change of an unknown kind");
      return { kind, addresses: times(single ? 1 : 2, input.text) };
    });
    const workers = changes.filter(({ kind }) => kind === ADD_WORKER);
    const rank = bytesToHex(concat(u16(workers.length), u16(changes.length), notice));
    if (rank <= (applied.get(party) ?? "")) return;

    const own = isAuthority
      ? at(manifest.authorities, number - 1)
      : at(manifest.replicas, number - 1);
    const signed = concat(manifest.id, notice.slice(0, -64));
    checkSignature(own.signingKey, "notice", signed, input.raw(64));
    check(input.rest().length === 0, "extra bytes");
    check(
      changes.every(({ addresses }) => addresses.every((a) => ADDRESS.test(a))),
      "not host:port",
    );

    const [names, others] = "servers" in own ? [own.servers, [own.counter]] : [own.workers, []];
    const defined = names.filter((name) => !name.startsWith(`${party}/`));
    const added = changes.filter(({ kind }) => kind === ADD_SERVER || kind === ADD_WORKER);
    check(defined.length + added.length <= MAX_PROCESSES, "too many processes");
    // It need not begin with the changes of the last, so it starts again from the manifest.
    for (const name of [...defined, ...others]) places.delete(name);
    names.splice(0, names.length, ...defined);
    let processes = defined.length;
    for (const { kind, addresses } of changes) {
      const first = at(addresses, 0);
      // Nothing is found for an address that only other replicas use.
      const name = [...names, ...others].find((name) => (places.get(name) ?? name) === first);
      if (kind === MOVE) {
        if (name !== undefined) places.set(name, at(addresses, 1));
      } else if (kind === REMOVE_SERVER) {
        if (name?.startsWith(`${party}/`)) names.splice(names.indexOf(name), 1);
      } else {
        const made = `${party}/${++processes}`;
        places.set(made, first);
        names.push(made);
      }
    }
    applied.set(party, rank);
  }

  async function ask(address: string, timeout: number, path = "/notices"): Promise<boolean> {
    askedAt.set(address, performance.now());
    const parties = manifest.authorities.length + manifest.replicas.length;
    const limit = parties * (2 + MAX_NOTICE_BYTES);
    const { status, body } = await send({ address, path, timeout, limit });
    if (status !== 200) return false;
    try {
      const input = new Reader(body);
      for (let left = body.length, count = 0; left > 0 && count < parties; count++) {
        const notice = input.raw(input.u16());
        left -= 2 + notice.length;
        apply(notice);
      }
      seen.add(bytesToHex(sha256(body).slice(0, 16)));
    } catch {
      // Another server will have them.
    }
    return true;
  }

  /** Where no replica answers, all may have moved. Only an authority can say so. */
  async function askAuthorities(): Promise<void> {
    const servers = shuffled(manifest.authorities.flatMap(({ servers }) => servers));
    await firstInWaves(
      servers,
      FIRST_GAP,
      async (address) => (await ask(address, GIVE_UP)) || undefined,
    );
  }

  /** Lights name the site's notices. She reads new ones, or no member would use an added server. */
  async function followLights({ body }: Reply): Promise<void> {
    const tag = unlessInvalid(() => readLightFile(manifest, body).notices);
    if (!tag || seen.has(tag) || tag === lightsTag) return;
    lightsTag = tag;
    await ask(MIRROR, ASK_EVERY, SITES_NOTICES);
  }

  // An answer that names new notices is held until they are in, so that its reader can use them.
  return async (call) => {
    const place = places.get(call.address);
    let reply = await send(call);
    if (manifest.replicas.some(({ workers }) => workers.includes(call.address))) {
      unanswered = reply.status === 0 ? unanswered + 1 : 0;
      if (unanswered > 0 && unanswered % manifest.replicas.length === 0) void askAuthorities();
    }
    if (call.address !== MIRROR) {
      silent = reply.status === 0 ? silent + 1 : 0;
      heard ||= reply.status !== 0;
      // Where nobody answers, only the site can say that all have moved.
      if (silent > 0 && (silent % manifest.authorities.length === 0 || !(heard || fromSite))) {
        fromSite = ask(MIRROR, GIVE_UP, SITES_NOTICES);
      }
      // A post is its sender's to repeat.
      if (reply.status === 0 && call.body === undefined) {
        if (!heard)
          await Promise.race([fromSite, new Promise((end) => setTimeout(end, ASK_EVERY))]);
        if (places.get(call.address) !== place) reply = await send(call);
      }
    }
    if (call.address === MIRROR && call.path.startsWith("/../lights")) await followLights(reply);
    const lately = performance.now() - (askedAt.get(call.address) ?? -ASK_EVERY) < ASK_EVERY;
    if (reply.notices && !seen.has(reply.notices) && !lately) await ask(call.address, ASK_EVERY);
    return reply;
  };
}
