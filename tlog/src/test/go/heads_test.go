// Checks ../resources/receipts.txt with Go's note package and Ed25519. Run `go test -mod=mod`.
package heads

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A cosigner is the name, id and key of a vkey, and verifies as c2sp.org/tlog-cosignature says.
type cosigner []string

func (c cosigner) Name() string    { return c[0] }
func (c cosigner) KeyHash() uint32 { return uint32(must(strconv.ParseUint(c[1], 16, 32))) }
func (c cosigner) Verify(text, signature []byte) bool {
	if len(signature) != 72 || signature[0] >= 0x80 {
		return false
	}
	message := fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s", binary.BigEndian.Uint64(signature), text)
	return ed25519.Verify(must(base64.StdEncoding.DecodeString(c[2]))[1:], message, signature[8:])
}

func TestGoAgreesOnEveryHead(t *testing.T) {
	lines := strings.Split(strings.TrimSpace(string(must(os.ReadFile("../resources/receipts.txt")))), "\n")
	var verifiers []note.Verifier
	for line := range strings.Lines(string(must(base64.StdEncoding.DecodeString(strings.Fields(lines[0])[1])))) {
		switch fields := strings.Fields(line); fields[0] {
		case "log":
			verifiers = append(verifiers, must(note.NewVerifier(fields[1])))
		case "witness":
			verifiers = append(verifiers, cosigner(strings.SplitN(fields[2], "+", 3)))
		}
	}
	checked := 0
	for _, line := range lines[1:] {
		fields := strings.Fields(line)
		if fields[1] != "head" {
			continue
		}
		_, head, _ := bytes.Cut(must(base64.StdEncoding.DecodeString(fields[3])), []byte("\n\n"))
		logs, cosigners := 0, 0
		if opened, err := note.Open(head, note.VerifierList(verifiers...)); err == nil {
			for _, signature := range opened.Sigs {
				if strings.HasPrefix(signature.Name, "replica-") {
					cosigners++
				} else {
					logs++
				}
			}
		}
		if (logs > 0 && cosigners >= 3) != (fields[0] == "accept") {
			t.Errorf("%s: Java says %s", fields[2], fields[0])
		}
		checked++
	}
	t.Logf("%d heads", checked)
}
