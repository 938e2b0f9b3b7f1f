// How her visit ends. Only a verified receipt for the answers that she gave here looks like success.
import type { Outcome } from "../device/casting.ts";
import type { HeldReceipt } from "../device/saved-ballots.ts";
import { actions, button, type Child, h, hint, notice } from "./dom.ts";
import type { View } from "./screen.ts";
import type { Site } from "./site.ts";
import { number, t } from "./texts.ts";

export interface Conclusion {
  readonly outcome: Outcome;
  readonly pressedCast: boolean;
  /** Filled later with what the servers add, such as a fork or the close. */
  readonly news: HTMLElement;
  readonly finish: () => void;
  /** Posts her saved ballot again, or looks her up if she has none. */
  readonly retry: () => void;
}

export function outcomeView(
  site: Site,
  { outcome, pressedCast, news, finish, retry }: Conclusion,
): View {
  const done = actions(button(t("receipt.finish"), finish));
  const uncounted = pressedCast && notice("bad", t("closed.uncounted"));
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
          outcome.unused && notice("warn", t("voted.unused")),
          h("p", {}, t("voted.text")),
          news,
          ...receiptParts(site, outcome.receipt, finish),
        ],
      };
    case "lost":
      return {
        title: "lost.title",
        body: [notice("bad", t("lost.text")), news, ...receiptParts(site, outcome.receipt, finish)],
      };
    case "closed":
      return {
        title: "late.title",
        body: [
          uncounted,
          notice("warn", t("closed.text")),
          site.manifest.paperVoting && hint(t("paper.elsewhere")),
          news,
          done,
        ],
      };
    case "ended": {
      const next = actions(
        button(t("closed.ask"), retry),
        button(t("receipt.finish"), finish, true),
      );
      return {
        title: "late.title",
        body: [uncounted, notice("warn", t("closed.here")), news, next],
      };
    }
    case "replaced":
    case "withdrawn":
      return {
        title: "revoked.title",
        body: [notice("bad", t(`revoked.${outcome.kind}`)), done],
      };
    case "inactive":
      return {
        title: "inactive.title",
        body: [
          notice("bad", t("inactive.text")),
          actions(button(t("leave.posting"), finish, true)),
        ],
      };
    case "invalid":
      return {
        title: "invalid.title",
        body: [
          notice("bad", t("invalid.text")),
          news,
          actions(button(t("again"), retry), button(t("leave.posting"), finish, true)),
        ],
      };
  }
}

/** Words that she can read, and then the proof. */
function receiptFile(site: Site, { position, proof }: HeldReceipt): string {
  const words = [
    t("receipt.file.title", { title: site.manifest.title }),
    t("receipt.file.saved", { time: site.moment(Date.now()) }),
    `${t("receipt.position")}: ${number(position)}`,
    t("receipt.secret"),
    t("receipt.file.check", { address: new URL("receipt.html", location.href).href }),
  ];
  return `${words.join("\n")}\n\n${proof}`;
}

/** For the browsers inside mail apps, which save no file that a page has made. */
function asText(receipt: string): HTMLElement {
  const label = t("steps.receipt");
  const text = h("textarea", {
    class: "field",
    dir: "auto",
    rows: "6",
    readonly: "",
    "aria-label": label,
  });
  text.value = receipt;
  const said = h("p", { role: "status" });
  const copy = async () => {
    text.select();
    try {
      await navigator.clipboard.writeText(receipt);
      said.textContent = t("receipt.copied");
    } catch {
      said.textContent = t("receipt.selected");
    }
  };
  const summary = h("summary", {}, t("receipt.text"));
  return h("details", {}, summary, text, actions(button(t("receipt.copy"), copy, true)), said);
}

function receiptParts(site: Site, receipt: HeldReceipt, finish: () => void): Child[] {
  const file = receiptFile(site, receipt);
  const href = URL.createObjectURL(new Blob([file], { type: "text/plain;charset=utf-8" }));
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
    asText(file),
  ];
}
