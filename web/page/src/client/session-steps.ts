import { type Bytes, Invalid } from "../protocol/bytes.ts";
import type { EscrowSession } from "../protocol/escrow/session.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { type Delivery, readMasks, readNote, readOpened, UnwrapKey } from "../protocol/relay.ts";
import { FalseMasks } from "../protocol/session.ts";
import { type Answer, FAILED, type Masks } from "./visit/answer.ts";
import type { Question } from "./visit/try.ts";

/** A request that is ready to send. */
export interface Exchange {
  readonly path: string;
  readonly body?: Bytes;
  /** How to read a 200 to it, if it is a step of a session. */
  read?(reply: Bytes): Answer;
}

export type Step = Extract<Question, { session: number }>;

let stamp = 0;

const pathOf = (step: string, ahead: boolean) => (ahead ? `/ahead${step}` : step);

/**
 * The cryptography of one session: for each step, the request and the check of its reply. Its keys
 * and its masks are its own, and it commits once.
 */
export class SessionSteps {
  private readonly key: UnwrapKey;
  private response: Bytes | undefined;

  constructor(
    private readonly manifest: Manifest,
    readonly session: EscrowSession,
  ) {
    this.key = new UnwrapKey(manifest);
  }

  /** The arithmetic that needs neither a sealer nor her answers, in pieces. Any may be left undone. */
  *warmUp(): Generator<void> {
    yield* this.key.warmUp();
    yield* this.session.warmUp();
  }

  /** `to` is the authority that she asks. */
  exchange(to: number, step: Step): Exchange {
    const { session } = this;
    switch (step.kind) {
      case "open":
        return this.open(to, step);
      case "fetch": {
        const key = new UnwrapKey(this.manifest);
        const read = (reply: Bytes) => {
          const delivery = readMasks(this.manifest, reply);
          if (!delivery) return FAILED;
          // A mask that she did not ask for may be a proven liar's, and would spoil her commit.
          const notes = new Map([...delivery.notes].filter(([j]) => step.wanted.includes(j)));
          return this.takeNotes(key, { ...delivery, notes });
        };
        return { path: "/mask", body: session.maskRequest(to, key.order(step.wanted)), read };
      }
      case "commit": {
        const read = blaming((reply) => {
          this.response = session.respond(reply);
          return { kind: "committed" };
        });
        return { path: pathOf("/commit", step.ahead), body: session.commit(step.answers), read };
      }
      case "respond": {
        const read = blaming((reply) => ({ kind: "sealed", ballot: session.finish(reply) }));
        return { path: pathOf("/respond", step.ahead), body: this.response, read };
      }
    }
  }

  private open(sealer: number, open: Extract<Step, { kind: "open" }>): Exchange {
    const { manifest, session, key } = this;
    const wanted = manifest.authorities
      .map((_, i) => i + 1)
      .filter((j) => !open.without.includes(j));
    stamp = Math.max(stamp + 1, Date.now());
    const read = blaming((reply) => {
      const opened = readOpened(manifest, reply);
      if (opened === undefined) return FAILED;
      session.takeOpenReply(opened.openReply);
      return this.takeNotes(key, opened.delivery);
    });
    const body = session.openRequest(sealer, stamp, key.order(wanted), open.ticket);
    return { path: pathOf("/open", open.ahead), body, read };
  }

  private takeNotes(key: UnwrapKey, { notes }: Delivery): Masks {
    const masks: Masks = { kind: "masks", reports: [], liars: [], unopened: [] };
    for (const [j, wrapped] of notes) {
      const opened = key.unwrap(this.session, j, wrapped);
      if (opened === undefined) {
        masks.unopened.push(j);
        continue;
      }
      try {
        const { silent, maskReply } = readNote(this.manifest, opened);
        this.session.takeMask(j, maskReply);
        masks.reports.push([j, silent]);
      } catch (error) {
        if (!(error instanceof Invalid)) throw error;
        masks.liars.push(j);
      }
    }
    return masks;
  }
}

/** Turns the lie that a step catches into its answer. */
function blaming(read: (reply: Bytes) => Answer): (reply: Bytes) => Answer {
  return (reply) => {
    try {
      return read(reply);
    } catch (error) {
      if (error instanceof FalseMasks) return { kind: "wrong-masks", liars: error.authorities };
      if (error instanceof Invalid) return { kind: "sealer-lied" };
      throw error;
    }
  };
}
