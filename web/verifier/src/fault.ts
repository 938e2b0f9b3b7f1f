/** Why a record is invalid, and the log position at fault if there is one. */
export class Fault extends Error {
  constructor(
    cause: string,
    readonly entry: number | null = null,
  ) {
    super(cause);
  }
}

export function demand(holds: unknown, cause: string, entry: number | null = null): asserts holds {
  if (!holds) throw new Fault(cause, entry);
}

/** Runs `work`, and gives this position to any fault that has none. */
export function atEntry<T>(entry: number, work: () => T): T {
  try {
    return work();
  } catch (error) {
    throw error instanceof Fault ? new Fault(error.message, error.entry ?? entry) : error;
  }
}
