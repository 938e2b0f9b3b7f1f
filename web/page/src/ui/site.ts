import { isPossible } from "../client/figures.ts";
import type { Ending } from "../client/result.ts";
import { Connection } from "../device/connection.ts";
import { finalDeadline, hasEnded, KnownEnding } from "../device/known-ending.ts";
import { type Fate, Outbox } from "../device/outbox.ts";
import { SavedBallots } from "../device/saved-ballots.ts";
import type { RemoteClient } from "../device/worker-link.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { h, setText } from "./dom.ts";
import type { Explanations } from "./explanations.ts";
import { closingMoment, moment, t } from "./texts.ts";

/** The least and the most milliseconds between an open page's questions about the hours. */
export const HOURS_GAP = { least: 10_000, most: 120_000 };

/** Without lights each such question is a hello. A whole roll of readers says so many a second. */
const HELLOS_A_SECOND = 100;

export const hoursGap = ({ members }: Pick<Manifest, "members">) =>
  Math.min(Math.max((1000 * members) / HELLOS_A_SECOND, HOURS_GAP.least), HOURS_GAP.most);

/** What the three pages share: the election, the client, and the latest word on the close. */
export class Site {
  /** The line about the close, which every view has above it. */
  readonly closeLine = h("p", { class: "deadline" });
  /** The line about saved ballots that are being posted out of sight. */
  readonly outboxLine = h("p", { class: "notice warn", role: "status" });
  readonly outbox: Outbox;
  readonly connection = new Connection((isReconnected) => {
    this.client.then((client) => client.tryNow(isReconnected)).catch(console.error);
  });
  private readonly endings: KnownEnding;
  private fates: Fate[] = [];
  private silent = false;
  /** When a second server was last asked for the hours. */
  private compared = Date.now();

  constructor(
    public manifest: Manifest,
    public explanations: Explanations | undefined,
    readonly client: Promise<RemoteClient>,
  ) {
    this.endings = new KnownEnding(manifest.idHex, manifest.closes, (result) =>
      isPossible(manifest, result),
    );
    this.outbox = new Outbox(client, new SavedBallots(manifest.idHex), (fates) => {
      this.fates = fates;
      this.drawLines();
    });
    this.drawLines();
  }

  get deadline(): number {
    return this.endings.deadline;
  }

  /** By her own clock, which may be wrong. So it never closes a ballot by itself. */
  get overdue(): boolean {
    return Date.now() >= this.deadline;
  }

  /** The log proves a later deadline, which her clock has not reached. */
  get isExtended(): boolean {
    return this.deadline > this.manifest.closes && !this.overdue;
  }

  /**
   * The grace period has passed too, and nobody answered though she is online. It is only a guess:
   * her clock may be wrong, or the deadline may have moved.
   */
  get seemsOver(): boolean {
    return (
      this.silent &&
      navigator.onLine &&
      !this.connection.isLost &&
      Date.now() >= this.deadline + this.manifest.grace
    );
  }

  /** A ballot of any member that can still count depends on this page's staying open. */
  get isNeeded(): boolean {
    return this.outbox.isSending && !this.ended;
  }

  /** The ending that this device has seen, if any. */
  get ended(): Ending | undefined {
    return this.endings.soFar;
  }

  /**
   * Learns of a close or an extension: from the lights, or else from one server and now and then a
   * second. It says whether t authorities vouch for the deadline.
   */
  async checkHours(): Promise<boolean> {
    if (this.ended) return false;
    const client = await this.client;
    let hours = await client.hours();
    const isLone = hours && !hours.isAgreed && !hours.seemsClosed;
    if (isLone && Math.abs(Date.now() - this.compared) >= HOURS_GAP.most) {
      this.compared = Date.now();
      hours = (await client.hours(true)) ?? hours;
    }
    if (hours) this.extend(hours.deadline);
    else {
      await this.askMirror();
      if (this.ended || !this.overdue) return false;
    }
    if (hours?.seemsClosed === false) this.silent = false;
    else await Promise.all([this.refreshEnding(), this.refreshDeadline()]);
    return hours?.isAgreed ?? false;
  }

  async refreshDeadline(): Promise<void> {
    this.extend(await (await this.client).deadline());
  }

  extend(deadline: number): void {
    this.endings.extend(deadline);
    this.drawLines();
  }

  async refreshEnding(): Promise<Ending> {
    const news = await (await this.client).ending();
    this.silent = news.close === undefined && !hasEnded(news);
    return this.learn(news);
  }

  async askMirror(): Promise<void> {
    this.learn(await (await this.client).mirroredEnding());
  }

  learn(news: Ending): Ending {
    const ending = this.endings.merge(news);
    this.drawLines();
    return ending;
  }

  /** What she is told of servers that say nothing. `theirs` is for when her own connection is good. */
  explainSilence(theirs: string): string {
    const link = this.connection.explain();
    if (link === "lost") return t(navigator.onLine ? "wait.unlinked" : "wait.offline");
    return link === "good" ? theirs : t("wait.trying");
  }

  moment(millis: number): string {
    return moment(millis, this.manifest.zone);
  }

  /** When voting runs, or how it ended beside when it was due to. */
  hours(): string {
    const { ended, manifest, deadline } = this;
    const closes = this.closing(deadline);
    if (ended === undefined) return t("code.hours", { opens: this.moment(manifest.opens), closes });
    const sentences = [this.describe(ended)];
    if (typeof ended.close === "object" && ended.close.byOfficer) {
      if (deadline > manifest.closes) {
        sentences.push(t("ended.moved", { scheduled: this.closing(manifest.closes), closes }));
      } else if (finalDeadline(ended) !== undefined) sentences.push(t("ended.due", { closes }));
    }
    return sentences.join(" ");
  }

  drawLines(): void {
    const { ended, deadline } = this;
    const standing = deadline > this.manifest.closes ? "hours.extended" : "hours.deadline";
    const key = this.overdue ? "hours.passed" : standing;
    const closes = this.closing(deadline);
    setText(this.closeLine, ended ? this.describe(ended) : t(key, { closes }));
    const fates = this.fates.flatMap((fate) => {
      if (fate === "waiting") return ended ? "unknown" : fate;
      return fate === "other" && ended ? [] : fate;
    });
    setText(this.outboxLine, fates.map((fate) => t(`saved.${fate}`)).join(" "));
  }

  private closing(millis: number): string {
    return closingMoment(millis, this.manifest.zone);
  }

  /** How and when voting ended, in a sentence. */
  private describe({ close }: Ending): string {
    if (typeof close !== "object") return t("ended.somehow");
    if (close.time === undefined) return t("ended.officer.untimed");
    const time = this.closing(close.time);
    if (close.byOfficer) return t("ended.officer", { time });
    const scheduled = this.closing(this.manifest.closes);
    const extended = close.time > this.manifest.closes;
    return extended ? t("ended.extended", { time, scheduled }) : t("ended.scheduled", { time });
  }
}
