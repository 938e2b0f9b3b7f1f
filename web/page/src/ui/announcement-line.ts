// The office's notice, above every view. It is text only, so it can hold no link.
import { sleep } from "../client/timing.ts";
import type { Announcement } from "../protocol/announcement.ts";
import { h } from "./dom.ts";
import type { Site } from "./site.ts";
import { t } from "./texts.ts";

/** Milliseconds between looks at the site's file, while the page is in view. */
const EVERY = 20_000;
const GLANCE = 1000;
const MAX_BYTES = 8192;

export class AnnouncementLine {
  readonly element = h("div", { class: "announcement", role: "status" });
  private shown: Announcement | undefined;

  constructor(private readonly site: Site) {}

  async watch(): Promise<never> {
    for (let looked = Number.NEGATIVE_INFINITY; ; await sleep(GLANCE)) {
      if (!document.hidden && performance.now() - looked >= EVERY) {
        // A site that cannot be reached has withdrawn nothing.
        await this.look().catch(() => {});
        looked = performance.now();
      }
    }
  }

  private async look(): Promise<void> {
    const client = await this.site.client;
    // nginx would call a new notice of the same length and second unchanged.
    const reply = await fetch("announcement", { cache: "no-store" });
    const file = new Uint8Array(await reply.arrayBuffer());
    if (reply.status >= 500) return;
    const found =
      reply.ok && file.length <= MAX_BYTES ? await client.announcement(file) : undefined;
    if (found?.time === this.shown?.time && found?.text === this.shown?.text) return;
    this.shown = found;
    this.draw();
  }

  draw(): void {
    const { shown } = this;
    this.element.replaceChildren();
    if (shown === undefined) return;
    const heading = h("strong", {}, t("announcement.from", { time: this.site.moment(shown.time) }));
    const text = h("span", { dir: "auto" }, shown.text);
    this.element.append(h("p", { class: "notice warn" }, heading, text));
  }
}
