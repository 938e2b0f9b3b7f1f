import type { Board } from "../client/board.ts";
import { type Count, fetchCount, fetchJson, type Result } from "../client/result.ts";
import { sleep } from "../client/timing.ts";
import { at } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { question } from "./ballot-views.ts";
import { type Child, h, hint, notice, present } from "./dom.ts";
import { votingHours } from "./frame.ts";
import type { Screen } from "./screen.ts";
import { listOf, percent, t } from "./texts.ts";

/** Milliseconds between updates: each asks every node, and many members may be watching. */
const REFRESH = 15_000;

const TONES = {
  up: "good",
  opened: "good",
  partly: "warn",
  starting: "warn",
  down: "bad",
} as const;
type Health = keyof typeof TONES;

function bar(share: number): HTMLElement {
  const filled = h("div");
  filled.style.width = `${100 * share}%`;
  return h("div", { class: "bar" }, filled);
}

function names(manifest: Manifest, authorities: number[]): string {
  return listOf(authorities.map((j) => manifest.authorities[j - 1]?.name ?? String(j)));
}

function turnout(manifest: Manifest, ballots: number): Child[] {
  const share = ballots / manifest.members;
  return [
    h("h2", {}, t("status.turnout")),
    h("p", { class: "figure" }, percent(share)),
    bar(share),
    hint(t("status.ballots", { ballots, members: manifest.members })),
  ];
}

function resultParts(manifest: Manifest, count: Count, { ballots, yes, used }: Result): Child[] {
  const share = (votes: number) => (ballots === 0 ? 0 : votes / ballots);
  const figures = (votes: number) => ({ count: votes, share: percent(share(votes)) });
  const rows = manifest.questions.map((text, q) =>
    h(
      "li",
      {},
      question("span", q, text),
      bar(share(at(yes, q))),
      h(
        "div",
        { class: "pair hint" },
        h("span", {}, t("status.yes", figures(at(yes, q)))),
        h("span", {}, t("status.no", figures(ballots - at(yes, q)))),
      ),
    ),
  );
  return [
    h("h2", {}, t("status.result")),
    h("ol", { class: "rows" }, ...rows),
    hint(t("status.used", { names: names(manifest, used) })),
    hint(
      t("status.agreed", { agreeing: count.agreeing, authorities: manifest.authorities.length }),
    ),
  ];
}

/** An organisation's health, by its servers' own word. */
async function health({ network }: Board, reporting: string[], others: string[]): Promise<Health> {
  const [statuses, alive] = await Promise.all([
    Promise.all(reporting.map((address) => fetchJson(network, address, "/status"))),
    Promise.all(others.map((address) => network({ address, path: "/health", timeout: 5000 }))),
  ]);
  const answered = [...statuses.map(Boolean), ...alive.map(({ status }) => status === 200)];
  if (!answered.includes(true)) return "down";
  if (answered.includes(false)) return "partly";
  if (statuses.some((status) => status?.ready !== true)) return "starting";
  return statuses.some((status) => status?.opened === true) ? "opened" : "up";
}

async function nodeParts(board: Board): Promise<Child[]> {
  const row = async (name: string, reporting: string[], others: string[]) => {
    const state = await health(board, reporting, others);
    const tag = h("span", { class: `tag ${TONES[state]}` }, t(`status.${state}`));
    return h("li", { class: "pair" }, h("bdi", {}, name), tag);
  };
  const { authorities, replicas } = board.manifest;
  const [authorityRows, replicaRows] = await Promise.all([
    Promise.all(
      authorities.map(({ name, counter, servers }) =>
        row(
          name,
          [counter],
          servers.filter((server) => server !== counter),
        ),
      ),
    ),
    Promise.all(replicas.map(({ name, workers }) => row(name, workers, []))),
  ]);
  return [
    h("h2", {}, t("status.authorities")),
    h("ul", { class: "rows tight" }, ...authorityRows),
    h("h2", {}, t("status.replicas")),
    h("ul", { class: "rows tight" }, ...replicaRows),
  ];
}

/** Turnout comes from a certified head, and is never a node's own word. */
async function countParts(board: Board): Promise<[string, Child[]]> {
  const { manifest } = board;
  const [head, close] = await Promise.all([board.head(), board.close()]);
  if (close === "open") {
    const state = t(Date.now() < manifest.opens ? "status.early" : "status.open");
    return [state, head ? turnout(manifest, Math.min(head.size - 1, manifest.members)) : []];
  }
  const count = await fetchCount(manifest, board.network);
  const { result, excluded, waitingFor } = count;
  const ballots = result?.ballots ?? (close && close.position - 1);
  if (ballots === undefined) return [t("status.unknown"), []];
  return [
    t(result ? "status.final" : "status.closed"),
    [
      !result &&
        waitingFor.length > 0 &&
        notice("warn", t("status.waiting", { names: names(manifest, waitingFor) })),
      excluded.length > 0 &&
        notice("bad", t("status.excluded", { names: names(manifest, excluded) })),
      ...turnout(manifest, ballots),
      ...(result ? resultParts(manifest, count, result) : []),
    ],
  ];
}

export async function statusPage(board: Board, screen: Screen): Promise<void> {
  const state = h("p", { class: "notice good", role: "status" }, t("status.loading"));
  const [count, nodes] = [h("div"), h("div")];
  const live = h("input", { type: "checkbox", checked: "" });
  const toggle = h("label", { class: "toggle hint" }, live, t("status.pause"));
  screen.show({
    title: "status.title",
    body: [hint(votingHours(board.manifest)), state, count, nodes, toggle],
  });
  for (let first = true; ; first = false) {
    if (first || (live.checked && !document.hidden && live.isConnected)) {
      await Promise.all([
        countParts(board).then(([text, parts]) => {
          if (state.textContent !== text) state.textContent = text;
          state.className = `notice ${text === t("status.unknown") ? "warn" : "good"}`;
          count.replaceChildren(...present(parts));
        }),
        nodeParts(board).then((parts) => nodes.replaceChildren(...present(parts))),
      ]);
    }
    await sleep(REFRESH);
  }
}
