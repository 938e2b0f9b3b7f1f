# Splitting `client` and `organiser`

`organiser` was seven programs in 32,000 lines, and `client` two. So a replica depended on the voter, and every node had mail, SQLite and OpenID on its class path.
They became nine modules in one mechanical change. [Architecture](../docs/architecture.md#modules) lists them.

| choice | why |
|---|---|
| The compiler's own tree listed what had to become public | Guessing would have opened more. It missed interfaces that only a lambda names |
| Tests' shared helpers are in `src/testing`, and each module that needs them compiles them | They use their package's insides and JUnit, so they could not be fixtures. A test jar is not built when tests are skipped |
| No rule against cycles among the registrar's packages | Storing, changing and migrating still call each other. The packages help a reader, and enforce nothing |
| Two classes may share a name | The old rule pushed authors to metaphors, where a package would do |

The price is about 450 declarations that became public. What the compiler could not see broke: a list of packages in the simulator's class loader, the page's test programs, and a module whose resources were not packed.
