// "Check this device", on the device that is being checked: the mark, and then Test or Cast.
import { renderSVG } from "uqr";
import type { Bytes } from "../protocol/bytes.ts";
import { disclosureLink, markLink } from "../protocol/check-link.ts";
import { drawDisclosureKey, encryptDisclosure } from "../protocol/disclosure-key.ts";
import { actions, button, type Child, h, hint, notice } from "./dom.ts";
import type { View } from "./screen.ts";
import { t } from "./texts.ts";

export interface MarkSource {
  readonly member: number;
  /** `show` is called again if the session is lost. */
  check(answers: boolean[], show: (mark: Bytes) => void): void;
  test(show: (disclosure: Bytes | undefined) => void): void;
}

/** The ballot whose marks are shown. */
export interface Checked {
  readonly checker: string;
  readonly answers: boolean[];
  /** The same, in words. */
  list(): HTMLElement;
  /** A reload may have cleared a mark that the second device still holds. */
  readonly followsReload: boolean;
}

type Stage =
  | { readonly name: "waiting" | "testing" }
  | { readonly name: "mark" | "failed"; readonly bytes: Bytes }
  | { readonly name: "disclosure"; readonly bytes: Bytes; readonly key: string };

/**
 * What stands in the square's place: her "answers" before Cast, since she may have made them up for
 * a test, or what the second device must see before her "leaving" to change them, or "continuing"
 * to a new square.
 */
type Front = "square" | "answers" | "leaving" | "continuing";

export class MarkViews {
  private stage: Stage = { name: "waiting" };
  /** She has pressed Cast, so her answers stand. */
  private isFinal = false;
  private wasLost = false;
  private isFirst = true;
  private front: Front = "square";

  constructor(
    private readonly checked: Checked,
    private readonly source: MarkSource,
    private readonly form: Record<"draw" | "cast" | "change", () => void>,
  ) {}

  /** It changes when the view does. */
  get name(): string {
    return JSON.stringify([this.stage, this.front]);
  }

  /** She wants to change her answers. The second device fails any mark that is left unsettled. */
  goBack(): void {
    if (this.isFinal || this.stage.name === "testing") return;
    if ("bytes" in this.stage) this.turnTo("leaving");
    else this.form.change();
  }

  begin(): void {
    this.go({ name: "waiting" });
    this.source.check(this.checked.answers, (mark) => this.go({ name: "mark", bytes: mark }));
  }

  view(): View {
    const { stage } = this;
    const view = (...body: Child[]): View => ({ title: "device.title", step: "review", body });
    const change = !this.isFinal && button(t("review.back"), () => this.goBack(), true);
    const back = button(t("device.back"), () => this.turnTo("square"), true);
    const next = (quiet = false) =>
      button(t("code.continue"), () => this.turnTo("continuing"), quiet);
    const isDropping = this.front === "leaving" || this.front === "continuing";
    const drop = (quiet = false) =>
      this.front === "leaving"
        ? button(t("review.back"), this.form.change, quiet)
        : button(t("code.continue"), () => this.begin(), quiet);
    switch (stage.name) {
      case "waiting":
      case "testing":
        return { ...view(h("p", {}, t("wait.sealing"))), mark: "spinner" };
      case "failed": {
        if (isDropping) {
          const test = button(t("device.test"), () => this.test(stage.bytes));
          const why = this.front === "leaving" ? "device.settle" : "device.unfinished";
          return view(notice("warn", t(why)), actions(test, drop(true)));
        }
        const again = button(t("again"), () => this.test(stage.bytes));
        return view(notice("bad", t("device.failed")), actions(again, next(true), change));
      }
      case "disclosure":
        if (isDropping) return view(notice("warn", t("device.finish")), actions(drop(), back));
        return view(
          h("p", {}, t("device.disclosure")),
          ...this.square(disclosureLink(stage.bytes)),
          h("p", {}, t("device.key")),
          h("p", { class: "key", dir: "ltr", translate: "no" }, h("code", {}, stage.key)),
          actions(next(), change),
        );
      case "mark": {
        const cast = button(t("review.cast"), () => this.cast());
        const test = button(t("device.test"), () => this.test(stage.bytes));
        if (this.front === "leaving") {
          const leave = button(t("device.unscanned"), this.form.change, true);
          return view(notice("warn", t("device.settle")), actions(test, leave, back));
        }
        if (this.front === "answers") {
          const body = [hint(t("review.hint")), this.checked.list(), actions(cast, change, back)];
          return { ...view(...body), title: "review.title" };
        }
        return view(
          this.wasLost && notice("warn", t("device.lost")),
          this.isFirst && this.checked.followsReload && notice("warn", t("device.reloaded")),
          h("p", {}, t("device.mark")),
          ...this.square(markLink(stage.bytes, this.source.member)),
          hint(t("device.choose")),
          actions(
            test,
            this.isFinal ? cast : button(t("device.cast"), () => this.turnTo("answers"), true),
            change,
          ),
        );
      }
    }
  }

  private square(fragment: string): Child[] {
    const link = this.checked.checker + fragment;
    const src = `data:image/svg+xml,${encodeURIComponent(renderSVG(link, { border: 4 }))}`;
    const text = h("p", { dir: "ltr" }, h("code", {}, link));
    return [
      h("img", { class: "square", src, alt: t("device.square") }),
      h("details", {}, h("summary", {}, t("device.text")), text),
    ];
  }

  private test(mark: Bytes): void {
    const testing = { name: "testing" } as const;
    this.go(testing);
    this.source.test((disclosure) => {
      if (disclosure === undefined) {
        if (this.stage === testing) this.go({ name: "failed", bytes: mark });
        return;
      }
      const key = drawDisclosureKey();
      this.go({ name: "disclosure", bytes: encryptDisclosure(key, mark, disclosure), key });
    });
  }

  private cast(): void {
    this.isFinal = true;
    this.form.cast();
  }

  private go(stage: Stage): void {
    this.wasLost = this.stage.name !== "waiting";
    this.isFirst &&= !this.wasLost;
    this.stage = stage;
    this.turnTo("square");
  }

  private turnTo(front: Front): void {
    this.front = front;
    this.form.draw();
  }
}
