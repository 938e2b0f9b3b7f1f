import type { Ending } from "../client/result.ts";
import { KnownEnding } from "../device/known-ending.ts";
import type { RemoteClient } from "../device/worker-link.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { h } from "./dom.ts";
import { moment, t } from "./texts.ts";

/** What the three pages share: the election, the client, and the latest word on the close. */
export class Site {
  /** The line about the close, which every view has above it. */
  readonly closeLine = h("p", { class: "deadline" });
  private readonly endings: KnownEnding;
  private latestDeadline: number;

  constructor(
    readonly manifest: Manifest,
    readonly client: Promise<RemoteClient>,
  ) {
    this.endings = new KnownEnding(manifest.idHex);
    this.latestDeadline = manifest.closes;
    this.drawCloseLine();
  }

  get deadline(): number {
    return this.latestDeadline;
  }

  /** The ending that this device has seen, if any. */
  get ended(): Ending | undefined {
    return this.endings.soFar;
  }

  async refreshDeadline(): Promise<void> {
    this.latestDeadline = Math.max(this.latestDeadline, await (await this.client).deadline());
    this.drawCloseLine();
  }

  async refreshEnding(): Promise<Ending> {
    return this.learn(await (await this.client).ending());
  }

  async askMirror(): Promise<void> {
    this.learn(await (await this.client).mirroredEnding());
  }

  learn(news: Ending): Ending {
    const ending = this.endings.merge(news);
    this.drawCloseLine();
    return ending;
  }

  moment(millis: number): string {
    return moment(millis, this.manifest.zone);
  }

  /** When voting runs, or how it ended beside when it was due to. */
  hours(): string {
    const [opens, closes] = [this.moment(this.manifest.opens), this.moment(this.deadline)];
    if (this.ended === undefined) return t("code.hours", { opens, closes });
    const { close } = this.ended;
    const early = typeof close === "object" && close.byOfficer;
    return `${this.describe(this.ended)} ${early ? t("ended.due", { closes }) : ""}`.trim();
  }

  /** How and when voting ended, in a sentence. */
  private describe({ close }: Ending): string {
    if (typeof close !== "object") return t("ended.somehow");
    if (close.time === undefined) return t("ended.officer.untimed");
    const time = this.moment(close.time);
    if (close.byOfficer) return t("ended.officer", { time });
    const scheduled = this.moment(this.manifest.closes);
    const extended = close.time > this.manifest.closes;
    return extended ? t("ended.extended", { time, scheduled }) : t("ended.scheduled", { time });
  }

  private drawCloseLine(): void {
    const { ended, deadline } = this;
    const key = deadline > this.manifest.closes ? "hours.extended" : "hours.deadline";
    this.closeLine.textContent = ended
      ? this.describe(ended)
      : t(key, { closes: this.moment(deadline) });
  }
}
