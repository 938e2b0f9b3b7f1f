# One rule for heads

One replica could spoil every head that the others served. Its cosignature passed their check, went into their
checkpoints, and was then refused by some reader: by the page if its time was 2^53, and by Go's `note.Open` if its `R`
had a point of small order added.

## What differed

A test now generates 116 receipts, with odd times, odd points, odd spellings and flipped bits. The page of 0.2.0
disagreed with the present verdicts on 36 of them. It also overlooked a wrong or repeated signature once it had a quorum.

## Options

| option | verdict |
|---|---|
| Replicas strict, readers lax (with the cofactor) | Enough for honest heads, and keeps any receipt that such a lie produced. But there are then two rules, and our readers accept heads that Go refuses. |
| Bouncy Castle's check, and then a test that `R` has prime order | One rule, at the price of a further multiplication for each signature. The second verifier does this, since it checks one head. |
| **Compute `[S]B − [k]A` and compare its encoding with `R`** | Chosen for Java and the page. It is Go's and OpenSSL's rule by construction. A log has 2n keys that never change, so Java keeps a table for each and uses the vector code of the ballots. |

Readers take any time below 2^63, as the C2SP text asks. Replicas take only years up to 9999, and compare nothing with
their own clocks: a wrong clock must not cost a quorum.

## Checks

Java, the page and the second verifier run the same file of receipts. The JDK's Ed25519 gave Java's verdict on 240
generated signatures. Go 1.26's `note.Open` and `crypto/ed25519` gave it on all 94 heads whose verdict the signed-note
specification fixes (`tlog/src/test/go`; the cosignature verifier there is ten lines of ours, as torchwood was not at hand).
