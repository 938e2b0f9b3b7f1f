/** A state that can be taken once, so that she never answers two challenges to one commit. */
export class Once<T> {
  value: T | undefined;

  peek(): T {
    if (this.value === undefined) throw new Error("the session is not at this step");
    return this.value;
  }

  take(): T {
    const value = this.peek();
    this.value = undefined;
    return value;
  }
}
