module heads

go 1.24

require golang.org/x/mod v0.30.0
