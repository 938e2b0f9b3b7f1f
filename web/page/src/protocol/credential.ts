import type { Code } from "./code.ts";
import { hashToScalar, type KeyPair, Point } from "./group.ts";
import type { Manifest } from "./manifest.ts";

export interface MemberKey extends KeyPair {
  readonly member: number;
}

export function memberKey(manifest: Manifest, { member, bodies }: Code): MemberKey {
  const secret = bodies
    .map((body) => hashToScalar("credential-key", manifest.definitionHash, body))
    .reduce((sum, part) => Point.Fn.add(sum, part));
  return { member, secret, publicKey: Point.BASE.multiply(secret).toBytes() };
}
