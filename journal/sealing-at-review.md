# Sealing at review

Being written.
