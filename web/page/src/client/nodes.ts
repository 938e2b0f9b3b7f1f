// What the nodes say of themselves, and whether that lets a member vote. None of it is signed.
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Manifest } from "../protocol/manifest.ts";
import { fetchJson, isCount, type Json, type Network, NO_REPLY, type Reply } from "./network.ts";
import { REQUEST } from "./timing.ts";

/** An organisation's health. "partly" is serving, but not on all of its servers. */
export type Health = "up" | "opened" | "partly" | "starting" | "cut-off" | "faulty" | "down";

export interface Nodes {
  readonly authorities: Health[];
  readonly replicas: Health[];
  /** Enough authorities for a ballot can seal, and probes get through the board. */
  readonly canCast: boolean;
  /** Undefined if no replica answers. */
  readonly turnout: Turnout | undefined;
  /** The middle one of the replicas' clocks, where enough answer that no liar decides it. */
  readonly time: number | undefined;
}

/** The middle one of the replicas' figures. */
export interface Turnout {
  readonly ballots: number;
  readonly members: number;
  /** Enough answered that no liar decides it. */
  readonly confirmed: boolean;
}

const STATES = new Map<unknown, Health>([
  ["ready", "up"],
  ["starting", "starting"],
  ["joining", "starting"],
  ["cut_off", "cut-off"],
]);

function healthOf(manifest: Manifest, status: Json | undefined): Health {
  if (status === undefined) return "down";
  if (status.election !== manifest.idHex) return "faulty";
  const health = STATES.get(status.state) ?? "faulty";
  if (health !== "up" && status.serves === true) return "partly";
  return health === "up" && status.opened === true ? "opened" : health;
}

const serves = (health: Health) => health === "up" || health === "opened" || health === "partly";

function together(parts: Health[]): Health {
  if (parts.every((part) => part === "up" || part === "opened"))
    return parts.includes("opened") ? "opened" : "up";
  return parts.some(serves) ? "partly" : (parts.find((part) => part !== "down") ?? "down");
}

/** The faults with which a server still seals. */
const SEALS_WITH = new Set([
  "no_board",
  "disk_slow",
  "disk_nearly_full",
  "key_file_changed",
  "shard_missing",
]);

const serverHealth = ({ status }: Reply): Health =>
  status === 200 ? "up" : status === 503 ? "starting" : "down";

const isHealthy = ({ status }: Reply) => status === 200;

const seals = (reply: Reply) =>
  isHealthy(reply) || (reply.faults?.every((kind) => SEALS_WITH.has(kind)) ?? false);

/** Whether so many replicas get a probe through the board that one of them is honest. */
async function boardOrders(manifest: Manifest, network: Network): Promise<boolean> {
  const path = `/probe/${bytesToHex(crypto.getRandomValues(new Uint8Array(32)))}`;
  const probe = (address: string) => network({ address, path, timeout: REQUEST });
  const replies = await Promise.all(
    manifest.replicas.map(({ workers }) => Promise.all(workers.map(probe))),
  );
  return replies.filter((all) => all.some(isHealthy)).length > manifest.faults;
}

/** Milliseconds after which a silent node no longer holds up word of the others. */
const SOON = 1000;

/** `early` hears that members can vote, whenever the nodes that have answered are enough to show it. */
export async function fetchNodes(
  manifest: Manifest,
  network: Network,
  early: (nodes: Nodes) => void = () => {},
): Promise<Nodes> {
  const heard = new Map<string, Reply>();
  const soFar: Network = async ({ address, path }) => heard.get(address + path) ?? NO_REPLY;
  const timer = setInterval(async () => {
    const nodes = await askNodes(manifest, soFar);
    if (nodes.canCast) early(nodes);
  }, SOON);
  return askNodes(manifest, async (call) => {
    const reply = await network(call);
    heard.set(call.address + call.path, reply);
    return reply;
  }).finally(() => clearInterval(timer));
}

async function askNodes(manifest: Manifest, network: Network): Promise<Nodes> {
  const status = (address: string) => fetchJson(network, address, "/status");
  const server = (address: string) => network({ address, path: "/health", timeout: REQUEST });
  const authority = async ({ counter, servers }: Manifest["authorities"][number]) => {
    const counting = status(counter).then((reply) => healthOf(manifest, reply));
    const [issuing, counts] = await Promise.all([Promise.all(servers.map(server)), counting]);
    const others = issuing.filter((_, i) => servers[i] !== counter).map(serverHealth);
    return { health: together([counts, ...others]), issuing };
  };
  const [authorities, statuses] = await Promise.all([
    Promise.all(manifest.authorities.map(authority)),
    Promise.all(manifest.replicas.map(({ workers }) => Promise.all(workers.map(status)))),
  ]);
  const replicas = statuses.map((all) => together(all.map((one) => healthOf(manifest, one))));
  const middle = (field: string) => {
    const own = statuses.map((all) => all.find((one) => one?.election === manifest.idHex));
    const said = own.map((one) => one?.[field]).filter(isCount);
    said.sort((a, b) => a - b);
    return { value: said[said.length >> 1], confirmed: said.length > 2 * manifest.faults };
  };
  const { value: ballots, confirmed } = middle("ballots");
  const [members, time] = [middle("members").value ?? manifest.members, middle("time_ms")];
  const enough = (test: (reply: Reply) => boolean) =>
    authorities.filter(({ issuing }) => !issuing.some(test)).length <= manifest.maxAbsent;
  return {
    authorities: authorities.map(({ health }) => health),
    replicas,
    // A healthy server has probed the board itself.
    canCast: enough(isHealthy) || (enough(seals) && (await boardOrders(manifest, network))),
    turnout: ballots === undefined ? undefined : { ballots, members, confirmed },
    time: time.confirmed ? time.value : undefined,
  };
}
