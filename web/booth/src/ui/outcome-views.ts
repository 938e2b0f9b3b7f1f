// How her visit ends. Only a verified receipt for the answers that she gave here looks like success.
import type { Outcome } from "../device/casting.ts";
import type { HeldReceipt } from "../device/saved-ballots.ts";
import { actions, button, type Child, h, hint, notice } from "./dom.ts";
import type { View } from "./screen.ts";
import { number, t } from "./texts.ts";

export interface Ending {
  readonly outcome: Outcome;
  /** She chose answers in this tab that no ballot in the log holds. */
  readonly unusedAnswers: boolean;
  /** Filled later with what the servers add, such as a fork or the close. */
  readonly news: HTMLElement;
  readonly finish: () => void;
}

export function outcomeView({ outcome, unusedAnswers, news, finish }: Ending): View {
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
          ...receiptParts(outcome.receipt, finish),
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
          ...receiptParts(outcome.receipt, finish),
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

function receiptParts(receipt: HeldReceipt, finish: () => void): Child[] {
  const href = URL.createObjectURL(new Blob([receipt.proof], { type: "application/octet-stream" }));
  const download = `receipt-${receipt.position}.tlog-proof`;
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
