// Builds static/booth.js. It is committed, so that building and running Quorate needs only a JDK.
import { readFile, writeFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";

const here = (path: string) => fileURLToPath(new URL(path, import.meta.url));

export const BUNDLE = here("static/booth.js");

export async function bundle(): Promise<string> {
  const licence = await readFile(here("node_modules/@noble/curves/LICENSE"), "utf8");
  const banner = `/* Generated from web/booth/src by \`npm run bundle\`. Do not edit.
Includes @noble/curves and @noble/hashes, under this licence:\n\n${licence.trim()}\n*/`;
  const { outputFiles } = await build({
    absWorkingDir: here("."),
    entryPoints: ["src/main.ts"],
    bundle: true,
    minify: true,
    format: "iife",
    target: "es2022",
    legalComments: "none",
    banner: { js: banner },
    write: false,
  });
  return outputFiles.map((file) => file.text).join("");
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  await writeFile(BUNDLE, await bundle());
}
