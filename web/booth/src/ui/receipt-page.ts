import type { Board } from "../client/board.ts";
import { checkReceipt } from "../client/receipt-check.ts";
import { Invalid } from "../protocol/bytes.ts";
import { MAX_RECEIPT_BYTES, OtherElection } from "../tlog/receipt.ts";
import { h, hint, notice } from "./dom.ts";
import type { Screen } from "./screen.ts";
import { t } from "./texts.ts";

async function findings(board: Board, file: File): Promise<HTMLElement[]> {
  try {
    const saved = await file.slice(0, MAX_RECEIPT_BYTES + 1).text();
    // An editor or a mail program may have changed the line endings.
    const text = `${saved.replaceAll("\r\n", "\n").trim()}\n`;
    const { position, standing } = await checkReceipt(board, text);
    if (standing === "conflict") return [notice("bad", t("fork.text"))];
    if (standing === "unconfirmed") return [notice("warn", t("check.unconfirmed"))];
    return [
      notice("good", t("check.board", { position })),
      notice(standing === "open" ? "warn" : "good", t(`check.${standing}`)),
    ];
  } catch (error) {
    if (error instanceof OtherElection) return [notice("bad", t("check.other"))];
    return [notice("bad", t(error instanceof Invalid ? "check.bad" : "error.other"))];
  }
}

export function receiptPage(board: Board, screen: Screen): void {
  const outcome = h("div", { role: "status" });
  const input = h("input", { id: "file", class: "field", type: "file", "aria-describedby": "how" });
  let latest: File | undefined;
  // Cleared first, so that choosing the same file again checks it again.
  input.addEventListener("click", () => {
    input.value = "";
  });
  input.addEventListener("change", async () => {
    const file = input.files?.[0];
    latest = file;
    if (file === undefined) return;
    outcome.replaceChildren(hint(t("check.working")));
    const found = await findings(board, file);
    if (latest === file) outcome.replaceChildren(...found);
  });
  screen.show({
    title: "check.title",
    body: [
      h("p", { id: "how", class: "hint" }, t("check.hint")),
      h("label", { class: "label", for: "file" }, t("check.label")),
      input,
      outcome,
    ],
  });
}
