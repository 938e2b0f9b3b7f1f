// The views between her code and a finished ballot, and which of them she sees.
import type { Delay, Line } from "../client/delays.ts";
import { entry, pushEntry } from "../device/address.ts";
import { factsOf, tell } from "../device/told.ts";
import { sheReloaded } from "../device/unstored-page.ts";
import { type Band, questionsOf } from "../protocol/sections.ts";
import {
  answerBits,
  answerList,
  bandNotes,
  type Choices,
  questionsView,
  reviewView,
} from "./ballot-views.ts";
import { h, notice, setText } from "./dom.ts";
import { entryFor, type Place } from "./frame.ts";
import { lineText, lineView } from "./line-view.ts";
import { type MarkSource, MarkViews } from "./mark-views.ts";
import { drawOrders, type Orders } from "./option-order.ts";
import type { View } from "./screen.ts";
import type { Site } from "./site.ts";
import { t } from "./texts.ts";

/** Forward leads to the review's entry too, though it shows the questions. */
const isAtReview = () => (entry() as Place | null)?.review === true;

/** While "checking" her device she can test or cast. While "sealing", the page only reports. */
export type Step = "questions" | "review" | "checking" | "sealing";

/** She connects once an answer leaves so few questions, so that her masks are in by her review. */
const NEAR_END = 2;

interface FormListener extends MarkSource {
  /** The words on the button that casts. They change in place. */
  castLabel(): Node | string;
  nearEnd(): void;
  review(answers: boolean[]): void;
  cast(answers: boolean[]): void;
}

/** What stands in the ballot's place. With no text it is a spinner. */
interface Held {
  readonly title: View["title"];
  readonly text?: string;
  readonly isWait?: boolean;
}

const viewOf = ({ title, text }: Held): View =>
  text === undefined
    ? { title, mark: "spinner", body: [] }
    : { title, body: [notice("warn", text)] };

const SILENCE_TITLES = {
  good: "silent.title",
  lost: "offline.title",
  unknown: "trying.title",
} as const;

export class BallotForm {
  private readonly asked: number[];
  private readonly orders: Orders;
  private readonly choices: Choices = [];
  private readonly progress = h("p", { role: "status" });
  private readonly trouble = h("p", { class: "notice warn", role: "status" });
  private current: Step = "questions";
  /** "unasked" lasts until the authorities have either given her a session or failed to. */
  private delay: Delay | "unasked" | undefined = "unasked";
  private line: Line | undefined;
  private shown = "";
  /** From the start of a check until she goes back, since a lost session brings a new mark. */
  private marks: MarkViews | undefined;
  private hasPressedCast = false;
  private followsReload = sheReloaded();

  constructor(
    private readonly site: Site,
    private readonly band: Band,
    /** `isWait` says that the view stands in the place of a ballot which may yet come. */
    private readonly show: (view: View, isWait: boolean) => void,
    private readonly hear: FormListener,
  ) {
    this.asked = questionsOf(site.manifest.sections, band.section);
    this.orders = drawOrders(site.manifest);
  }

  get step(): Step {
    return this.current;
  }

  /** She has pressed Cast, and there is no ballot yet. */
  get isCasting(): boolean {
    return this.hasPressedCast;
  }

  /** The browser's Back and Forward have led here. Forward never skips the check of her answers. */
  arrive(place: Place): void {
    if (place.page !== "vote" || place.review) return;
    if (this.step === "checking") this.marks?.goBack();
    else if (this.step === "review") this.go("questions");
  }

  delayed(delay: Delay | undefined, line?: Line): void {
    this.delay = delay;
    this.line = line;
    this.draw();
  }

  /** Shows the view that fits. One that is showing already is left alone, unless `anew`. */
  draw(anew = false): void {
    const trouble = this.troubleText();
    setText(this.progress, trouble || t("wait.sealing"));
    setText(this.trouble, trouble);
    const held = this.heldView();
    const inLine = this.step === "sealing" && this.delay === "busy";
    const name = held ? `${held.title} ${held.text}` : `${this.step} ${inLine} ${this.marks?.name}`;
    if (!anew && name === this.shown) return;
    this.shown = name;
    this.show(held ? viewOf(held) : this.stepView(), held?.isWait ?? false);
  }

  private troubleText(): string {
    const { delay } = this;
    if (this.site.seemsOver) return t("silent.late");
    if (delay === "few" || delay === "unreachable" || this.site.connection.isLost) {
      return this.site.explainSilence(t("wait.few"));
    }
    if (delay === "late") return t("wait.late");
    if (this.line === undefined)
      return this.site.overdue && this.step !== "sealing" ? t("wait.overdue") : "";
    // She would join it as she answers the last questions, and they must not move under her finger.
    if (this.step === "questions") return "";
    const line = lineText(this.line);
    return this.step === "sealing" ? line : `${line} ${t("line.meanwhile")}`;
  }

  /** What stands in the ballot's place while it could not be cast, never on one node's word. Her choices are kept. */
  private heldView(): Held | undefined {
    const [{ opens }, closes] = [this.site.manifest, this.site.deadline];
    const wait = (title: Held["title"], text: string) => ({ title, text, isWait: true });
    if (this.site.ended) {
      const asking = this.delay === "unreachable" ? "late.unread" : "late.text";
      return { title: "late.title", text: `${this.site.hours()} ${t(asking)}` };
    }
    if (!this.site.manifest.format.isCurrent) return { title: "old.title", text: t("old.text") };
    switch (this.delay) {
      case "early":
        return wait("early.title", t("early.text", { opens: this.site.moment(opens) }));
      case "late": {
        const { kind } = tell({ facts: factsOf({ late: true, extended: this.site.isExtended }) });
        // At her review it is said above her answers, which she would otherwise take for lost.
        if (kind !== "late" || this.step !== "questions") return undefined;
        return wait("overdue.title", t("wait.late"));
      }
      case "unknown-code":
        return { title: "unknown.title", text: t("unknown.text") };
      case "unreachable":
        if (this.step === "sealing") return undefined;
        if (this.site.seemsOver) return wait("silent.title", t("silent.late"));
        return wait(
          SILENCE_TITLES[this.site.connection.explain()],
          this.site.explainSilence(t("silent.text")),
        );
      case "unasked":
        // Her own clock may be wrong, so it only makes the page wait for the authorities' word.
        if (opens <= Date.now() && Date.now() < closes) return undefined;
        return { title: "check.working", isWait: true };
      default:
        return undefined;
    }
  }

  private stepView(): View {
    const checking = this.step === "checking" && this.marks?.view();
    if (checking) return { ...checking, body: [this.trouble, ...checking.body] };
    if (this.step === "sealing") {
      if (this.delay === "busy") return lineView(this.progress);
      const body = [notice("warn", t("wait.keep")), this.progress];
      return { title: "sealing.title", step: "review", mark: "spinner", body };
    }
    const view =
      this.step === "questions"
        ? questionsView(
            this.site.manifest,
            this.asked,
            this.orders,
            this.site.explanations,
            this.choices,
            () => this.answered(),
            () => this.review(),
          )
        : reviewView(
            this.site.manifest,
            this.asked,
            this.orders,
            this.choices,
            this.hear.castLabel(),
            () => this.seal(),
            () => this.change(),
            () => this.check(),
          );
    return {
      ...view,
      body: [this.trouble, ...bandNotes(this.site.manifest, this.band), ...view.body],
    };
  }

  private answered(): void {
    const left = this.asked.filter((q) => this.choices[q] === undefined);
    if (left.length <= NEAR_END) this.hear.nearEnd();
  }

  private review(): void {
    if (!isAtReview()) pushEntry(entryFor({ page: "vote", review: true }));
    this.go("review");
    this.hear.review(answerBits(this.site.manifest, this.asked, this.choices));
  }

  private check(): void {
    const { manifest } = this.site;
    const answers = answerBits(manifest, this.asked, this.choices);
    const choices = [...this.choices];
    const checked = {
      checker: manifest.checker ?? "",
      answers,
      list: () => answerList(this.site.manifest, this.asked, this.orders, choices),
      followsReload: this.followsReload,
    };
    this.followsReload = false;
    const marks: MarkViews = new MarkViews(checked, this.hear, {
      draw: () => this.marks === marks && this.go("checking"),
      cast: () => this.seal(answers),
      change: () => this.change(),
    });
    this.marks = marks;
    marks.begin();
  }

  private change(): void {
    if (isAtReview()) history.back();
    this.go("questions");
  }

  private seal(answers = answerBits(this.site.manifest, this.asked, this.choices)): void {
    this.hasPressedCast = true;
    this.go("sealing");
    this.hear.cast(answers);
    this.choices.length = 0;
  }

  private go(step: Step): void {
    this.current = step;
    if (step === "questions") this.marks = undefined;
    this.draw();
  }
}
