// One process of the pool. Its first message is the manifest, and each later one is a job.
import type { Bytes } from "./bytes.ts";
import { type Input, type JobName, runJob } from "./jobs.ts";
import { readManifest } from "./manifest.ts";

process.once("message", (manifest: Bytes) => {
  const election = readManifest(manifest);
  process.on("message", ([name, input]: [JobName, Input<JobName>]) => {
    const output = runJob(election, name, input);
    // The audit may have found a fault and gone meanwhile, which is no error here.
    process.send?.(output, () => {});
  });
});
