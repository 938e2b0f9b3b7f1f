// From her code to her receipt, and who may use this tab on the way.
import type { Delay, Line } from "../client/delays.ts";
import { hasLink, takeLink } from "../device/address.ts";
import { Casting, type Outcome } from "../device/casting.ts";
import { reachesSite } from "../device/connection.ts";
import { reloadIfReplaced } from "../device/fresh-page.ts";
import { hasEnded } from "../device/known-ending.ts";
import { OtherTabs, type TabNews } from "../device/other-tabs.ts";
import type { TabMemory, Visit } from "../device/tab-memory.ts";
import type { Bytes } from "../protocol/bytes.ts";
import { findSlip, type Mistyped, readCode, readOneCode } from "../protocol/code.ts";
import { bandOf } from "../protocol/sections.ts";
import { BallotForm } from "./ballot-form.ts";
import { codeView, type Tried } from "./code-view.ts";
import { askBeforeLeaving, button, h, notice } from "./dom.ts";
import { explained } from "./explanations.ts";
import { entryFor, type Frame } from "./frame.ts";
import { type Leaving, leaveView } from "./leave-view.ts";
import { outcomeView } from "./outcome-views.ts";
import { possibleCodes } from "./pasted.ts";
import { PostingView } from "./posting-view.ts";
import type { Screen, View } from "./screen.ts";
import { hoursGap, type Site } from "./site.ts";
import { isolated, type Key, t } from "./texts.ts";
import { type Absence, hiddenBy, stepOf, type VoteState } from "./vote-state.ts";
import { VotedLine } from "./voted-line.ts";

/** Milliseconds between asking whether voting has ended, once she awaits a receipt or it is overdue. */
const URGENT_HOURS_GAP = 20_000;

/** The share of members who check that another replica shows the same log as their sealer's. */
const COMPARES_HEADS = 1 / 32;

/** The letters at a code's end that name it on the screen. They are check letters, and no secret. */
const SHOWN_LETTERS = 5;

const WHY_HIDDEN = {
  idle: { ballot: "leave.idle", other: "leave.idle.receipt" },
  left: { ballot: "leave.elsewhere", other: false },
} as const;

const hasUncast = ({ answered, made }: Visit) => answered === true && made === undefined;

const plain = (code: string) => code.replace(/[\s\p{Pd}]/gu, "");

/** All that a code spells, by which it is known again. */
const secretOf = ({ bodies }: { bodies: Bytes[] }) => bodies.map(String).sort().join(" ");

export class VotePage {
  private state: VoteState = { name: "code" };
  private checked = 0;
  private readonly hours = h("div");
  private ending = "";
  /** With two registrars, the codes that wait for their other half, the latest first. */
  private halves: string[] = [];
  /** A reload has cleared her answers, and she has not chosen again. */
  private cleared = false;
  /** The codes that came in links. Only these may outlast a reload. */
  private readonly linked = new Set<string>();
  private readonly otherTabs: OtherTabs;
  /** The question that stands in her ballot's place, which goes on behind it. */
  private leaving: Leaving | undefined;
  /** She has no answers, and is waiting for a ballot. That is not idleness. */
  private awaitsBallot = false;
  /** Draws the code's form or her outcome again. */
  private redraw = () => {};

  constructor(
    private readonly site: Site,
    private readonly screen: Screen,
    private readonly frame: Frame,
    private readonly tab: TabMemory,
  ) {
    this.otherTabs = new OtherTabs(site.manifest.idHex);
  }

  private get casting(): Casting | undefined {
    return "casting" in this.state ? this.state.casting : undefined;
  }

  private get form(): BallotForm | undefined {
    return "form" in this.state ? this.state.form : undefined;
  }

  private get posting(): PostingView | undefined {
    return "view" in this.state ? this.state.view : undefined;
  }

  /** No way out of her ballot drops them without asking. */
  private get hasAnswers(): boolean {
    return this.state.name === "ballot" && this.tab.visit.answered === true;
  }

  start(): void {
    this.listen();
    if (this.isAbsent("left")) this.tab.stepAway();
    this.tab.dropCodeIfIdle();
    const { code, member, away } = this.tab.visit;
    for (const half of code?.split(" ") ?? []) this.linked.add(half);
    if (hasLink()) this.followLink();
    else if (code !== undefined) this.use(code);
    else if (member !== undefined && !away) this.begin(member);
    else this.run(this.welcome());
  }

  private async welcome(): Promise<void> {
    this.askCodeAgain();
    const isAgreed = await this.site.checkHours();
    // One server may lag behind the board, and a deadline that has passed would send her away.
    if (!isAgreed && this.site.overdue && !this.site.ended) await this.site.refreshDeadline();
    this.drawHours();
  }

  private askCodeAgain(): void {
    const cleared = hasUncast(this.tab.visit) && "questions.cleared";
    this.tab.stepAway();
    this.askCode(cleared);
  }

  private drawHours(): void {
    const ended = this.site.ended && [h("p", {}, t("ended.code")), this.resultLink()];
    const old = this.site.manifest.format.isCurrent ? [] : [notice("warn", t("old.text"))];
    this.hours.replaceChildren(h("p", {}, this.site.hours()), ...(ended ?? old));
  }

  private listen(): void {
    window.addEventListener("hashchange", () => hasLink() && this.followLink());
    this.frame.onMove = (place) => this.form?.arrive(place);
    this.frame.onLanguage = () => {
      const { state } = this;
      if (state.name === "ballot") state.form.draw(true);
      else if ("view" in state) state.view.draw(true);
      else this.redraw();
    };
    askBeforeLeaving(() => this.hasAnswers || this.posting !== undefined);
    window.addEventListener("pagehide", ({ persisted }) => persisted && this.blank());
    this.otherTabs.listen((news) => this.hearOtherTab(news));
    // A tab that the browser had put to sleep may have missed the news.
    document.addEventListener("visibilitychange", () => {
      this.hideIfAbsent();
      const { casting } = this;
      if (casting) this.run(document.hidden ? casting.beforeSleep() : casting.catchUp());
    });
    this.screen.element.addEventListener("change", () => {
      if (this.state.name !== "ballot") return;
      this.cleared = false;
      this.tab.update({ answered: true });
    });
    // Timers stand still while a device sleeps, so each touch checks first.
    for (const type of ["pointerdown", "keydown", "wheel", "click"]) {
      window.addEventListener(type, (event) => this.touch(event), { capture: true });
    }
    setInterval(() => this.hideIfAbsent() || this.run(this.watchHours()), 1000);
  }

  private hearOtherTab(news: TabNews): void {
    this.hideIfAbsent();
    const { casting } = this;
    if (news.kind === "made" && casting?.member === news.member) {
      this.run(casting.catchUp(news.ballot));
    }
  }

  /** Neither a ballot nor the wait for a receipt may look live once voting is over. */
  private async watchHours(): Promise<void> {
    const { site, state, posting } = this;
    const shown = state.name === "ballot" ? state.form : posting;
    if (document.hidden || !shown) return;
    site.drawLines();
    shown.draw();
    if (Math.abs(Date.now() - this.checked) < this.checkGap()) return;
    this.checked = Date.now();
    // The post itself would hear of a close from any server that is up.
    await (posting && !site.overdue ? site.askMirror() : site.checkHours());
    if (this.posting) return this.searchMirror();
    if (!site.ended || this.state.name !== "ballot") return;
    await this.casting?.lookUp();
    this.form?.delayed("unreachable");
  }

  private checkGap(): number {
    const { site, posting } = this;
    if (posting) return URGENT_HOURS_GAP;
    const gap = hoursGap(site.manifest);
    return site.overdue ? Math.min(gap, URGENT_HOURS_GAP) : gap;
  }

  private followLink(): void {
    const code = takeLink(entryFor({ page: "vote" }));
    const { state } = this;
    const go = () => this.enterLink(code);
    const isAnothers = state.name === "ballot" && !this.spells(code, state.secret);
    // Whoever comes after she has gone must not be offered her ballot.
    if (isAnothers && !this.hideIfAbsent() && this.hasAnswers) this.askToLeave({ by: "link", go });
    else go();
  }

  private spells(link: string, secret: string | undefined): boolean {
    const key = readCode(
      this.site.manifest,
      [...new Set(this.wellTyped(possibleCodes(link)))].join(" "),
    );
    return !("slip" in key) && secretOf(key) === secret;
  }

  private enterLink(code: string): void {
    this.leaving = undefined;
    for (const one of possibleCodes(code)) this.linked.add(plain(one));
    const mistyped = this.enter(code);
    if (mistyped === undefined) return;
    // This tab may have been open since the last election.
    if (mistyped.slip === "check") void reloadIfReplaced(code);
    const dropped = stepOf(this.state) === "sealing" && "questions.cleared";
    this.hideMember();
    this.askCode(dropped, { code: possibleCodes(code)[0], mistyped });
  }

  private askCode(why: Key | false = false, tried?: Tried): void {
    this.drawHours();
    const above =
      why === "code.other" ? h("p", { role: "status" }, t(why)) : why && notice("warn", t(why));
    const about = explained(this.site.explanations?.election);
    const enter = (code: string) => {
      const mistyped = this.enter(code);
      if (mistyped?.slip === "check") void reloadIfReplaced();
      return mistyped;
    };
    this.screen.show(codeView([above, about, this.hours], enter, tried));
    const field = this.screen.element.querySelector("textarea");
    this.redraw = () => this.askCode(why, { code: field?.value ?? "" });
  }

  private wellTyped(tries: string[]): string[] {
    return tries.filter((one) => !("slip" in readOneCode(this.site.manifest, one))).map(plain);
  }

  private enter(typed: string): Mistyped | undefined {
    const { manifest } = this.site;
    const tries = possibleCodes(typed);
    const [code = "", ...others] = this.wellTyped(tries);
    if (code === "")
      return findSlip(manifest, tries[0]) ?? (readOneCode(manifest, tries[0]) as Mistyped);
    if (manifest.registrars < 2) return this.use(code);
    // A wrong pair does not say which of the two is hers, so both go on waiting.
    const pairs = [...others, ...this.halves].map((other) => `${other} ${code}`);
    const pair = pairs.find((both) => !("slip" in readCode(manifest, both)));
    if (pair !== undefined) return this.use(pair);
    const [waiting] = this.halves;
    this.halves.unshift(code);
    if (waiting !== undefined) return this.use(`${waiting} ${code}`);
    this.hideMember();
    this.askCode("code.other");
    return undefined;
  }

  private use(code: string): Mistyped | undefined {
    const key = readCode(this.site.manifest, code);
    if ("slip" in key) return key;
    this.halves = [];
    const { state } = this;
    const known = state.name === "locked" ? state.visit : this.tab.visit;
    const secret = secretOf(key);
    const isLink = code.split(" ").every((half) => this.linked.has(half));
    this.linked.clear();
    this.tab.replace({
      ...(known.member === key.member && known),
      member: key.member,
      code: isLink ? code : undefined,
      ...this.present(key.member),
      away: undefined,
    });
    // Anyone can make up a code with her roll index, so only her whole code is hers.
    if ("secret" in state && state.secret === secret) {
      this.state = { ...state, name: "ballot" };
      state.form.draw(true);
    } else {
      this.forgetMember("blank");
      this.begin(key.member, code, secret);
    }
    return undefined;
  }

  /** She is done with this device, so no tab of it goes on showing her ballot. */
  private leave(): void {
    const { member } = this.tab.visit;
    if (member !== undefined) this.otherTabs.tellLeft(member);
    const { casting } = this;
    const stay = () => {
      casting?.dropAnswers();
      this.forgetMember("code");
      this.askCode();
    };
    // A reload that failed would leave no page to send her ballot, or an earlier member's.
    const mustStay = this.posting !== undefined || this.site.isNeeded;
    this.blank();
    this.tab.replace({});
    // Otherwise a reload leaves nothing of her in memory.
    if (mustStay) stay();
    else this.run(this.reload(stay));
  }

  /** Offline, a reload would leave her at the browser's error page. */
  private async reload(ifOffline: () => void): Promise<void> {
    const { state } = this;
    const canReload = await reachesSite();
    if (this.state !== state) return;
    if (canReload) location.reload();
    else ifOffline();
  }

  private blank(): void {
    this.forgetMember("blank");
    this.showWorking();
  }

  private showWorking(): void {
    this.redraw = () => this.showWorking();
    this.screen.show({ title: "check.working", mark: "spinner", body: [] });
  }

  private forgetMember(name: "code" | "blank"): void {
    this.casting?.leave();
    this.leaving = undefined;
    this.awaitsBallot = false;
    this.state = { name };
  }

  /** Somebody else may be here. An open ballot waits for its own code, and all else is forgotten. */
  private hideMember(): void {
    const { state } = this;
    this.leaving = undefined;
    if (state.name === "ballot" && stepOf(state) !== "sealing") {
      this.state = { ...state, name: "locked", visit: { ...this.tab.visit, code: undefined } };
    } else if (state.name !== "locked") this.forgetMember("code");
    this.tab.replace({});
  }

  private begin(member: number, code?: string, secret?: string): void {
    // In an old election she says no hello, which would tell her of the close.
    this.checked = this.site.manifest.format.isCurrent ? Date.now() : 0;
    this.showWorking();
    const voted = new VotedLine(() => this.run(casting.checkNow()));
    this.ending = code?.replace(/[^\p{L}\p{N}]/gu, "").slice(-SHOWN_LETTERS) ?? "";
    this.cleared = hasUncast(this.tab.visit);
    const casting: Casting = new Casting(this.site.client, this.site.outbox, this.tab, member, {
      ask: () => {
        this.tab.update({ answered: false });
        const band = bandOf(this.site.manifest.sections, member);
        const form = new BallotForm(
          this.site,
          band,
          (view, isWait) => this.showForm(view, isWait),
          {
            member,
            castLabel: () => voted.castLabel(),
            nearEnd: () => this.run(casting.nearEnd()),
            review: (answers) => this.run(casting.review(answers)),
            cast: (answers) => this.run(casting.cast(answers)),
            check: (answers, show) => this.run(casting.check(answers, show)),
            test: (show) => this.run(casting.test().then(show)),
          },
        );
        this.state = { name: "ballot", casting, form, voted, secret };
        form.draw();
      },
      delayed: (delay, line) => this.run(this.delayed(delay, line)),
      checked: (checked) => voted.checked(checked),
      held: (isHeld) => this.posting?.held(isHeld),
      deadlineMoved: (deadline) => this.site.extend(deadline),
      askCode: () => {
        this.forgetMember("code");
        this.askCodeAgain();
      },
      made: (ballot) => this.otherTabs.tellMade(member, ballot),
      posting: (saved, unused) => this.unlessHidden(() => this.showPosting(casting, saved, unused)),
      ended: (outcome) => this.unlessHidden(() => this.conclude(casting, outcome)),
    });
    this.state = { name: "finding", casting };
    this.run(casting.run(code));
  }

  /** A hidden ballot that can no longer be cast is dropped, and whoever is here sees nothing of it. */
  private unlessHidden(show: () => void): void {
    this.hideIfAbsent();
    if (this.state.name === "locked") this.forgetMember("code");
    const { leaving } = this;
    this.leaving = undefined;
    if (this.casting) show();
    // Her ballot no longer needs this view, so the link that was waiting for it can be followed.
    if (leaving?.by === "link") leaving.go();
  }

  /** Where no server answers, the mirror may know that voting has ended, and hold her ballot. */
  private async delayed(delay: Delay | undefined, line?: Line): Promise<void> {
    this.form?.delayed(delay, line);
    if (delay !== "unreachable" && delay !== "few") return;
    if (!this.site.ended) await this.site.askMirror();
    this.form?.draw();
    await this.searchMirror();
  }

  /** It can show that she has a ballot, but not that she has none. */
  private async searchMirror(): Promise<void> {
    if (this.site.ended) await this.casting?.searchCopy();
  }

  private showForm(view: View, isWait: boolean): void {
    if (this.awaitsBallot && this.state.name === "ballot") this.tab.update({ touched: Date.now() });
    if (this.hideIfAbsent() || this.state.name !== "ballot") return;
    const { form, voted } = this.state;
    this.awaitsBallot = isWait && !this.tab.visit.answered;
    const whose = t("leave.whose", { ending: isolated(this.ending.toUpperCase()) });
    if (this.leaving) {
      const stay = () => this.askToLeave(undefined);
      this.screen.show(leaveView(this.leaving, form.isCasting, whose, stay));
      return;
    }
    // This button lies just below Review, and after Cast it may lie where Cast was.
    const go = () => this.leave();
    const press = () => (this.hasAnswers ? this.askToLeave({ by: "button", go }) : go());
    const leave = h(
      "div",
      { class: "leave hint" },
      h("span", {}, whose),
      button(t("leave.button"), press, true),
    );
    const cleared = this.cleared && notice("warn", t("questions.cleared"));
    const result = this.site.ended && this.resultLink();
    const unchecked = !isWait && !form.isCasting && !this.site.ended && voted.draw();
    this.screen.show({ ...view, body: [cleared, unchecked, ...view.body, result, leave] });
  }

  private askToLeave(leaving: Leaving | undefined): void {
    this.leaving = leaving;
    this.form?.draw(true);
  }

  private showPosting(casting: Casting, saved: Promise<boolean>, unused: boolean): void {
    this.checked = Date.now();
    const show = (view: View) => this.screen.show(view);
    const view = new PostingView(this.site, show, saved, unused, () => this.leave());
    this.state = { name: this.tab.visit.made ? "posting" : "following", casting, view };
    view.draw();
  }

  private touch(event: Event): void {
    if (this.hideIfAbsent()) event.stopPropagation();
    // Where nothing is hidden, a touch after a long pause may be the next person's.
    else if (this.casting && !this.tab.isIdle) this.tab.update({ touched: Date.now() });
  }

  /** From now on, a long pause or a Leave in another tab means that she has gone. */
  private present(member: number): Visit {
    return { touched: Date.now(), lastLeave: this.otherTabs.lastLeave(member) || undefined };
  }

  private isAbsent(how: Absence): boolean {
    if (how === "idle") return this.tab.isIdle && !(this.awaitsBallot && this.form);
    const { member, lastLeave = 0 } = this.tab.visit;
    return member !== undefined && this.otherTabs.lastLeave(member) > lastLeave;
  }

  /** It comes before each view of hers and each touch, so it depends on no timer and no message. */
  private hideIfAbsent(): boolean {
    const how = hiddenBy(this.state).find((each) => this.isAbsent(each));
    if (how === undefined) return false;
    const hasBallot = this.state.name === "ballot" && (how === "left" || this.tab.visit.answered);
    this.hideMember();
    this.askCode(WHY_HIDDEN[how][hasBallot ? "ballot" : "other"]);
    return true;
  }

  private conclude(casting: Casting, outcome: Outcome): void {
    const justCast = this.posting !== undefined && outcome.kind === "cast";
    const pressedCast = this.posting !== undefined || stepOf(this.state) === "sealing";
    this.state = { name: "outcome", casting };
    this.tab.update({ code: undefined, ...this.present(casting.member) });
    const finish = () => this.leave();
    const compares = !justCast || Math.random() < COMPARES_HEADS;
    this.redraw = () => {
      const news = h("div", { role: "status" });
      const offline = notice("warn", t("wait.unlinked"));
      const retry = () => this.run(this.reload(() => news.append(offline)));
      this.screen.show(outcomeView(this.site, { outcome, pressedCast, news, finish, retry }));
      if ("receipt" in outcome && compares) this.run(this.warnOfFork(outcome.receipt.proof, news));
      if (!justCast) this.run(this.tellOfClose(outcome, news));
    };
    this.redraw();
    // A ballot that was taken under an extension must not stand below the first deadline.
    if (this.site.overdue) this.run(this.site.refreshDeadline());
  }

  private async warnOfFork(proof: string, place: HTMLElement): Promise<void> {
    const client = await this.site.client;
    if (await client.showsFork(proof)) place.append(notice("bad", t("fork.text")));
  }

  /** After the close: when it was, whether her ballot counted, and where the result is. */
  private async tellOfClose(outcome: Outcome, place: HTMLElement): Promise<void> {
    const ending = this.site.ended ?? (await this.site.refreshEnding());
    if (!hasEnded(ending)) return;
    const hours = h("p", {}, this.site.hours());
    place.append(hours, this.resultLink());
    if (!("receipt" in outcome) || outcome.kind === "lost") return;
    const { kind } = await (await this.site.client).checkReceipt(outcome.receipt.proof);
    if (kind === "held") hours.append(` ${t("ended.counted")}`);
    else
      hours.after(
        notice("warn", t(kind === "unconfirmed" ? "check.unconfirmed" : "check.missing")),
      );
  }

  private resultLink(): HTMLElement {
    return h("p", {}, this.frame.linkTo("status", t("ended.link")));
  }

  private run(task: Promise<void>): void {
    task.catch((error: unknown) => {
      console.error(error);
      if (this.state.name === "outcome" || this.state.name === "blank") return;
      this.forgetMember("blank");
      this.redraw = () => this.screen.showFailure("error.other");
      this.redraw();
    });
  }
}
