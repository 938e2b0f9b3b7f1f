import type { Bytes } from "../../protocol/bytes.ts";
import type { SessionMasks } from "./session-masks.ts";
import type { Peer, Try } from "./try.ts";

/** What she has from a sealer so far. */
export type Stage = "nothing" | "some-masks" | "all-masks" | "committed" | "sealed";

/** A member's session at one sealer. Each open renews it, since masks serve one commit. */
export class SealSession {
  /** Her number for it, which each open changes. */
  number = 0;
  stage: Stage = "nothing";
  /** Its latest request, which may have ended. */
  request: Try | undefined;
  /** The most milliseconds that its sealer has taken over an answer, beyond the way. */
  slowest = 0;
  /** The answers of its commit, once that has left. */
  committed: boolean[] | undefined;
  /** In a device check, whether she has been shown its mark, and has pressed Cast since. */
  isShown = false;
  isReleased = false;
  /** When she last did. */
  releasedAt = 0;
  ballot: Bytes = new Uint8Array();

  constructor(
    readonly sealer: Peer,
    readonly masks: SessionMasks,
  ) {}
}
