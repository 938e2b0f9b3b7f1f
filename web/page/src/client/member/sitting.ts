import type { Bytes } from "../../protocol/bytes.ts";
import type { Absences } from "./absences.ts";
import type { Peer } from "./ask.ts";
import { Place } from "./errand.ts";
import type { Gathering } from "./mask-rule.ts";

/** What she has from a sealer so far. */
export const Stage = {
  nothing: 0,
  greeting: 1,
  someMasks: 2,
  allMasks: 3,
  commit: 4,
  seal: 5,
} as const;

/** A member's place at one sealer, with her session there. */
export class Sitting extends Place {
  stage: number = Stage.nothing;
  /** What she allows for a round trip to this server. */
  roundTrip = 0;
  /** The longest that a step of her session here has taken to bring a first word. */
  slowestStep = 0;
  /** Her number for the session, or 0 before she opens one. */
  session = 0;
  /** Whom she can ask, while the stage is someMasks. */
  absences: Absences | undefined;
  committed: boolean[] | undefined;
  /** Her ballot, once the stage is seal. It leaves the errand only when she presses Cast. */
  ballot: Bytes = new Uint8Array();

  /** `among` is how many servers she knew that authority to have when she chose this one. */
  constructor(
    peer: Peer,
    readonly among: number,
    readonly masks: Gathering,
  ) {
    super(peer);
  }
}
