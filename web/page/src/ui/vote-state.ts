// The states of the voting page, and what hides each from the next person.
import type { Casting } from "../device/casting.ts";
import type { Visit } from "../device/tab-memory.ts";
import type { BallotForm, Step } from "./ballot-form.ts";
import type { PostingView } from "./posting-view.ts";
import type { VotedLine } from "./voted-line.ts";

interface OpenBallot {
  readonly casting: Casting;
  readonly form: BallotForm;
  readonly voted: VotedLine;
  /** All that her code spells, by which it is known again. */
  readonly secret: string | undefined;
}

export type VoteState =
  | { readonly name: "code" | "blank" }
  | { readonly name: "finding" | "outcome"; readonly casting: Casting }
  | ({ readonly name: "ballot" } & OpenBallot)
  /** It waits for its code. `visit` is out of the tab's storage, so that a reload shows nothing of it. */
  | ({ readonly name: "locked"; readonly visit: Visit } & OpenBallot)
  /** She cast the ballot in this tab, or is "following" one that the device made in another. */
  | {
      readonly name: "posting" | "following";
      readonly casting: Casting;
      readonly view: PostingView;
    };

/** She has not touched the page for long, or has left in another tab. */
export type Absence = "idle" | "left";

/** What she has cast goes on without her, so "sealing" and "posting" must show no answers and no Cast. */
const HIDDEN_BY: Record<Exclude<VoteState["name"], "ballot"> | Step, Absence[]> = {
  code: [],
  blank: [],
  locked: [],
  finding: ["left"],
  questions: ["left", "idle"],
  review: ["left", "idle"],
  checking: ["left", "idle"],
  sealing: [],
  posting: [],
  following: ["left"],
  outcome: ["left", "idle"],
};

export const stepOf = (state: VoteState) =>
  state.name === "ballot" ? state.form.step : state.name;

export const hiddenBy = (state: VoteState) => HIDDEN_BY[stepOf(state)];
