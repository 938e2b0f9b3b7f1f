import { createHash, X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { run } from "./programs.ts";

/** Writes cert.pem and key.pem for these names. Returns the hash by which Chromium trusts it. */
export async function makeCertificate(folder: string, names: string): Promise<string> {
  await run("openssl", [
    ..."req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2".split(" "),
    ...["-subj", "/CN=127.0.0.1", "-addext", `subjectAltName=${names}`],
    ...["-keyout", join(folder, "key.pem"), "-out", join(folder, "cert.pem")],
  ]);
  const key = new X509Certificate(readFileSync(join(folder, "cert.pem"))).publicKey;
  const spki = key.export({ type: "spki", format: "der" });
  return createHash("sha256").update(spki).digest("base64");
}
