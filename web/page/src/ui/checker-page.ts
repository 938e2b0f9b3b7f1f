// The second device. It has the election's id from its own host and her index from her letter, so
// the first device supplies only marks and disclosures. Those come as links, which that device could
// point anywhere. So a link's tab only passes them on, and the verdict is in the tab that she opened.
// Links and storage reach the disk, so a disclosure comes encrypted, under a key that she types.
import { hexToBytes } from "@noble/hashes/utils.js";
import type { LoggedMark } from "../client/device-check.ts";
import { sleep } from "../client/timing.ts";
import { hasLink, peekLink, takeLink } from "../device/address.ts";
import { permitted, storageKey } from "../device/storage.ts";
import type { TabMemory } from "../device/tab-memory.ts";
import type { Bytes } from "../protocol/bytes.ts";
import { readCheckLink } from "../protocol/check-link.ts";
import { readIndex } from "../protocol/code.ts";
import { decryptDisclosure } from "../protocol/disclosure-key.ts";
import { choicesOf } from "../protocol/questions.ts";
import { shapeOf } from "../protocol/shape.ts";
import { answerList, type Choices } from "./ballot-views.ts";
import { actions, button, type Child, form, h, hint, notice, setText, submit } from "./dom.ts";
import type { Screen } from "./screen.ts";
import { HOURS_GAP, type Site } from "./site.ts";
import { type Key, t, withConnection } from "./texts.ts";

/** Milliseconds between looks for her ballot: at first, and at most. */
const [FIRST_GAP, LONGEST_GAP] = [1000, 30_000];

/** `mark` is one that is neither opened nor found in the log yet, and `chosen` is her choice for it. */
interface Check {
  readonly member: number;
  readonly mark?: string;
  /** The index that came with the mark. Hers is only ever the one that she types. */
  readonly claimed?: number;
  readonly chosen?: "test" | "cast";
  /** The mark's disclosure, which waits for its key. */
  readonly encrypted?: string;
}

export class CheckerPage {
  private readonly key: string;
  private check: Check | undefined;
  /** A camera may read one square twice. */
  private lastHeard = "";
  /** Holds the answers of a test while they are shown. */
  private readonly answers = h("div");

  constructor(
    private readonly site: Site,
    private readonly screen: Screen,
    private readonly tab: TabMemory,
  ) {
    this.key = storageKey(site.manifest.idHex, "check");
    this.check = permitted(() => JSON.parse(sessionStorage.getItem(this.key) ?? "")) ?? undefined;
  }

  start(): void {
    if (this.check === undefined && peekLink() !== "") {
      this.passOn(takeLink());
      return;
    }
    const collect = () => {
      const message =
        this.check && !document.hidden && permitted(() => localStorage.getItem(this.key));
      if (!message) return;
      localStorage.removeItem(this.key);
      this.hear(message);
    };
    window.addEventListener("storage", collect);
    document.addEventListener("visibilitychange", collect);
    window.addEventListener("hashchange", () => hasLink() && this.hear(takeLink()));
    const hideAnswers = () => this.answers.isConnected && this.go(this.check);
    window.addEventListener("pagehide", hideAnswers);
    setInterval(() => this.tab.isIdle && hideAnswers(), 1000);
    this.run(this.watchHours());
    setInterval(() => this.run(this.watchHours()), HOURS_GAP.most);
    this.go(this.check);
    this.hear(takeLink());
    collect();
  }

  private passOn(link: string): void {
    try {
      localStorage.setItem(this.key, link);
      this.show("checker.title", notice("warn", t("checker.passed")));
    } catch {
      const text = h("p", { dir: "ltr" }, h("code", {}, link));
      this.show("checker.title", notice("warn", t("checker.unpassed")), text);
    }
  }

  /** Returns whether it is a whole mark or disclosure. */
  private hear(text: string): boolean {
    const { check } = this;
    if (check === undefined) return false;
    const { member } = check;
    const link = readCheckLink(text, shapeOf(this.site.manifest, member).layout.answers);
    if (link === undefined) return false;
    const hex = "mark" in link ? link.mark : link.encrypted;
    if ([this.lastHeard, check.mark, check.encrypted].includes(hex)) return true;
    this.lastHeard = hex;
    // A device would escape a test by dropping its mark, so nothing excuses that.
    if ("mark" in link && check.mark !== undefined) this.fail("checker.dropped");
    else if ("mark" in link) this.go({ member, ...link });
    else if (check.chosen !== "test") this.fail("checker.early");
    else if (check.encrypted !== undefined) this.fail("checker.unopened");
    else this.go({ ...check, encrypted: hex });
    return true;
  }

  private go(check: Check | undefined): void {
    this.keep(check);
    if (check === undefined) this.askIndex();
    else if (check.mark === undefined)
      this.show("checker.scan.title", ...this.scanning("checker.scan"));
    else if (check.claimed !== check.member) this.askIndexAgain(check);
    else if (check.encrypted !== undefined)
      this.askKey(check.member, hexToBytes(check.mark), hexToBytes(check.encrypted));
    else if (check.chosen === "test")
      this.show("checker.test.title", ...this.scanning("checker.test"));
    else if (check.chosen === "cast") this.run(this.find(check));
    else {
      const choose = (chosen: "test" | "cast") =>
        button(t(`checker.will.${chosen}`), () => this.go({ ...check, chosen }));
      this.show(
        "checker.choose.title",
        h("p", {}, t("checker.choose")),
        actions(choose("test"), choose("cast")),
        this.restart(),
      );
    }
  }

  private askIndex(): void {
    const take = (typed: string) => {
      const member = readIndex(this.site.manifest, typed);
      if (member === undefined) return false;
      permitted(() => localStorage.removeItem(this.key));
      this.lastHeard = "";
      this.go({ member });
      return true;
    };
    this.show(
      "checker.title",
      hint(t("checker.hint")),
      field("checker.index", "checker.index.wrong", take),
    );
  }

  private askIndexAgain(check: Check): void {
    const take = (typed: string) => {
      const member = readIndex(this.site.manifest, typed);
      if (member !== undefined) this.go({ ...check, member });
      return member !== undefined;
    };
    this.show(
      "checker.mismatch.title",
      notice("warn", t("checker.mismatch")),
      field("checker.index", "checker.index.wrong", take),
      this.restart(),
    );
  }

  private scanning(text: Key): Child[] {
    return [
      h("p", {}, t(text)),
      field("checker.paste", "checker.paste.wrong", (typed) => this.hear(typed)),
      this.restart(),
    ];
  }

  private askKey(member: number, mark: Bytes, encrypted: Bytes): void {
    const take = (typed: string) => {
      const disclosure = decryptDisclosure(typed, mark, encrypted);
      if (disclosure) this.run(this.open(member, mark, disclosure));
      return disclosure !== undefined;
    };
    this.show("checker.key.title", field("checker.key", "checker.key.wrong", take), this.restart());
  }

  private async open(member: number, mark: Bytes, disclosure: Bytes): Promise<void> {
    const { manifest, client } = this.site;
    const answers = await (await client).disclosedAnswers(member, mark, disclosure);
    if (answers === undefined) return this.fail("checker.unopened");
    const { layout, questions } = shapeOf(manifest, member);
    const own = choicesOf(layout, answers);
    const choices: Choices = manifest.questions.map((_, q) => own[questions.indexOf(q)]);
    const orders = manifest.layout.rules.map(({ options }) => [...options.keys()]);
    this.keep({ member });
    this.tab.update({ touched: Date.now() });
    this.answers.replaceChildren(answerList(manifest, questions, orders, choices));
    this.show(
      "checker.opened.title",
      this.answers,
      notice("warn", t("checker.opened")),
      ...this.scanning("checker.next"),
    );
  }

  private async find(check: Check): Promise<void> {
    const offline = h("p", { class: "notice warn", role: "status" });
    this.show(
      "checker.cast.title",
      offline,
      h("p", {}, t("checker.cast")),
      hint(t("checker.instead")),
      this.restart(
        button(t("checker.will.test"), () => this.go({ ...check, chosen: "test" }), true),
      ),
    );
    const client = await this.site.client;
    for (let gap = FIRST_GAP; this.check === check; gap = Math.min(LONGEST_GAP, 1.2 * gap)) {
      setText(offline, withConnection("").trim());
      const logged = await client.loggedMark(check.member, hexToBytes(check.mark ?? ""));
      if (logged === undefined || this.check !== check) await sleep(gap);
      else this.conclude(logged);
    }
  }

  private conclude(logged: LoggedMark): void {
    this.keep(undefined);
    if (logged === "same") {
      const body = [h("p", {}, t("checker.found")), this.restart()];
      this.screen.show({ title: "checker.found.title", mark: "tick", body });
    } else if (logged === "other") {
      this.fail("checker.other");
    } else if (logged === "closed") {
      this.show("late.title", notice("bad", t("closed.text")), this.restart());
    } else this.show("revoked.title", notice("bad", t(`revoked.${logged}`)), this.restart());
  }

  private async watchHours(): Promise<void> {
    if (!document.hidden) await this.site.checkHours();
  }

  private fail(why: Key): void {
    this.keep(undefined);
    this.show(
      "checker.failed.title",
      notice("bad", t(why)),
      h("p", {}, t("checker.failed")),
      this.restart(),
    );
  }

  /** Giving up a test that she has chosen fails the device, or it could talk her into that. */
  private restart(beside?: HTMLElement): HTMLElement {
    const again = () =>
      this.check?.chosen === "test" ? this.fail("checker.untested") : this.go(undefined);
    return actions(beside, button(t("checker.restart"), again, true));
  }

  private keep(check: Check | undefined): void {
    this.check = check;
    permitted(() => sessionStorage.setItem(this.key, JSON.stringify(check ?? null)));
  }

  private show(title: Key, ...body: Child[]): void {
    this.screen.show({ title, body });
  }

  private run(task: Promise<void>): void {
    task.catch((error: unknown) => {
      console.error(error);
      this.screen.showFailure("error.load");
    });
  }
}

/** `take` returns whether what she typed was of use. */
function field(label: Key, complaint: Key, take: (typed: string) => boolean): HTMLElement {
  const input = h("input", {
    id: "typed",
    class: "field",
    dir: "ltr",
    autocorrect: "off",
    spellcheck: "false",
  });
  const error = h("p", { class: "error", role: "alert" });
  const send = () => {
    if (!take(input.value)) error.textContent = t(complaint);
  };
  return form(
    send,
    h("label", { class: "label", for: "typed" }, t(label)),
    input,
    error,
    actions(submit(t("code.continue"))),
  );
}
