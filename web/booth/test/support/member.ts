// The page's client, run in this process on a real cluster, with a network that a test can bend.
import { readFileSync } from "node:fs";
import { request } from "node:https";
import { buffer } from "node:stream/consumers";
import { Client } from "../../src/client/client.ts";
import { type Call, type Network, NO_REPLY, type Reply } from "../../src/client/network.ts";
import { at } from "../../src/protocol/bytes.ts";
import { type Manifest, readManifest } from "../../src/protocol/manifest.ts";
import type { Cluster } from "./cluster.ts";

/** Stands between her and the nodes. `send` passes a call on. */
export type Meddler = (call: Call, send: Network) => Promise<Reply>;

/** It claims a slow link, so that no reply is overdue just because this machine is busy. */
const ROUND_TRIP = 1000;

export function nodeNetwork(cluster: Cluster): Network {
  const ca = readFileSync(cluster.path("cert.pem"));
  return ({ address, path, body, timeout, signal }) =>
    new Promise((give) => {
      const options = { ca, signal, timeout, agent: false, method: body ? "POST" : "GET" };
      const sent = request(`https://${address}${path}`, options, async (response) => {
        const bytes = await buffer(response).catch(() => undefined);
        const status = response.statusCode ?? 0;
        give(
          bytes
            ? { ...NO_REPLY, status, body: Uint8Array.from(bytes), took: ROUND_TRIP }
            : NO_REPLY,
        );
      });
      sent.on("timeout", () => sent.destroy()).on("error", () => give(NO_REPLY));
      sent.end(body);
    });
}

export const manifestOf = (cluster: Cluster): Manifest =>
  readManifest(Uint8Array.from(readFileSync(cluster.path("site", "manifest"))), cluster.id);

/** A member who has just arrived. `ready` is when she has her masks. */
export function arrive(
  cluster: Cluster,
  member: number,
  meddle: Meddler = (call, send) => send(call),
  manifest = manifestOf(cluster),
) {
  const calls: Call[] = [];
  const send = nodeNetwork(cluster);
  const network: Network = (call) => {
    calls.push(call);
    return meddle(call, send);
  };
  const client = new Client(manifest, network, ROUND_TRIP);
  let onReady = () => {};
  const ready = new Promise<void>((give) => {
    onReady = give;
  });
  const observer = { delayed: (delay?: string) => delay ?? onReady(), deadlineMoved() {} };
  const made = client.make(at(cluster.codes, member), observer);
  return {
    client,
    ready,
    sent: (step: string) => calls.filter(({ path }) => path.endsWith(step)),
    /** Gives the verdict's kind, and the ballot in hex. */
    async cast(answers: boolean[]) {
      client.cast(answers);
      const ballot = await made;
      if ("kind" in ballot) return { kind: ballot.kind, ballot: "" };
      const { kind } = await client.post(member, ballot);
      return { kind, ballot: Buffer.from(ballot).toString("hex") };
    },
  };
}
