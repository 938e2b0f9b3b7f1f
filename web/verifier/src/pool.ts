// Runs jobs on every core. It uses processes, since threads would need a loader for TypeScript each.
import { type ChildProcess, fork } from "node:child_process";
import type { Bytes } from "./bytes.ts";
import { type Input, type JobName, type Output, runJob } from "./jobs.ts";
import type { Election } from "./manifest.ts";

type Task = {
  message: unknown[];
  resolve: (output: never) => void;
  reject: (error: Error) => void;
};

/** The arithmetic makes a great many short-lived numbers, and a larger nursery collects less often. */
const CHILD_OPTIONS = ["--import", import.meta.resolve("tsx"), "--max-semi-space-size=64"];

export class Pool {
  private readonly waiting: Task[] = [];
  private readonly children = new Map<ChildProcess, Task | undefined>();

  /** With one core, jobs run in this process. Otherwise processes start as they are needed. */
  constructor(
    private readonly manifest: Bytes,
    private readonly election: Election,
    private readonly cores: number,
  ) {}

  async run<Name extends JobName>(name: Name, input: Input<Name>): Promise<Output<Name>> {
    if (this.cores === 1) return runJob(this.election, name, input);
    return new Promise((resolve, reject) => {
      this.waiting.push({ message: [name, input], resolve, reject });
      this.dispatch();
    });
  }

  /** Yields each item with its output in order, with enough started ahead to keep the cores busy. */
  async *inOrder<Item, Out>(items: Iterable<Item>, start: (item: Item) => Promise<Out>) {
    const started: [Item, Promise<Out>][] = [];
    async function* drainTo(length: number) {
      for (const [item, output] of started.splice(0, Math.max(0, started.length - length))) {
        yield [item, await output] as const;
      }
    }
    for (const item of items) {
      const output = start(item);
      output.catch(() => {}); // It is reported in its turn.
      started.push([item, output]);
      yield* drainTo(3 * (this.cores - 1));
    }
    yield* drainTo(0);
  }

  close(): void {
    this.waiting.length = 0;
    for (const child of this.children.keys()) child.kill();
  }

  private dispatch(): void {
    const idle = [...this.children].find(([, task]) => !task)?.[0];
    if (!idle && this.children.size === this.cores) return;
    const task = this.waiting.shift();
    if (!task) return;
    const child = idle ?? this.start();
    this.children.set(child, task);
    child.send(task.message);
  }

  private start(): ChildProcess {
    const options = { execArgv: CHILD_OPTIONS, serialization: "advanced" } as const;
    const child = fork(new URL("child.ts", import.meta.url), options);
    const fail = (error: Error) => {
      for (const task of [...this.children.values(), ...this.waiting.splice(0)])
        task?.reject(error);
    };
    child.on("error", fail);
    child.on("exit", (status, signal) => fail(new Error(`a process ended: ${signal ?? status}`)));
    child.on("message", (output) => {
      this.children.get(child)?.resolve(output as never);
      this.children.set(child, undefined);
      this.dispatch();
    });
    child.send(this.manifest);
    return child;
  }
}
