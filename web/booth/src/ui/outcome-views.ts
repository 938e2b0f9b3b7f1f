// How her visit ends. Only a verified receipt for the answers that she gave here looks like success.
import type { Outcome } from "../device/casting.ts";
import type { HeldReceipt } from "../device/saved-ballots.ts";
import { actions, button, type Child, h, hint, notice } from "./dom.ts";
import type { View } from "./screen.ts";
import type { Site } from "./site.ts";
import { number, t } from "./texts.ts";

export interface Conclusion {
  readonly outcome: Outcome;
  /** She chose answers in this tab that no ballot in the log holds. */
  readonly unusedAnswers: boolean;
  /** Filled later with what the servers add, such as a fork or the close. */
  readonly news: HTMLElement;
  readonly finish: () => void;
}

export function outcomeView(
  site: Site,
  { outcome, unusedAnswers, news, finish }: Conclusion,
): View {
  const only = (label: "receipt.finish" | "again") => actions(button(t(label), finish));
  switch (outcome.kind) {
    case "cast":
    case "cast-earlier":
      return {
        title: "cast.title",
        step: "receipt",
        mark: "tick",
        body: [
          h("p", {}, t("cast.text")),
          outcome.kind === "cast-earlier" && notice("warn", t("cast.earlier")),
          news,
          ...receiptParts(site, outcome.receipt, finish),
        ],
      };
    case "already-voted":
      return {
        title: "voted.title",
        step: "receipt",
        body: [
          unusedAnswers && notice("warn", t("voted.unused")),
          h("p", {}, t("voted.text")),
          news,
          ...receiptParts(site, outcome.receipt, finish),
        ],
      };
    case "closed":
      return {
        title: "late.title",
        body: [notice("warn", t("closed.text")), news, only("receipt.finish")],
      };
    case "replaced":
    case "withdrawn":
      return {
        title: "revoked.title",
        body: [notice("bad", t(`revoked.${outcome.kind}`)), only("receipt.finish")],
      };
    case "invalid":
      return { title: "invalid.title", body: [notice("bad", t("invalid.text")), only("again")] };
  }
}

/** Words that she can read, and then the proof. */
function receiptFile(site: Site, { position, proof }: HeldReceipt): Blob {
  const words = [
    t("receipt.file.title", { title: site.manifest.title }),
    t("receipt.file.saved", { time: site.moment(Date.now()) }),
    `${t("receipt.position")}: ${number(position)}`,
    t("receipt.secret"),
    t("receipt.file.check", { address: new URL("receipt.html", location.href).href }),
  ];
  return new Blob([`${words.join("\n")}\n\n${proof}`], { type: "text/plain;charset=utf-8" });
}

function receiptParts(site: Site, receipt: HeldReceipt, finish: () => void): Child[] {
  const href = URL.createObjectURL(receiptFile(site, receipt));
  const download = `receipt-${receipt.position}.txt`;
  return [
    h(
      "dl",
      { class: "stub" },
      h("dt", { class: "hint" }, t("receipt.position")),
      h("dd", {}, number(receipt.position)),
    ),
    hint(t("receipt.secret")),
    actions(
      h("a", { class: "button", href, download }, t("receipt.save")),
      button(t("receipt.finish"), finish, true),
    ),
  ];
}
