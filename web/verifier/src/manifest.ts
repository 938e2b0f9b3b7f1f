// Specification, section 3: the manifest.
import { sha256 } from "@noble/hashes/sha2.js";
import { signed } from "./algebra.ts";
import { type Bytes, MAX_ENTRY_BYTES, Reader, Tag, VERSION } from "./bytes.ts";
import { readDefinition } from "./definition.ts";
import { evaluate } from "./equations.ts";
import { demand } from "./fault.ts";
import type { Protocol } from "./protocol.ts";
import { readProtocol as version3 } from "./version-3/protocol.ts";
import { readProtocol as versions1And2 } from "./versions-1-and-2/protocol.ts";

export type Election = ReturnType<typeof readManifest>;

export function readManifest(bytes: Bytes) {
  demand(bytes.length <= MAX_ENTRY_BYTES, "the manifest is too long");
  const id: Bytes = sha256(bytes);
  const r = new Reader(bytes);
  demand(r.header() === Tag.manifest, "the manifest has another format's tag");
  const definition = readDefinition(
    r.bytes(r.number(4, "the definition's length"), "the definition"),
  );
  const rollRoot = r.bytes(32, "the roll's root");
  const protocol: Protocol = (definition.version === 3 ? version3 : versions1And2)(
    definition,
    id,
    r,
  );
  const draft = [Uint8Array.of(VERSION, Tag.draft), r.since(2)];
  for (const [k, key] of definition.authorities.entries()) {
    const name = `authority ${k + 1}'s signature on the manifest`;
    demand(
      evaluate(signed(r.signature(name), key, "manifest", ...draft)).is0(),
      `${name} is wrong`,
    );
  }
  r.end("the manifest");
  return { ...definition, id, rollRoot, protocol };
}
