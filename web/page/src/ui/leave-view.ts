import { actions, button, h, notice } from "./dom.ts";
import type { View } from "./screen.ts";
import { t } from "./texts.ts";

/** A ballot is about to be dropped: by her own "button", or by another code's "link". */
export interface Leaving {
  readonly by: "button" | "link";
  readonly go: () => void;
}

/** The question before that. It is the page's own, since an app's browser may show no `confirm`. */
export function leaveView(
  { by, go }: Leaving,
  isCasting: boolean,
  whose: string,
  stay: () => void,
): View {
  const why = notice("warn", t(by === "link" && isCasting ? "leave.link" : "leave.sure"));
  const buttons = actions(button(t("leave.stay"), stay), button(t("leave.drop"), go, true));
  return { title: "leave.title", body: [h("p", {}, whose), why, buttons] };
}
