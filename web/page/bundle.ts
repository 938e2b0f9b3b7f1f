// Builds the scripts in static/. They are committed, so that building Quorate needs only a JDK.
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import english from "./static/texts.json" with { type: "json" };

const here = (path: string) => fileURLToPath(new URL(path, import.meta.url));

export const STATIC = here("static");

/** The oldest browsers that work. old-browser.js tells older ones so. */
const OLDEST = ["chrome98", "firefox94", "safari15.4"];

/** The texts that the scripts hold in English, for when no file of texts can be read. */
const LAST_RESORT = ["lang", "error.title", "error.load", "error.old"];

const SCRIPTS = [
  { name: "page.js", source: "src/main.ts", target: OLDEST },
  { name: "worker.js", source: "src/worker.ts", target: OLDEST },
  { name: "preview.js", source: "src/preview.ts", target: OLDEST },
  { name: "preload.js", source: "src/preload.ts", target: "es2015" },
  { name: "no-store.js", source: "src/no-store.ts", target: "es2015" },
  { name: "old-browser.js", source: "src/old-browser.ts", target: "es2015" },
];

/** Each script's text, by its file name. */
export async function bundle(): Promise<Map<string, string>> {
  const licence = await readFile(here("node_modules/@noble/curves/LICENSE"), "utf8");
  const banner = `/* Generated from web/page/src by \`npm run bundle\`. Do not edit.
May include Comlink (Copyright 2019 Google LLC, https://www.apache.org/licenses/LICENSE-2.0),
uqr (Copyright Project Nayuki, and 2023 Anthony Fu) and the @noble libraries, under this licence:\n\n${licence.trim()}\n*/`;
  const scripts = new Map<string, string>();
  for (const { name, source, target } of SCRIPTS) {
    const { outputFiles } = await build({
      absWorkingDir: here("."),
      entryPoints: [source],
      bundle: true,
      minify: true,
      format: "iife",
      target,
      define: { LAST_RESORT: JSON.stringify(english, LAST_RESORT) },
      legalComments: "none",
      banner: { js: target === OLDEST ? banner : "" },
      write: false,
    });
    scripts.set(name, outputFiles.map((file) => file.text).join(""));
  }
  return scripts;
}

export async function bundleInto(folder: string): Promise<void> {
  for (const [name, text] of await bundle()) await writeFile(join(folder, name), text);
}

if (process.argv[1] === fileURLToPath(import.meta.url)) await bundleInto(STATIC);
