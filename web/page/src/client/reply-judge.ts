import { bytesToHex } from "@noble/hashes/utils.js";
import { type Bytes, check, equal, Invalid, Reader, Tag, times } from "../protocol/bytes.ts";
import { readAmendment, voterOf } from "../protocol/entries.ts";
import { isTicketFor, readGreeting } from "../protocol/line.ts";
import { leafHash } from "../tlog/merkle.ts";
import { isStated } from "../tlog/receipt.ts";
import type { Board, Logged, Verdict } from "./board.ts";
import type { Reply } from "./network.ts";
import { type Answer, FAILED } from "./visit/answer.ts";
import type { Question } from "./visit/try.ts";

const NOT_CAST = 412;
const TOO_EARLY = 425;

const settled = (verdict: Verdict): Answer => ({ kind: "settled", verdict });

/** Says what a reply about one member is worth, unless it is a step of her session. */
export class ReplyJudge {
  /** `ballot` is what she posts, if she does. */
  constructor(
    readonly board: Board,
    readonly member: number,
    readonly ballot?: Bytes,
  ) {}

  judge(asked: Question["kind"], reply: Reply): Answer {
    try {
      return this.proven(asked, reply);
    } catch (error) {
      if (error instanceof Invalid) return FAILED;
      throw error;
    }
  }

  private proven(asked: Question["kind"], { status, body, isText }: Reply): Answer {
    const { board, ballot } = this;
    if (asked === "open" && (status === TOO_EARLY || (status === 410 && isText))) {
      return { kind: "out-of-hours", early: status === TOO_EARLY };
    }
    switch (status) {
      case 200:
        if (asked === "hello") return this.greeted(body);
        return this.logged(
          ballot && asked === "post" ? board.logged(ballot, body) : board.proven(body),
        );
      case 409:
        return this.logged(board.proven(body));
      case 403:
        return isText ? { kind: "unrecognised" } : this.revoked(body);
      case 410:
        board.closeEntry(body);
        return { kind: "refused", verdict: { kind: "closed" } };
      case NOT_CAST:
        return this.notCast(body);
      case 404:
        return asked === "look-up" ? { kind: "no-ballot" } : FAILED;
      case 400:
      case 413:
      case 422:
        return asked === "post" ? { kind: "refused", verdict: { kind: "invalid" } } : FAILED;
      case 421:
      case 429:
      case 503:
        return asked === "post" || asked === "look-up" ? { kind: "busy" } : FAILED;
      default:
        return FAILED;
    }
  }

  private greeted(body: Bytes): Answer {
    const { ticket, extension } = readGreeting(this.board.manifest, body);
    check(isTicketFor(this.board.manifest, this.member, ticket), "the ticket is not hers");
    if (extension.length > 0) this.board.takeExtension(extension);
    return { kind: "greeted", ticket };
  }

  private logged(logged: Logged): Answer {
    if (this.ballot && equal(logged.entry, this.ballot))
      return settled({ kind: "receipt", logged });
    check(voterOf(this.board.manifest, logged.entry) === this.member, "another member's ballot");
    return settled({ kind: "already-voted", logged });
  }

  /** The close, and f + 1 replicas' signed word that it came with no ballot of hers. */
  private notCast(body: Bytes): Answer {
    const { board, member } = this;
    const input = Reader.of(Tag.notCast, body);
    const signed = times(input.u8(), () => ({ replica: input.u8(), signature: input.raw(64) }));
    const close = input.rest();
    board.closeEntry(close);
    const statement = `not cast\n${bytesToHex(leafHash(board.proven(close).entry))}\n${member}\n`;
    const holds = signed.every(
      ({ replica, signature }, i) =>
        replica > (signed[i - 1]?.replica ?? 0) &&
        isStated(board.manifest, replica, statement, signature),
    );
    check(holds && signed.length > board.manifest.faults, "too few say that she has no ballot");
    return settled({ kind: "closed" });
  }

  private revoked(body: Bytes): Answer {
    const { revoked, activated } = readAmendment(this.board.proven(body).entry);
    check(revoked === this.member, "the amendment does not revoke her code");
    return settled({ kind: activated === undefined ? "withdrawn" : "replaced" });
  }
}
