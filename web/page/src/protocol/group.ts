// ristretto255, the protocol's hashes, and Schnorr signatures.
import { mulAddUnsafe } from "@noble/curves/abstract/curve.js";
import { ristretto255, ristretto255_hasher } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE, randomBytes } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { at, type Bytes, check, concat, Invalid, type Reader, times, u16, utf8 } from "./bytes.ts";
import { hash, labelled } from "./hash.ts";

export const Point = ristretto255.Point;
export type Point = InstanceType<typeof Point>;
export type Scalar = bigint;
export type Term = readonly [Scalar, Point];

export const mod = (value: bigint): Scalar => Point.Fn.create(value);
export const invert = (value: bigint): Scalar => Point.Fn.inv(mod(value));
const reduceWide = (bytes: Bytes): Scalar => mod(bytesToNumberLE(bytes));
export const randomScalar = (): Scalar => reduceWide(randomBytes(64));

export function encodeScalars(...scalars: Scalar[]): Bytes {
  return concat(...scalars.map((scalar) => numberToBytesLE(mod(scalar), 32)));
}

export function decodeScalar(bytes: Bytes): Scalar {
  const scalar = bytesToNumberLE(bytes);
  check(scalar < Point.Fn.ORDER, "scalar not canonical");
  return scalar;
}

export function decodePoint(bytes: Bytes): Point {
  try {
    return Point.fromBytes(bytes);
  } catch {
    throw new Invalid("point not canonical");
  }
}

export const readScalar = (input: Reader) => decodeScalar(input.bytes32());
export const readScalars = (input: Reader, count: number) => times(count, () => readScalar(input));
export const readPoint = (input: Reader) => decodePoint(input.bytes32());
export const encodePoints = (...points: Point[]) => concat(...points.map((p) => p.toBytes()));

/** The factor that gives what `encodeHalves` takes. */
export const EIGHTH = invert(8n);

/**
 * The x and y of half of each element, given an eighth of it. Doubling twice leaves the one half of
 * prime order. Any other would show the lowest bits of the scalars from which it was computed.
 */
export const encodeHalves = (eighths: Point[]): Bytes =>
  concat(
    ...eighths.flatMap((eighth) => {
      const { x, y } = eighth.double().double().toAffine();
      return [Point.Fp.toBytes(x), Point.Fp.toBytes(y)];
    }),
  );

export function terms(scalars: readonly Scalar[], bases: readonly Point[]): Term[] {
  return bases.map((base, i) => [at(scalars, i), base]);
}

/**
 * One secret scalar times a point, by the library's fixed-sequence multiplication. It uses the point's
 * table if there is one, as there is for B. Only zero takes another path, so no answer may be passed.
 */
export const secretProduct = (scalar: Scalar, base: Point): Point =>
  mod(scalar) === 0n ? Point.ZERO : base.multiply(mod(scalar));

/** A linear combination of values that are, or will be, public. The terms share their doublings. */
export function publicSum(...all: Term[]): Point {
  return mulAddUnsafe(
    Point,
    all.map(([, base]) => base),
    all.map(([scalar]) => mod(scalar)),
  );
}

export function hashToScalar(label: string, ...fields: Bytes[]): Scalar {
  return reduceWide(hash(label, ...fields));
}

export function expand(seed: Bytes, count: number): Scalar[] {
  return times(count, (i) => reduceWide(sha512(concat(seed, u16(i)))));
}

export function hashToPoint(label: string, ...fields: Bytes[]): Point {
  const point = ristretto255_hasher.deriveToCurve?.(hash(label, ...fields));
  if (point === undefined) throw new Error("the curve library lacks the one-way map");
  return point;
}

const SUITE = utf8("FROST-RISTRETTO255-SHA512-v1chal");

function challenge(commitment: Bytes, key: Bytes, label: string, message: Bytes): Scalar {
  return reduceWide(sha512(concat(SUITE, commitment, key, labelled(label, [message]))));
}

export interface KeyPair {
  readonly secret: Scalar;
  readonly publicKey: Bytes;
}

export function sign(key: KeyPair, label: string, message: Bytes): Bytes {
  // Hedged: the nonce stays secret and unique even if the browser's randomness is poor.
  const seed = concat(randomBytes(32), encodeScalars(key.secret), labelled(label, [message]));
  const nonce = reduceWide(sha512(seed));
  const commitment = Point.BASE.multiply(nonce).toBytes();
  const c = challenge(commitment, key.publicKey, label, message);
  return concat(commitment, encodeScalars(nonce + c * key.secret));
}

export function checkSignature(key: Bytes, label: string, message: Bytes, signature: Bytes): void {
  const commitment = signature.slice(0, 32);
  const [r, publicKey] = [decodePoint(commitment), decodePoint(key)];
  const z = decodeScalar(signature.slice(32));
  const c = challenge(commitment, key, label, message);
  check(
    !r.is0() && !publicKey.is0() && publicSum([z, Point.BASE], [-c, publicKey]).equals(r),
    `wrong ${label} signature`,
  );
}
