// What she is told while the servers hold her in a line.
import type { Line } from "../client/delays.ts";
import { h, hint } from "./dom.ts";
import type { View } from "./screen.ts";
import { t, timeOfDay } from "./texts.ts";

/** Coarse, since a screen reader reads out every change. */
function waitText(seconds: number | undefined): string {
  if (seconds === undefined) return t("line.unknown");
  const wait =
    seconds > 90
      ? t("line.minutes", { count: Math.ceil(seconds / 60) })
      : t("line.seconds", { count: 10 * Math.max(1, Math.ceil(seconds / 10)) });
  return t("line.wait", { wait });
}

export function lineText({ since, seconds }: Line): string {
  return `${t("line.text")} ${t("line.place", { time: timeOfDay(since) })} ${waitText(seconds)}`;
}

/** For one who has pressed Cast. `progress` holds the line's text, and changes in place. */
export function lineView(progress: HTMLElement): View {
  const body = [progress, h("p", {}, t("line.keep")), hint(t("line.reload"))];
  return { title: "line.title", step: "review", mark: "spinner", body };
}
