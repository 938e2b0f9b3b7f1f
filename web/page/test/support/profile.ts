// Searches all of a browser's files.
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { at } from "../../src/protocol/bytes.ts";

/** Firefox's session files are this, a length of four bytes, and one block of LZ4. */
const PACKED = "mozLz40\0";

function unpacked(file: Buffer): Buffer {
  if (file.toString("latin1", 0, PACKED.length) !== PACKED) return file;
  const out: number[] = [];
  let position = PACKED.length + 4;
  const next = () => file[position++] ?? 0;
  const length = (short: number) => {
    let [all, more] = [short, short === 15 ? 255 : 0];
    for (; more === 255; all += more) more = next();
    return all;
  };
  while (position < file.length) {
    const token = next();
    for (let left = length(token >> 4); left > 0; left--) out.push(next());
    if (position + 2 > file.length) break;
    const back = next() + 256 * next();
    for (let left = length(token & 15) + 4; left > 0; left--) out.push(at(out, out.length - back));
  }
  return Buffer.from(out);
}

/** A running browser deletes files and folders at any time. */
function unlessGone(search: () => string[]): string[] {
  try {
    return search();
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "ENOENT") return [];
    throw error;
  }
}

const plain = (bytes: string) => bytes.replace(/[\0-]+/g, "");

/** The files that hold this text, in one byte a letter or in two, with or without its dashes. */
export function filesWith(folder: string, text: string): string[] {
  return readdirSync(folder, { withFileTypes: true }).flatMap((entry) =>
    unlessGone(() => {
      const path = join(folder, entry.name);
      if (entry.isDirectory()) return filesWith(path, text);
      const content = entry.isFile() ? unpacked(readFileSync(path)).toString("latin1") : "";
      return plain(content).includes(plain(text)) ? [path] : [];
    }),
  );
}
