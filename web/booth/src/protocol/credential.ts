import type { Code } from "./code.ts";
import { hashToScalar, type KeyPair, Point } from "./group.ts";
import type { Manifest } from "./manifest.ts";

export interface MemberKey extends KeyPair {
  readonly member: number;
}

export function memberKey(manifest: Manifest, { member, body }: Code): MemberKey {
  const secret = hashToScalar("credential-key", manifest.definitionHash, body);
  return { member, secret, publicKey: Point.BASE.multiply(secret).toBytes() };
}
