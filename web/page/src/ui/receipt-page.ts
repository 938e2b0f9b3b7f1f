import type { Result } from "../client/result.ts";
import { hasEnded } from "../device/known-ending.ts";
import { KnownPaper } from "../device/known-paper.ts";
import { permitted, storageKey } from "../device/storage.ts";
import { actions, form, h, hint, notice, submit } from "./dom.ts";
import { CHANGES_LANGUAGE } from "./language.ts";
import {
  type FoundReceipt,
  findReceipts,
  hasWordsAbove,
  isEncodedMail,
  MAX_PASTED_RECEIPT,
} from "./pasted.ts";
import type { Screen } from "./screen.ts";
import type { Site } from "./site.ts";
import { t } from "./texts.ts";

/** After this many milliseconds she is told why a check may take long. */
const SLOW_CHECK = 4000;

async function findings(site: Site, text: string): Promise<HTMLElement[]> {
  if (text.trim() === "") return [notice("warn", t("check.nothing"))];
  const receipts = findReceipts(text);
  const all: HTMLElement[] = [];
  for (const [i, found] of receipts.entries()) {
    const place = { number: i + 1, count: receipts.length };
    if (place.count > 1) all.push(h("h2", {}, t("check.which", place)));
    all.push(...(await findingsOn(site, found, text)));
  }
  return all;
}

async function findingsOn(site: Site, found: FoundReceipt, text: string): Promise<HTMLElement[]> {
  if ("lacks" in found && isEncodedMail(text)) return [notice("warn", t("check.mail"))];
  if ("lacks" in found) return [notice("bad", t(`check.lacks.${found.lacks}`))];
  const finding = await (await site.client).checkReceipt(found.proof);
  switch (finding.kind) {
    case "other-election":
      return [notice("bad", t("check.other"))];
    case "unsigned":
      return [notice("bad", t("check.bad"))];
    case "changed":
      return [notice("bad", t("check.changed"))];
    case "unmatched":
      return [notice("bad", t("check.unmatched"))];
    case "conflict":
      return [notice("bad", t("fork.text"))];
    case "missing":
      return [notice("bad", t("check.missing"))];
    case "unconfirmed":
      return [notice("warn", t("check.unconfirmed"))];
    case "held": {
      const ending = site.learn(finding.ending);
      const open = ending.close === "open" ? "check.open" : "check.unknown";
      const { result } = finding.ending.count;
      const isOut = result && (!site.manifest.paperVoting || (await hasPaper(site, result)));
      const ended = isOut ? "check.counted" : "check.closed";
      return [
        notice("good", t("check.board", { position: finding.position })),
        hasEnded(ending) ? notice("good", t(ended)) : notice("warn", t(open)),
        ...(hasWordsAbove(text) ? [hint(t("check.words"))] : []),
      ];
    }
  }
}

/** With paper, the authorities' count becomes a result only once the paper counts are signed. */
async function hasPaper(site: Site, online: Result): Promise<boolean> {
  const news = await (await site.client).paper(online);
  const known = new KnownPaper(site.manifest.idHex);
  return known.latest(online.closeRoot, typeof news === "object" ? news : undefined) !== undefined;
}

export function receiptPage(site: Site, screen: Screen): void {
  const outcome = h("div", { role: "status", class: "findings" });
  const file = h("input", { id: "file", class: "field", type: "file", "aria-describedby": "how" });
  const pasted = h("textarea", {
    id: "pasted",
    class: "field",
    dir: "auto",
    rows: "4",
    spellcheck: "false",
  });
  let latest = 0;
  const check = async () => {
    const text = file.files?.[0]?.slice(0, MAX_PASTED_RECEIPT).text() ?? pasted.value;
    const isCut = (file.files?.[0]?.size ?? pasted.value.length) > MAX_PASTED_RECEIPT;
    const turn = ++latest;
    const working = hint(t("check.working"));
    outcome.replaceChildren(working);
    setTimeout(() => working.append(` ${t("check.slow")}`), SLOW_CHECK);
    const all = async () => [
      ...(isCut ? [notice("warn", t("check.long"))] : []),
      ...(await findings(site, await text)),
    ];
    const found = await all().catch((error: unknown) => {
      console.error(error);
      return [notice("bad", t("error.other"))];
    });
    if (turn !== latest) return;
    outcome.replaceChildren(...found);
    outcome.scrollIntoView({ block: "nearest" });
  };
  // Cleared first, so that choosing the same file again checks it again.
  file.addEventListener("click", () => {
    file.value = "";
  });
  file.addEventListener("change", () => {
    if (file.files?.[0]) check();
  });
  // The button checks whichever she gave last.
  pasted.addEventListener("input", () => {
    file.value = "";
    latest++;
    outcome.replaceChildren();
  });
  const key = storageKey(site.manifest.idHex, "pasted");
  pasted.value = permitted(() => sessionStorage.getItem(key)) ?? "";
  permitted(() => sessionStorage.removeItem(key));
  window.addEventListener(CHANGES_LANGUAGE, () => {
    // Only the receipts, which are public. The text around them may hold her code.
    const proofs = findReceipts(pasted.value).flatMap((one) => ("proof" in one ? one.proof : []));
    if (pasted.isConnected && proofs.length > 0) {
      permitted(() => sessionStorage.setItem(key, proofs.join("\n")));
    }
  });
  // One server may lag behind the board, so the deadline comes from a quorum of replicas.
  Promise.all([site.checkHours(), site.refreshDeadline()]).catch(console.error);
  screen.show({
    title: "check.title",
    body: [
      h("p", { id: "how", class: "hint" }, t("check.hint")),
      h("label", { class: "label", for: "file" }, t("check.label")),
      file,
      form(
        check,
        h("label", { class: "label", for: "pasted" }, t("check.paste")),
        pasted,
        actions(submit(t("check.button"))),
      ),
      outcome,
    ],
  });
}
