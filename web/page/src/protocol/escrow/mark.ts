// The mark: the commitment to her answers that every ballot holds (docs/spec/device-check.md).
import { at, type Bytes, check, concat, equal, Reader, times } from "../bytes.ts";
import { Generators } from "../generators.ts";
import {
  encodeScalars,
  expand,
  type Point,
  publicSum,
  readPoint,
  readScalar,
  readScalars,
  type Scalar,
  terms,
} from "../group.ts";
import { hash } from "../hash.ts";
import { type Manifest, SIGNATURE_BYTES } from "../manifest.ts";
import { allBits } from "../questions.ts";
import { secretSum } from "../secret-sum.ts";
import { type Shape, shapeOf } from "../shape.ts";
import { combine, lagrange, minus, pack } from "../sharing.ts";

const [SESSION_BYTES, SERIAL_BYTES] = [37, 16];

type Fresh = { readonly authority: number; readonly commitment: Point };

/** Those of the first t fresh slots. */
export function markWeights({ threshold }: Manifest, fresh: Fresh[]): Scalar[] {
  const first = fresh.slice(0, threshold).map(({ authority }) => authority);
  return first.map((j) => lagrange(first, j, 0));
}

/** `y` has the masked shares of the fresh slots, or at least of the first t. */
export function markOf(
  manifest: Manifest,
  name: Bytes,
  veil: Bytes,
  fresh: Fresh[],
  y: Scalar[][],
): Bytes {
  const shape = shapeOf(manifest, new Reader(name).u32());
  const lanes = shape.lanes.length;
  const weights = markWeights(manifest, fresh);
  const drawn = expand(hash("veil", manifest.id, name, veil), lanes + 1);
  const known = new Generators(shape).com(minus(combine(weights, y), drawn), -at(drawn, lanes));
  const masks = weights.map((_, i) => at(fresh, i).commitment);
  return secretSum(...known)
    .subtract(publicSum(...terms(weights, masks)))
    .toBytes();
}

export function markOfBallot(manifest: Manifest, entry: Bytes): Bytes {
  const input = Reader.of(manifest.format.ballotTag, entry);
  const name = input.raw(SESSION_BYTES);
  const fresh = manifest.authorities.flatMap((_, i): Fresh[] => {
    if (input.u8() !== 0) return [];
    input.raw(SERIAL_BYTES);
    const commitment = readPoint(input);
    input.raw(SIGNATURE_BYTES);
    return [{ authority: i + 1, commitment }];
  });
  const veil = input.bytes32();
  const lanes = shapeOf(manifest, new Reader(name).u32()).lanes.length;
  const anchors = times(manifest.threshold - 1, () => times(lanes, () => 0n));
  return markOf(manifest, name, veil, fresh, [...anchors, readScalars(input, lanes)]);
}

/** The blinding, and then her answers, eight to a byte from the lowest bit. */
export function encodeDisclosure(blinding: Scalar, answers: boolean[]): Bytes {
  const byte = (i: number) =>
    answers.slice(8 * i, 8 * i + 8).reduce((all, bit, k) => all + (Number(bit) << k), 0);
  return concat(
    encodeScalars(blinding),
    Uint8Array.from(times(Math.ceil(answers.length / 8), byte)),
  );
}

/** The answers that a mark holds. Throws unless the disclosure opens it to valid ones. */
export function openMark(shape: Shape, mark: Bytes, disclosure: Bytes): boolean[] {
  const input = new Reader(disclosure);
  const blinding = readScalar(input);
  const bytes = input.raw(Math.ceil(shape.layout.answers / 8));
  const answers = times(shape.layout.answers, (a) => ((at(bytes, a >> 3) >> (a % 8)) & 1) === 1);
  const packed = pack(shape, allBits(shape.layout, answers).map(BigInt));
  check(
    equal(secretSum(...new Generators(shape).com(packed, -blinding)).toBytes(), mark),
    "the mark holds other answers",
  );
  return answers;
}
