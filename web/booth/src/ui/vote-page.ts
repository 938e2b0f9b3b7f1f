// From code to questions to review to receipt. Only a verified receipt makes the page look finished.
import { BallotMaker, type Delay } from "../client/ballot-maker.ts";
import { SavedBallots } from "../client/ballots.ts";
import type { Board, Logged, Verdict } from "../client/board.ts";
import { Store } from "../client/store.ts";
import { type Bytes, equal } from "../protocol/bytes.ts";
import { type MemberKey, type Mistyped, readCode } from "../protocol/credential.ts";
import { actions, button, h, notice } from "./dom.ts";
import { show, showFailure } from "./frame.ts";
import { type Key, moment, t } from "./texts.ts";
import { codeView, questionsView, receiptParts, reviewView } from "./vote-views.ts";

/** After this many milliseconds without a receipt, she is told that a reload is safe. */
const SLOW_POST = 4000;

export class VotePage {
  private readonly store: Store;
  private readonly ballots: SavedBallots;
  private readonly stop = new AbortController();
  private readonly progress = h("p", { role: "status" });
  /** "held" is too early, too late or an unknown code. From "posting" on, one ballot exists. */
  private stage: "code" | "answering" | "held" | "sealing" | "posting" | "done" = "code";
  private delay: Delay | undefined;

  constructor(private readonly board: Board) {
    this.store = new Store(board.manifest.idHex);
    this.ballots = new SavedBallots(board.manifest.idHex);
  }

  start(): void {
    window.addEventListener("hashchange", () => location.reload());
    window.addEventListener("beforeunload", (event) => {
      if (this.stage === "sealing" || this.stage === "posting") event.preventDefault();
    });
    const linked = location.hash.slice(1).replaceAll("%20", "");
    history.replaceState(null, "", location.pathname + location.search);
    const code = linked || this.store.code;
    const member = this.store.member;
    if (code) {
      const mistyped = this.enter(code);
      if (mistyped) this.askCode({ code, mistyped });
    } else if (member !== undefined) {
      this.run(this.showAgain(member));
    } else {
      this.askCode();
    }
  }

  private askCode(tried?: { code: string; mistyped: Mistyped }): void {
    show(codeView(this.board.manifest, (code) => this.enter(code), tried));
  }

  private enter(code: string): Mistyped | undefined {
    const key = readCode(this.board.manifest, code);
    if ("slip" in key) return key;
    this.run(this.begin(key, code));
    return undefined;
  }

  private async begin(key: MemberKey, code: string): Promise<void> {
    show({ title: "check.working", mark: "spinner", body: [] });
    const reloaded = this.store.member === key.member;
    this.store.member = key.member;
    this.store.code = code;
    const saved = await this.ballots.get(key.member);
    if (!saved) return this.vote(key);
    this.store.code = undefined;
    return this.post(key.member, saved, !reloaded);
  }

  /** After a reload, when the tab no longer holds her code. */
  private async showAgain(member: number): Promise<void> {
    const saved = await this.ballots.get(member);
    if (saved) return this.post(member, saved, false);
    show({ title: "check.working", mark: "spinner", body: [] });
    const verdict = await this.board.lookUp(member);
    if (verdict) this.conclude(verdict, false);
    else this.askCode();
  }

  private async vote(key: MemberKey): Promise<void> {
    const { questions } = this.board.manifest;
    const chosen: (boolean | undefined)[] = [];
    let ask = () => {};
    const answers = new Promise<boolean[]>((give) => {
      ask = () => {
        this.stage = "answering";
        show(questionsView(questions, chosen, (all) => show(review(all))));
      };
      const cast = (all: boolean[]) => {
        this.wait("sealing");
        give(all);
      };
      const review = (all: boolean[]) => reviewView(questions, all, () => cast(all), ask);
    });
    ask();

    this.run(
      this.board.lookUp(key.member).then((verdict) => {
        if (verdict && this.stage !== "posting") this.conclude(verdict, false);
      }),
    );
    const maker = new BallotMaker(this.board, key);
    const made = await maker.make(answers, (delay) => this.delayed(delay, ask), this.stop.signal);
    chosen.length = 0;
    if (this.stage === "done") return;
    if ("kind" in made) return this.conclude(made, false);
    this.stage = "posting";
    const ballot = await this.ballots.keepFirst(key.member, made);
    this.store.code = undefined;
    await this.post(key.member, ballot, !equal(ballot, made));
  }

  private delayed(delay: Delay | undefined, ask: () => void): void {
    if (this.stage === "done" || delay === this.delay) return;
    this.delay = delay;
    const { opens, zone } = this.board.manifest;
    if (delay === "early") {
      this.hold("early.title", t("early.text", { opens: moment(opens, zone) }));
    } else if (delay === "closed") {
      this.hold("late.title", t("late.text"));
    } else if (delay === "unknown-code") {
      this.hold("unknown.title", t("unknown.text"));
    } else if (this.stage === "sealing") {
      this.wait("sealing");
    } else if (this.stage === "held" && delay === undefined) {
      ask();
    }
  }

  private hold(title: Key, text: string): void {
    // Once she has pressed "cast", her answers stand, and the page only reports what happens.
    if (this.stage !== "sealing") this.stage = "held";
    show({ title, body: [notice("warn", text)] });
  }

  private wait(stage: "sealing" | "posting"): void {
    this.stage = stage;
    const trouble = this.delay === "few" || this.delay === "busy" ? this.delay : undefined;
    this.progress.textContent = t(`wait.${stage === "sealing" && trouble ? trouble : stage}`);
    if (this.progress.isConnected) return;
    const body = [notice("warn", t("wait.keep")), this.progress];
    show({ title: "wait.title", step: "review", mark: "spinner", body });
  }

  private async post(member: number, ballot: Bytes, madeEarlier: boolean): Promise<void> {
    this.wait("posting");
    const slow = setTimeout(async () => {
      this.progress.textContent = t(
        (await this.ballots.get(member)) ? "wait.slow" : "wait.unsaved",
      );
    }, SLOW_POST);
    const verdict = await this.board.post(member, ballot);
    clearTimeout(slow);
    if (verdict.kind === "invalid") await this.ballots.drop(member);
    this.conclude(verdict, madeEarlier);
  }

  private conclude(verdict: Verdict, madeEarlier: boolean): void {
    if (this.stage === "done") return;
    this.stage = "done";
    this.stop.abort();
    this.store.code = undefined;
    const finish = () => {
      this.store.member = undefined;
      location.reload();
    };
    if (!("logged" in verdict)) {
      const closed = verdict.kind === "closed";
      const text = notice(closed ? "warn" : "bad", t(closed ? "closed.text" : "invalid.text"));
      const next = actions(button(t(closed ? "receipt.finish" : "again"), finish));
      show({ title: closed ? "late.title" : "invalid.title", body: [text, next] });
      return;
    }
    const cast = verdict.kind === "receipt";
    const warning = h("div", { role: "alert" });
    show({
      title: cast ? "cast.title" : "voted.title",
      step: "receipt",
      mark: cast ? "tick" : undefined,
      body: [
        h("p", {}, t(cast ? "cast.text" : "voted.text")),
        cast && madeEarlier && notice("warn", t("cast.earlier")),
        warning,
        ...receiptParts(verdict.logged, finish),
      ],
    });
    this.run(this.warnOfFork(verdict.logged, warning));
  }

  private async warnOfFork(logged: Logged, place: HTMLElement): Promise<void> {
    const other = await this.board.head();
    if (other && (await this.board.compare(logged.head, other)) === "conflict") {
      place.append(notice("bad", t("fork.text")));
    }
  }

  private run(task: Promise<void>): void {
    task.catch((error: unknown) => {
      if (this.stage === "done") return;
      this.stage = "done";
      showFailure("error.other");
      reportError(error);
    });
  }
}
