import { proxy } from "comlink";
import { added, hasOpenedSums } from "../client/figures.ts";
import type { Health, Nodes, Turnout } from "../client/nodes.ts";
import type { Paper, PaperNews } from "../client/paper.ts";
import type { Count, Ending } from "../client/result.ts";
import { sleep } from "../client/timing.ts";
import { hasEnded } from "../device/known-ending.ts";
import { KnownPaper } from "../device/known-paper.ts";
import { at } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { auditPart } from "./audit-view.ts";
import { type Child, h, hint, notice, present, setText, type Tone } from "./dom.ts";
import { resultParts, turnoutParts } from "./result-view.ts";
import type { Screen } from "./screen.ts";
import type { Site } from "./site.ts";
import { type Key, listOf, t, withConnection } from "./texts.ts";

/** Milliseconds between updates: each asks every node, and many members may be watching. */
const REFRESH = 15_000;

/** Milliseconds between looks at whether an update is due. */
const GLANCE = 500;

const TONES: Record<Health, Tone> = {
  up: "good",
  opened: "good",
  partly: "warn",
  starting: "warn",
  "cut-off": "warn",
  faulty: "bad",
  down: "bad",
};

function names(manifest: Manifest, authorities: number[]): string {
  return listOf(authorities.map((j) => manifest.authorities[j - 1]?.name ?? String(j)));
}

/** "Open" is said only where a member could cast a ballot now. */
function headline(
  site: Site,
  ending: Ending | undefined,
  nodes: Nodes | undefined,
  paper: PaperNews | undefined,
): [Tone, Key] {
  if (ending?.count.result) {
    if (!site.manifest.paperVoting || typeof paper === "object") return ["good", "status.final"];
    if (paper === undefined) return ["good", "status.loading"];
    return ["warn", paper === "none" ? "paper.awaited" : "paper.unread"];
  }
  if (ending && hasEnded(ending)) {
    return ending.count.answered ? ["good", "status.closed"] : ["warn", "status.unread"];
  }
  if (ending === undefined || nodes === undefined) return ["good", "status.loading"];
  const all = [...nodes.replicas, ...nodes.authorities];
  if (all.every((health) => health === "down")) return ["warn", "status.unknown"];
  const now = nodes.time ?? Date.now();
  if (now < site.manifest.opens) return ["good", "status.early"];
  if (now < site.deadline) {
    return nodes.canCast ? ["good", "status.open"] : ["warn", "status.interrupted"];
  }
  if (!nodes.canCast) return ["bad", "status.stalled"];
  return ["warn", now < site.deadline + site.manifest.grace ? "status.closing" : "status.unclosed"];
}

/** Where the figures come from, and what this page has not checked. */
function sourceParts(manifest: Manifest, { result, agreeing }: Count, paper?: Paper): Child[] {
  if (result === undefined) return [];
  const authorities = manifest.authorities.length;
  return [
    h("h2", {}, t("status.checks")),
    paper && hint(t("paper.checked")),
    hint(agreeing > 0 ? t("status.agreed", { agreeing, authorities }) : t("status.mirrored")),
    agreeing === 0 && hasOpenedSums(manifest) && hint(t("status.summed")),
    hint(t("status.unchecked")),
    hint(t("status.used", { names: names(manifest, result.used) })),
  ];
}

function countParts(
  { manifest }: Site,
  ending: Ending,
  running: Turnout | undefined,
  paper: Paper | undefined,
): Child[] {
  const { result, excluded, waitingFor } = ending.count;
  const onPaper = added(manifest, paper?.groups ?? []).ballots;
  const turnout = result
    ? { ...result, ballots: result.ballots + onPaper, confirmed: true }
    : running;
  const needed = { threshold: manifest.threshold, authorities: manifest.authorities.length };
  return [
    !result && hint(t(manifest.paperVoting ? "paper.when" : "status.when", needed)),
    !result &&
      waitingFor.length > 0 &&
      notice("warn", t("status.waiting", { names: names(manifest, waitingFor) })),
    excluded.length > 0 &&
      notice("bad", t("status.excluded", { names: names(manifest, excluded) })),
    ...(turnout ? turnoutParts(manifest, turnout.ballots, turnout.members) : []),
    turnout && manifest.paperVoting && !paper && hint(t("paper.turnout")),
    turnout?.confirmed === false && hint(t("status.unconfirmed")),
    ...(result ? resultParts(manifest, result, paper) : []),
    ...sourceParts(manifest, ending.count, paper),
  ];
}

function nodeParts({ authorities, replicas }: Manifest, nodes: Nodes): Child[] {
  const rows = (named: readonly { name: string }[], healths: Health[]) =>
    h(
      "ul",
      { class: "rows tight" },
      ...healths.map((health, i) =>
        h(
          "li",
          { class: "pair" },
          h("bdi", {}, at(named, i).name),
          h("span", { class: `tag ${TONES[health]}` }, t(`status.${health}`)),
        ),
      ),
    );
  return [
    h("h2", {}, t("status.authorities")),
    rows(authorities, nodes.authorities),
    h("h2", {}, t("status.replicas")),
    rows(replicas, nodes.replicas),
  ];
}

export async function statusPage(site: Site, screen: Screen): Promise<void> {
  const state = h("p", { role: "status" });
  const [hours, count, health] = [hint(""), h("div"), h("div")];
  const live = h("input", { type: "checkbox", checked: "" });
  const toggle = h("label", { class: "toggle hint" }, live, t("status.pause"));
  const age = hint("");
  const audit = auditPart(site);
  let updated = 0;
  let ending = site.ended;
  let nodes: Nodes | undefined;
  let turnout: Turnout | undefined;
  const papers = new KnownPaper(site.manifest.idHex);
  let heard: PaperNews | undefined;
  let drawn = "";
  let knowsDeadline = false;
  const isCounted = () => Boolean(ending?.count.result);
  const draw = () => {
    const result = ending?.count.result;
    const paper =
      result && papers.latest(result.closeRoot, typeof heard === "object" ? heard : undefined);
    const [tone, key] = headline(site, ending, nodes, paper ?? heard);
    setText(state, key === "status.unknown" ? withConnection(t(key)) : t(key));
    state.className = `notice ${tone}`;
    hours.textContent = knowsDeadline || site.ended ? site.hours() : "";
    // Drawing the same again would shut the sections that she has opened.
    const figures = JSON.stringify([ending?.count, result ? paper : turnout]);
    if (figures !== drawn) {
      count.replaceChildren(...present(ending ? countParts(site, ending, turnout, paper) : []));
    }
    drawn = figures;
    audit.hidden = !ending?.count.result;
    // Once the result is out, the servers may be switched off, and that is no fault.
    const matter = nodes && !ending?.count.result ? nodeParts(site.manifest, nodes) : [];
    health.replaceChildren(...present(matter));
  };
  const askForPaper = async () => {
    const result = ending?.count.result;
    if (!result || !site.manifest.paperVoting) return;
    heard = await (await site.client).paper(result);
    draw();
  };
  const ask = async () => {
    const ended = site.refreshEnding().then(async (news) => {
      ending = news;
      await askForPaper();
      draw();
    });
    const dated = site.refreshDeadline().then(() => {
      knowsDeadline = true;
      draw();
    });
    // Later rounds leave the last whole answer up, so that a slow node does not flicker.
    const early = proxy(async (soFar: Nodes) => {
      await dated;
      nodes ??= soFar;
      turnout ??= soFar.turnout;
      draw();
    });
    const [all] = await Promise.all([(await site.client).nodes(early), dated, ended]);
    return all;
  };
  draw();
  screen.show({ title: "status.title", body: [state, hours, count, audit, health, toggle, age] });
  // A recount of the paper may come at any time.
  const isFinal = () => isCounted() && !site.manifest.paperVoting;
  for (let first = true; first || !isFinal(); first = false) {
    // Another of the site's pages may have learnt of the close meanwhile.
    if (site.ended && !(ending && hasEnded(ending))) {
      ending = site.ended;
      draw();
    }
    const isDue = Math.abs(Date.now() - updated) >= REFRESH;
    const isWanted = isDue && live.checked && !document.hidden && live.isConnected;
    if (!first && isWanted && isCounted()) {
      await askForPaper();
      updated = Date.now();
    } else if (first || isWanted) {
      const client = await site.client;
      const knew = await client.knowsNotices();
      const asked = await ask();
      nodes = knew === (await client.knowsNotices()) ? asked : await ask();
      turnout = nodes.turnout ?? (turnout && { ...turnout, confirmed: false });
      updated = Date.now();
      draw();
    }
    setText(age, live.checked ? "" : t("status.age", { time: site.moment(updated) }));
    if (!isFinal()) await sleep(GLANCE);
  }
  toggle.remove();
  age.remove();
}
