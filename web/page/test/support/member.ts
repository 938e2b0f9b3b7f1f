// The page's client, run in this process on a real cluster, with a network that a test can bend.
import { readFileSync } from "node:fs";
import { request } from "node:https";
import { Readable } from "node:stream";
import { Client } from "../../src/client/client.ts";
import { readAnswer } from "../../src/client/held-answer.ts";
import {
  type Call,
  MIRROR,
  type Network,
  NO_REPLY,
  type Reply,
  replyOf,
} from "../../src/client/network.ts";
import { at } from "../../src/protocol/bytes.ts";
import { type Manifest, readManifest } from "../../src/protocol/manifest.ts";
import type { Cluster } from "./cluster.ts";
import { eventually, java, ROOT } from "./programs.ts";

/** Stands between her and the nodes. `send` passes a call on. */
export type Meddler = (call: Call, send: Network) => Promise<Reply>;

/** It claims a slow link, so that no reply is overdue just because this machine is busy. */
export const ROUND_TRIP = 1000;

export function nodeNetwork(cluster: Cluster): Network {
  const ca = readFileSync(cluster.path("cert.pem"));
  return ({ address, path, body, timeout, signal, onBeat = () => {} }) =>
    new Promise((give) => {
      const options = { ca, signal, timeout, agent: false, method: body ? "POST" : "GET" };
      // To the doorman it is no browser, and to a server it is a member.
      const isNamed = address.startsWith("localhost");
      const named = isNamed && { servername: "member.quorate.invalid", rejectUnauthorized: false };
      const sent = request(`https://${address}${path}`, { ...options, ...named }, (response) => {
        const head = { status: response.statusCode, headers: response.headers as HeadersInit };
        readAnswer(
          new Response(Readable.toWeb(response) as ReadableStream, head),
          1 << 20,
          onBeat,
        ).then(
          (answer) => give(replyOf(answer)),
          () => give(NO_REPLY),
        );
      });
      sent.on("timeout", () => sent.destroy()).on("error", () => give(NO_REPLY));
      sent.end(body);
    });
}

/** Logs amendments, from pairs of a credential to revoke and one to activate, or -1. */
export async function amend(cluster: Cluster, ...pairs: number[]): Promise<void> {
  const tool = `${ROOT}web/page/test/support/Amend.java`;
  const entries = await java(tool, cluster.path("made"), ...pairs.map(String));
  const address = cluster.addresses.get("replica-1") ?? "";
  for (const hex of entries.trim().split("\n")) {
    const post = { address, path: "/amendments", body: Buffer.from(hex, "hex"), timeout: 12_000 };
    await eventually("an amendment", async () => (await nodeNetwork(cluster)(post)).status === 200);
  }
}

export const manifestOf = (cluster: Cluster): Manifest =>
  readManifest(Uint8Array.from(readFileSync(cluster.path("site", "manifest"))), cluster.id);

/** A member who has just arrived, at a site with no lights. `ready` is when a sealer has greeted her. */
export function arrive(
  cluster: Cluster,
  member: number,
  meddle: Meddler = (call, send) => send(call),
  manifest = manifestOf(cluster),
) {
  const calls: Call[] = [];
  const send = nodeNetwork(cluster);
  const network: Network = (call) => {
    if (call.address === MIRROR) return Promise.resolve({ ...NO_REPLY, status: 404 });
    calls.push(call);
    // After an open's ack she would allow a fixed time, whatever her link.
    return meddle(call, (it) => send(it.path === "/open" ? { ...it, onBeat() {} } : it));
  };
  const client = new Client(manifest, network, ROUND_TRIP);
  let onReady = () => {};
  const ready = new Promise<void>((give) => {
    onReady = give;
  });
  const observer = {
    delayed: (delay?: string) => delay ?? onReady(),
    deadlineMoved() {},
    keep() {},
  };
  client.attend(member, undefined, observer);
  const made = client.make(at(cluster.codes, member));
  return {
    client,
    ready,
    sent: (step: string) => calls.filter(({ path }) => path.includes(step)),
    /** Casts once she is greeted. Gives the verdict's kind, and the ballot in hex. */
    async cast(answers: boolean[]) {
      await Promise.race([ready, made]);
      client.cast(answers);
      const ballot = await made;
      if ("kind" in ballot) return { kind: ballot.kind, ballot: "" };
      const { kind } = await client.post(member, ballot);
      return { kind, ballot: Buffer.from(ballot).toString("hex") };
    },
  };
}
