# B927: One person gets two codes under a new id and other details

State: fixed

- **Found by:** a model, reading the code.
- **How it showed:** `roll add` takes her name again, if her id and both addresses differ.
- **Cause:** Twins are known only by a like id, or by a name with an address.
- **Fix:** A name alone is a doubt too, for `roll add` and at the desk. The latest twenty namesakes are named. Someone who also gives another name shares nothing with her row, and no program can know her.
- **Test:** `MemberRowTest.aNamesakeWithOtherDetailsIsQueried`.
- **Cost:** On a large roll, most common names take `--another-person` or the tick.
