// The public record: keys, the policy and heads.
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { type Bytes, base64, decodeText, hex, join, nth, Reader, u8, utf8 } from "./bytes.ts";
import type { Replica } from "./definition.ts";
import { demand } from "./fault.ts";

const MAX_HEAD_BYTES = 65_536;
const MAX_SIGNATURES = 128;
const LOG = 0x01;
const COSIGNER = 0x04;

export type Head = { size: number; root: Bytes };
type Key = { name: string; type: number; bytes: Bytes; id: string };

function key(name: string, type: number, bytes: Bytes): Key {
  const id = hex(sha256(join(utf8(`${name}\n`), u8(type), bytes)).subarray(0, 4));
  return { name, type, bytes, id };
}

export function fromBase64(text: string): Bytes {
  const bytes = Buffer.from(text, "base64");
  demand(base64(bytes) === text, "the checkpoint has bad base64");
  return bytes;
}

/** The replicas' keys, and the rule by which they certify a head. */
export class Policy {
  readonly origin: string;
  readonly quorum: number;
  readonly logs: Key[];
  readonly cosigners: Key[];

  constructor(id: Bytes, replicas: Replica[]) {
    const f = Math.floor((replicas.length - 1) / 3);
    this.origin = `quorate/${hex(id)}`;
    this.quorum = Math.floor((replicas.length + f) / 2) + 1;
    this.logs = replicas.map((r) => key(this.origin, LOG, r.logKey));
    this.cosigners = replicas.map((r, k) => key(`replica-${k + 1}`, COSIGNER, r.cosignerKey));
    const ids = new Set(this.logs.map((k) => k.id));
    demand(ids.size === replicas.length, "two log keys have one id");
  }

  text(): string {
    const vkey = (k: Key) => `${k.name}+${k.id}+${base64(join(u8(k.type), k.bytes))}`;
    return [
      ...this.logs.map((k) => `log ${vkey(k)}`),
      ...this.cosigners.map((k) => `witness ${k.name} ${vkey(k)}`),
      `group replicas ${this.quorum} ${this.cosigners.map((k) => k.name).join(" ")}`,
      "quorum replicas\n",
    ].join("\n");
  }

  certifiedHead(bytes: Bytes): Head {
    demand(bytes.length <= MAX_HEAD_BYTES, "the checkpoint is too long");
    demand(
      bytes.every((b) => b >= 0x20 || b === 0x0a),
      "the checkpoint has a control character",
    );
    const lines = decodeText(bytes, "the checkpoint").split("\n");
    const [origin, size = "", root = "", gap, ...signatures] = lines;
    demand(gap === "" && signatures.pop() === "", "the checkpoint is not a signed head");
    demand(origin === this.origin, "the checkpoint is of another election");
    demand(/^[1-9]\d*$/.test(size), "the checkpoint's size is not a positive decimal");
    const head = { size: Number(size), root: fromBase64(root) };
    demand(head.root.length === 32, "the checkpoint's root is not 32 bytes");
    demand(signatures.length <= MAX_SIGNATURES, "the checkpoint has too many signatures");

    const signers = signatures.flatMap((line) =>
      this.signer(line, `${origin}\n${size}\n${root}\n`),
    );
    demand(new Set(signers).size === signers.length, "one key signed the checkpoint twice");
    const cosigned = signers.filter((k) => k.type === COSIGNER).length;
    demand(cosigned < signers.length, "the checkpoint has no log signature");
    demand(
      cosigned >= this.quorum,
      `the checkpoint has ${cosigned} of ${this.quorum} cosignatures`,
    );
    return head;
  }

  /** The key that signed this line, or none if the line is a stranger's. */
  private signer(line: string, body: string): Key[] {
    const parts = /^\u2014 ([^\p{White_Space}+]+) (\S+)$/u.exec(line);
    demand(parts, "the checkpoint has a malformed signature line");
    const r = new Reader(fromBase64(nth(parts, 2)));
    demand(r.all.length > 4, "the checkpoint has an empty signature");
    const id = hex(r.bytes(4, "a key id"));
    const known = [...this.logs, ...this.cosigners].find((k) => k.name === parts[1] && k.id === id);
    if (!known) return [];
    const name = `the checkpoint's signature by ${known.name}+${id}`;
    const message = known.type === LOG ? body : `cosignature/v1\ntime ${r.u64(name)}\n${body}`;
    const signature = r.bytes(64, name);
    r.end(name);
    demand(
      ed25519.verify(signature, utf8(message), known.bytes, { zip215: false }) &&
        ed25519.Point.fromBytes(signature.subarray(0, 32)).isTorsionFree(),
      `${name} is wrong`,
    );
    return [known];
  }
}
